package settlement

import (
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
)

// UpdateAll opens and closes the totals of every epoch, and calls onUpdate for each epoch when its totals are set.
func (s *Settler) UpdateAll(onUpdate func(*served.Epoch)) {
	var active []*total.Total
	for _, e := range s.mesh.Epochs {
		active = append(active, s.updateEpochTotals(e)...)
		e.RetryRefusedReports()
		onUpdate(e)
	}
	s.mesh.Totals.Replace(active)
	s.backlog.isPending = true
}

// UpdateChanged is UpdateAll for the neighborhoods in changed, whose state has changed and whose config has not.
func (s *Settler) UpdateChanged(changed []*replica.Neighborhood) {
	for _, e := range s.mesh.Epochs {
		if slices.Contains(changed, e.Neighborhood) {
			previous := e.Totals
			active := s.updateEpochTotals(e)
			for _, t := range previous {
				if e.FindTotal(t.Interval) != t {
					s.mesh.Totals.Delete(t.Total)
				}
			}
			for _, t := range active {
				s.mesh.Totals.Insert(t)
			}
		}
		e.RetryRefusedReports()
	}
}

// updateEpochTotals closes the settled totals of e, opens the missing ones, and returns those that are not suspended.
func (s *Settler) updateEpochTotals(e *served.Epoch) (active []*total.Total) {
	n := e.Neighborhood
	for _, old := range e.Totals {
		if n.State.IsSettled(old.Interval) {
			old.LogTimeline()
			e.RecordCompletion(old)
			s.acks.Announce(e, old.Interval, old.ListReceived())
		}
	}
	var totals []*collection.TotalLink
	for interval := range s.iterateUnsettled(e) {
		t := e.FindTotal(interval)
		if t == nil || !t.Epoch.HasSameMeters(e.Latest, interval) || t.NeedsRestart() {
			t = e.OpenTotal(total.Config{
				Neighborhood: n, Epoch: e.Latest, Interval: interval, Timing: s.mesh.Timing, Quarantine: s.quarantine,
			})
		}
		t.Epoch, totals = e.Latest, append(totals, t)
		if n.State.IsFrozen(interval) {
			t.HandleFreeze()
		}
		if t.IsSuspended() {
			t.HandleStatement()
		}
		if t.LoadStoredReports(); !t.IsSuspended() {
			active = append(active, t.Total)
		}
	}
	e.Totals = totals
	return active
}

// iterateUnsettled yields the closed intervals of e without an outcome, newest first.
func (s *Settler) iterateUnsettled(e *served.Epoch) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		n, r := e.Neighborhood, e.Latest.Roster
		// As a follower, this node has learned of outcomes only from its leader.
		oldest := max(n.GetSettledBefore(), r.FirstInterval,
			s.mesh.OpenInterval-min(s.mesh.OpenInterval, s.mesh.Timing.CountRetainedIntervals()))
		for end := s.mesh.GetCollectionEnd(n); end > oldest && !r.IsClosing(); end-- {
			if n.Config.FindEpochInForce(end-1) == e.Latest && !n.State.IsSettled(end-1) && !yield(end-1) {
				return
			}
		}
	}
}
