package settlement

import (
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
)

// admitBacklog decides which of the sealed totals in backlog are advanced, and makes the newly admitted ones due.
func (s *Settler) admitBacklog(backlog []*total.Total) {
	var limit backlogLimit
	for _, t := range backlog {
		wasAdmitted := t.IsAdmitted
		if t.IsAdmitted = t.IsSealed() && limit.admitTotal(t, s.mesh.OpenInterval); t.IsAdmitted && !wasAdmitted {
			s.mesh.Totals.Schedule(t, s.mesh.Timer.Now, 0)
		}
	}
}

// backlogLimit counts, in one pass, the sealed and frozen backlog totals of each neighborhood. Stalled ones have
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
	class := backlogClass{t.Neighborhood, t.IsStalled()}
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
	case t.RetriedInterval == openInterval:
		return false
	}
	t.RetriedInterval = openInterval
	return true
}
