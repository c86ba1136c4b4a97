package settlement

import (
	"time"

	"fogsum.example/fogsum/internal/fog/quarantine"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/fog/wakeup"
)

// inputMonitor detects the changes of the inputs that the totals of a mesh share.
type inputMonitor struct {
	hasLinkActivity bool
	// The others are as of the last change that takeChanges has returned.
	linkChangedAt  time.Duration
	centerRevision uint64
	mergeTimes     []time.Duration
	origin         time.Time
}

// takeChanges returns the inputs that have changed since its last call.
func (i *inputMonitor) takeChanges(m *served.Mesh, q *quarantine.Set) (changed total.Input) {
	// Evidence also ages without any datagram, as when a binding in a NAT expires. A collecting leader has a step in
	// every heartbeat, so that is noticed without a wake-up of its own.
	if i.hasLinkActivity || m.Timer.Now >= i.linkChangedAt+m.Delays.Heartbeat/2 {
		changed, i.hasLinkActivity, i.linkChangedAt = changed|total.InputLink, false, m.Timer.Now
	}
	if revision := m.Center.GetRevision(); revision != i.centerRevision {
		changed, i.centerRevision = changed|total.InputCenter, revision
	}
	if i.mergeTimes == nil {
		i.mergeTimes = make([]time.Duration, len(m.Neighborhoods)) // They do not change within a term.
	}
	for index, n := range m.Neighborhoods {
		if mergeAt := n.GetMergeTime(); mergeAt != i.mergeTimes[index] {
			changed, i.mergeTimes[index] = changed|total.InputMerge, mergeAt
		}
	}
	if !q.IsEmpty() {
		changed |= total.InputDiagnosis
	}
	if !m.Origin.Equal(i.origin) {
		changed, i.origin = changed|total.InputClock, m.Origin
	}
	return changed
}

// pass batches the changes of shared inputs for one list of totals. One change can make thousands of totals due, as
// with a week's backlog, and doing that in every step would slow the steps that drain it. A list of up to maxStepTotals
// gets each change at once. See journal/bugs/collection/backlog-cpu-collapse.md.
type pass struct {
	// isPending means that a pass is needed, and changed holds the inputs that have changed since lastRunAt.
	isPending bool
	changed   total.Input
	lastRunAt time.Duration
}

// getDueTime returns the time of the next pass over totalCount totals, or wakeup.Never.
func (p *pass) getDueTime(totalCount int) time.Duration {
	if !p.isPending || totalCount == 0 {
		return wakeup.Never
	}
	return p.lastRunAt + time.Duration(max(totalCount-maxStepTotals, 0))*passDelayPerTotal
}

// takeChanges adds changed. If a pass is due at now, it returns all changes since the last one.
func (p *pass) takeChanges(now time.Duration, totalCount int, changed total.Input) (_ total.Input, isDue bool) {
	p.isPending, p.changed = p.isPending || changed != 0, p.changed|changed
	if now < p.getDueTime(totalCount) {
		return 0, false
	}
	changed, *p = p.changed, pass{lastRunAt: now}
	return changed, true
}
