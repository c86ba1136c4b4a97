package node

import (
	"iter"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// refreshTotals applies the changes since its last call.
func (l *leader) refreshTotals() {
	switch {
	case l.term.IsStale:
		l.updateTotals()
	case len(l.term.Changed) > 0:
		l.updateChangedTotals()
	}
	l.term.Changed = nil
}

// updateChangedTotals is updateTotals for l.term.Changed alone.
func (l *leader) updateChangedTotals() {
	for _, s := range l.epochs {
		if slices.Contains(l.term.Changed, s.group) {
			previous := s.Totals
			active := l.updateEpochTotals(s)
			for _, t := range previous {
				if s.FindTotal(t.Interval) != t {
					l.totals.Delete(t.Total)
				}
			}
			for _, t := range active {
				l.totals.Insert(t)
			}
		}
		s.retryRefusedReports()
	}
	l.totals.CountCurrent()
}

// updateTotals lists the totals to work on.
func (l *leader) updateTotals() {
	l.totals.Replace(nil)
	l.epochs, l.term.IsStale = nil, false
	var active []*total.Total
	var epochs []*collection.Epoch
	for _, g := range l.mesh.Neighborhoods {
		if g.Config != nil {
			for _, e := range g.Config.Epochs {
				l.epochs = append(l.epochs, l.serveEpoch(g, e))
			}
		}
	}
	for _, s := range l.epochs {
		epochs = append(epochs, s.Epoch)
	}
	l.collection.SetEpochs(epochs)
	for _, s := range l.epochs {
		active = append(active, l.updateEpochTotals(s)...)
		l.totals.Replace(active)
		s.retryRefusedReports()
		l.applyKeepalives(s)
	}
	l.totals.CountCurrent()
	if l.predecessor != nil && len(l.epochs) > 0 {
		l.collection.InheritTotals(l.predecessor, l.predecessorAt)
		l.predecessor = nil
	}
	maps.DeleteFunc(l.acks.outcomes, func(_ totalID, o outcome) bool { return l.mesh.Timer.Now >= o.expiresAt })
}

// updateEpochTotals returns the totals of s that are not suspended.
func (l *leader) updateEpochTotals(s *servedEpoch) (active []*total.Total) {
	g := s.group
	for _, old := range s.Totals {
		if g.State.IsSettled(old.Interval) {
			s.RecordCompletion(old.Interval)
			s.announce(old.Interval, old.GetReported())
		}
	}
	var totals []*collection.TotalLink
	for interval := range l.iterateUnsettled(s) {
		t := s.FindTotal(interval)
		if t == nil || !t.Epoch.HasSameMeters(s.epoch, interval) || t.NeedsRestart() {
			t = s.OpenTotal(total.Config{
				Neighborhood: g, Epoch: s.epoch, Interval: interval, Timing: l.timing, Quarantine: leaderQuarantine{l},
			})
		}
		t.Epoch, totals = s.epoch, append(totals, t)
		if g.State.IsFrozen(interval) {
			t.HandleFreeze()
		}
		if t.LoadStoredReports(); !t.IsSuspended() {
			active = append(active, t.Total)
		}
	}
	s.Totals = totals
	return active
}

// retryRefusedReports follows a change that may have freed memory.
func (s *servedEpoch) retryRefusedReports() {
	if s.hasRefusedStore {
		s.hasRefusedStore = false
		s.Reschedule()
	}
}

// iterateUnsettled yields the closed intervals of s without an outcome, newest first.
func (l *leader) iterateUnsettled(s *servedEpoch) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		g, r := s.group, s.epoch.Roster
		// As a follower, this node has learned of outcomes only from its leader.
		oldest := max(g.GetSettledBefore(), r.FirstInterval,
			l.openInterval-min(l.openInterval, deployment.RetainedIntervals))
		for end := l.getCollectionEnd(g); end > oldest && !r.IsClosing(); end-- {
			if g.Config.FindEpochInForce(end-1) == s.epoch && !g.State.IsSettled(end-1) && !yield(end-1) {
				return
			}
		}
	}
}

// iterateTotals yields all totals, including the suspended ones.
func (l *leader) iterateTotals(yield func(*total.Total) bool) {
	for _, s := range l.epochs {
		for _, t := range s.Totals {
			if !yield(t.Total) {
				return
			}
		}
	}
}
