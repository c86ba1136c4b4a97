package node

// The leader's list of totals. Building it again for each report or outcome would make a drain quadratic.

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// compareTotals orders totals by priority: the newest interval first.
func compareTotals(a, b *total) int {
	return cmp.Or(cmp.Compare(b.interval, a.interval), cmp.Compare(a.group.Number, b.group.Number))
}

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
			previous := s.totals
			active := l.updateEpochTotals(s)
			for interval, t := range previous {
				if s.totals[interval] != t {
					l.deleteTotal(t)
				}
			}
			for _, t := range active {
				l.insertTotal(t)
			}
		}
		s.retryRefusedReports()
	}
	l.countCurrentTotals()
}

// insertTotal adds t to l.totals if that lacks it. Call countCurrentTotals next.
func (l *leader) insertTotal(t *total) {
	if index, found := slices.BinarySearchFunc(l.totals, t, compareTotals); !found {
		l.totals = slices.Insert(l.totals, index, t)
	}
}

func (l *leader) deleteTotal(t *total) {
	if index, found := slices.BinarySearchFunc(l.totals, t, compareTotals); found {
		l.totals = slices.Delete(l.totals, index, index+1)
	}
}

// updateTotals lists the totals to work on.
func (l *leader) updateTotals() {
	l.totals, l.epochs, l.term.IsStale = nil, nil, false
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
		l.totals = append(l.totals, l.updateEpochTotals(s)...)
		s.retryRefusedReports()
		l.applyKeepalives(s)
	}
	slices.SortFunc(l.totals, compareTotals)
	l.countCurrentTotals()
	if l.predecessor != nil && len(l.epochs) > 0 {
		l.collection.InheritTotals(l.predecessor, l.predecessorAt)
		l.predecessor = nil
	}
	maps.DeleteFunc(l.acks.outcomes, func(_ totalID, o outcome) bool { return l.mesh.Timer.Now >= o.expiresAt })
}

// updateEpochTotals returns the totals of s that are not suspended.
func (l *leader) updateEpochTotals(s *servedEpoch) (active []*total) {
	g, previous := s.group, s.totals
	for _, old := range s.Totals {
		if g.State.IsSettled(old.Interval) {
			s.RecordCompletion(old.Interval)
			s.announce(old.Interval, old.GetReported())
		}
	}
	s.Totals, s.totals = nil, make(map[uint32]*total, len(previous))
	for interval := range l.iterateUnsettled(s) {
		t := previous[interval]
		if t == nil || !t.epoch.HasSameMeters(s.epoch, interval) || t.HasClockSteppedBack() ||
			t.volatile != nil && t.GetState() <= collection.Suspended && l.collection.IsBacklog(interval) {
			t = l.newTotal(s, interval)
		}
		t.epoch, s.totals[interval], s.Totals = s.epoch, t, append(s.Totals, t.Total)
		if g.State.IsFrozen(interval) {
			t.Freeze()
		}
		if l.addStoredReports(t); t.GetState() != collection.Suspended {
			active = append(active, t)
		}
	}
	return active
}

// retryRefusedReports follows a change that may have freed memory.
func (s *servedEpoch) retryRefusedReports() {
	if s.hasRefusedStore {
		s.hasRefusedStore = false
		s.Reschedule()
	}
}

func (l *leader) countCurrentTotals() {
	l.currentCount = slices.IndexFunc(l.totals, func(t *total) bool { return l.collection.IsBacklog(t.interval) })
	if l.currentCount < 0 {
		l.currentCount = len(l.totals)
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
