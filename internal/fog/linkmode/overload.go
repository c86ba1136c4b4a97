package linkmode

// A link behind a NAT that cannot carry its reports by the deadline is overloaded. Its acks then assign a longer
// spread, which follows the rate at which reports have arrived. The window's rate is no measure of that: it also counts
// acks and polls. See journal/nat-overload.md.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// overload is the state of a mesh behind a NAT in one interval. Each spread is 0, or above Timing.SpreadLimit.
type overload struct {
	// spread is the longest that the acks of the previous interval have assigned, and assignedSpread that of this one.
	spread, assignedSpread time.Duration
	// nextSpread is the one that acks assign now.
	nextSpread time.Duration
	// isOverrun means that the link has delayed many reports beyond their retry window, or beyond the deadline without
	// a spread. wasOverrun is that of the previous interval.
	isOverrun, wasOverrun bool
	// delayedCount counts those reports.
	delayedCount int
	arrivals     arrivalRate
}

// arrivalRate finds the highest number of reports in consecutive periods.
type arrivalRate struct {
	// counts is indexed by the age of the period.
	counts            [4]int
	period, peakCount int
}

const (
	arrivalPeriodTicks = 8
	// An overrun takes one in overrunDivisor of the meters.
	overrunDivisor = 25
	// spreadHeadroom is the ratio of the highest rate of an overrun to that of the first attempts that follow it.
	spreadHeadroom = 1.3
	// Each interval without an overrun takes one part in queuedDecay off the spread, or in idleDecay without a queue.
	queuedDecay, idleDecay = 64, 8
)

func (a *arrivalRate) add(period int) {
	for range min(period-a.period, len(a.counts)) {
		copy(a.counts[1:], a.counts[:])
		a.counts[0] = 0
	}
	a.period = period
	a.counts[0]++
	sum := 0
	for _, count := range a.counts {
		sum += count
	}
	a.peakCount = max(a.peakCount, sum)
}

// recordArrival follows a new report for t. One overrun says too little of the next interval, unless it is the link's
// first.
func (n NAT) recordArrival(t Total) {
	p, o, timing := n.p, &n.p.overload, n.p.timing
	// If a collapse has lasted until the close, its reports come with the next first attempts.
	isBacklog := p.mesh.IsBacklog(t.GetInterval())
	if isBacklog && (o.spread == 0 || t.GetInterval()+1 < p.getClosedInterval()) || p.mesh.CountCollectors() == 0 {
		return
	}
	age, period := p.mesh.GetTime()-p.mesh.GetCloseTime(p.getClosedInterval()), arrivalPeriodTicks*timing.Tick()
	if !isBacklog {
		o.arrivals.add(int(p.mesh.GetTime() / period))
		if age < max(timing.MakeRetryRun(0, o.spread).GetWindowStart(2)+timing.RadioTimeout(), timing.Deadline) {
			return
		}
	}
	o.delayedCount++
	load := p.mesh.GetLoad(0)
	fitsDeadline := o.spread == 0 && n.measureRoundTime(load) <= timing.SpreadLimit()
	if overrunDivisor*o.delayedCount < load.MeterCount || !load.HasQueued || fitsDeadline {
		return
	}
	routerCapacity := deployment.MeshReportsPerTick * int(timing.SpreadLimit()/timing.Tick())
	isLarge := !timing.IsMultihop() || load.MeterCount > routerCapacity
	isFirst := !load.HasCollected && p.createdAt < t.GetCloseTime() && isLarge
	if o.isOverrun = true; o.spread == 0 && !o.wasOverrun && !isFirst {
		return
	}
	// While the mesh is collapsed the rate is far too low, so age bounds the result.
	periodCount := spreadHeadroom * float64(len(o.arrivals.counts)*load.MeterCount) /
		float64(max(o.arrivals.peakCount, 1))
	if measured := time.Duration(periodCount * float64(period)); o.spread > 0 || measured > timing.SpreadLimit()*3/2 {
		o.nextSpread = p.limitSpread(max(min(measured, age), o.spread*9/8))
	}
}

func (p *Policy) limitSpread(spread time.Duration) time.Duration {
	if spread = min(spread, p.timing.GetMaxOverloadSpread()); spread > p.timing.SpreadLimit() {
		return spread
	}
	return 0
}

