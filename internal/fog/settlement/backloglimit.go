package settlement

import (
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
)

// advanceBacklog advances the totals that are backlog, but only as many sealed ones as a backlogLimit admits.
func (s *Settler) advanceBacklog(backlog []*total.Total) {
	var limit backlogLimit
	for _, t := range backlog {
		if !t.IsSealed() || limit.admitTotal(t, s.mesh.OpenInterval) {
			s.advanceTotal(t)
		} else if t.GetRecovery() != nil && t.GetRecovery().IsExhausted() {
			s.applyResult(t, t.AdvanceAttempt()) // Its confirmations have their own backoff.
		}
	}
}

// backlogLimit counts, in one step, the sealed and frozen backlog totals of each neighborhood. Stalled ones have
// their own count, so that they never keep an older total from its recovery.
type backlogLimit struct {
	counts map[backlogClass]int
	// activeCount is the number of admitted totals of all neighborhoods that are not stalled.
	activeCount int
}

type backlogClass struct {
	neighborhood *replica.Neighborhood
	isStalled    bool
}

// admitTotal reports whether to advance t. Beyond the limit, a stalled total asks its silent holders
// again only once in each interval.
func (b *backlogLimit) admitTotal(t *total.Total, openInterval uint32) bool {
	if b.counts == nil {
		b.counts = map[backlogClass]int{}
	}
	r := t.GetRecovery()
	class := backlogClass{t.Neighborhood, r != nil && r.IsStalled()}
	b.counts[class]++
	switch count := b.counts[class]; {
	case !class.isStalled:
		isAdmitted := count == 1 || count <= maxBacklogTotals && b.activeCount < maxMeshBacklogTotals
		if isAdmitted {
			b.activeCount++
		}
		return isAdmitted
	case count <= maxBacklogTotals:
		return true
	case r.RetriedInterval == openInterval:
		return false
	}
	r.RetriedInterval = openInterval
	return true
}