// startOverloadInterval precedes the reset of the collectors' measurements.
func (p *Policy) startOverloadInterval() {
	o := p.overload
	switch {
	case o.isOverrun || o.nextSpread == 0:
	case p.mesh.CountCollectors() > 0 && p.mesh.GetLoad(0).HasQueuedInInterval:
		o.nextSpread -= o.nextSpread / queuedDecay
	default:
		o.nextSpread -= o.nextSpread / idleDecay
	}
	if o.arrivals.peakCount == 0 { // During an outage the meters keep their send times.
		o.assignedSpread = max(o.assignedSpread, o.spread)
	}
	p.overload = overload{spread: o.assignedSpread, nextSpread: p.limitSpread(o.nextSpread), wasOverrun: o.isOverrun}
}

// EncodeOverload returns the argument of the next leader's InheritOverload, or nil.
func (p *Policy) EncodeOverload() *rpc.Overload {
	o := p.overload
	if max(o.spread, o.nextSpread) == 0 && !o.isOverrun && !o.wasOverrun {
		return nil
	}
	return &rpc.Overload{
		Interval: p.getClosedInterval(), SpreadMs: uint32(o.spread.Milliseconds()),
		AssignedSpreadMs: uint32(o.assignedSpread.Milliseconds()), NextSpreadMs: uint32(o.nextSpread.Milliseconds()),
		IsOverrun: o.isOverrun, WasOverrun: o.wasOverrun,
	}
}

// InheritOverload continues from the previous leader, whose meters keep their send times. inherited may be nil.
func (p *Policy) InheritOverload(inherited *rpc.Overload) {
	if inherited == nil || !p.NeedsBinding() {
		return
	}
	decode := func(ms uint32) time.Duration { return p.limitSpread(time.Duration(ms) * time.Millisecond) }
	p.overload = overload{
		spread: decode(inherited.SpreadMs), nextSpread: decode(inherited.NextSpreadMs),
		// The status may precede the previous leader's last acks.
		assignedSpread: decode(max(inherited.AssignedSpreadMs, inherited.NextSpreadMs)),
		isOverrun:      inherited.IsOverrun, wasOverrun: inherited.WasOverrun,
	}
	if inherited.Interval < p.getClosedInterval() {
		p.startOverloadInterval()
	}
}

func (p *Policy) getClosedInterval() uint32 { return p.mesh.GetIntervalAt(p.mesh.GetTime()) - 1 }

// GetOverloadSpread returns the period in which the meters of an overloaded link make their first attempts, or 0.
func (p *Policy) GetOverloadSpread() time.Duration { return p.overload.spread }

// AssignsOverloadSpread reports whether acks now assign a spread that cannot meet the deadline.
func (p *Policy) AssignsOverloadSpread() bool { return p.overload.nextSpread > 0 }

// GetOverloadEnd returns the time after a close by which the first run of an overloaded link is over, or 0.
func (p *Policy) GetOverloadEnd() time.Duration {
	if p.overload.spread == 0 {
		return 0
	}
	return p.timing.MakeRetryRun(0, p.overload.spread).GetEnd() + p.timing.RadioTimeout()
}

// FindRunEnd returns the time by which each live meter that t lacks has made three attempts on a link that was not
// collapsed. It holds for those with wire.CapabilityOverload. found is false unless t is late, and the link has
// retry runs.
func (p *Policy) FindRunEnd(t Total) (endAt time.Duration, found bool) {
	if !p.NeedsBinding() || !t.IsLate() && p.overload.spread == 0 || p.mesh.CountCollectors() == 0 {
		return 0, false
	}
	load, runs := p.mesh.GetLoad(0), p.timing.ListRetryRuns(p.overload.spread)
	isFull := t.CountSlots() >= deployment.MinDeferringMembers && NAT{p: p}.mayBeFull()
	if len(runs) == 0 || p.overload.spread == 0 && !isFull {
		return 0, false
	}
	// The floor of the newest total shows that the link has delivered most attempts.
	since := max(t.GetFloorTime(), t.GetQuietTime())
	if load.HasQueuedInInterval {
		since = max(since, t.GetNewestFloorTime())
	}
	closeAt, timeout := p.mesh.GetCloseTime(p.getClosedInterval()), p.timing.RadioTimeout()
	offset := max(p.getWaitStart(since), closeAt) - closeAt
	if p.overload.spread == 0 && offset <= p.GetRetryStart() {
		return closeAt + p.getAttemptsEnd(), true
	}
	index := slices.IndexFunc(runs, func(run deployment.RetryRun) bool {
		return offset <= run.GetWindowStart(3)+timeout && run.GetEnd() <= p.timing.Interval
	})
	if index < 0 {
		return closeAt + p.timing.Interval + p.getAttemptsEnd(), true
	}
	return closeAt + runs[index].GetEnd() + timeout, true
}
