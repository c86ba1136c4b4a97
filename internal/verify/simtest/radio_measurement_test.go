package simtest

// This file runs one seed of a radio case.

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/multihop"
	"fogsum.example/fogsum/internal/sim/radio"
)

// radioRun is one seed of a radioCase.
type radioRun struct {
	*simulation
	radioCase
	measurement
}

// measurement is the result of a radioRun.
type measurement struct {
	// failures lists what fails the case, whatever the other seeds give.
	failures []string
	// first is the link's first interval, backlog the other late intervals, and current the rest.
	first, backlog, current []totalResult
	// unansweredCount is the number of live readings, before the last interval, without a final ack.
	unansweredCount int
	// ackDelays holds the times from an outcome to the final acks of the other such readings.
	ackDelays []time.Duration
	// collection runs from just before the last close to its last outcome, and earlier covers the time before it.
	earlier, collection trafficPeriod
	// setupDuration and minSetupAirtime are for a key setup, and goodputFraction for an overload.
	setupDuration, minSetupAirtime time.Duration
	goodputFraction                float64
}

type totalResult struct {
	totalID
	isPublished bool
	// delay runs from the close, and added from the time at which the total was ready.
	delay, added time.Duration
	liveCount    int
	// arrival runs from the close to the last included report, and recovery from the freeze to the outcome.
	arrival, recovery time.Duration
	// omitted lists the live meters that a published total lacks.
	omitted []string
}

func (t totalResult) isShort() bool { return 200*len(t.omitted) > t.liveCount }

type trafficPeriod struct {
	duration time.Duration
	classes  map[trafficClass]*traffic
	hops     multihop.Stats
}

// takeTraffic returns and resets the traffic since start.
func (s *simulation) takeTraffic(start time.Duration) trafficPeriod {
	period := trafficPeriod{duration: s.now - start, classes: s.network.traffic}
	s.network.traffic = map[trafficClass]*traffic{}
	for _, c := range s.network.collectors {
		period.hops.Add(c.TakeStats())
	}
	return period
}

var templates sync.Map

// newIdealPlan has the topology and the addresses of plan, and a link without loss or limit.
func newIdealPlan(plan Plan) Plan {
	ideal := NewFaultFreePlan(0)
	ideal.Timing, ideal.MeterCounts, ideal.MeshCount = plan.Timing, plan.MeterCounts, plan.MeshCount
	ideal.FogCount, ideal.CenterCount, ideal.Scheme = plan.FogCount, plan.CenterCount, plan.Scheme
	ideal.LabelCounts, ideal.HasReactive = plan.LabelCounts, plan.HasReactive
	if ideal.LinkLimitTime = permanent; plan.Mesh.isMultihop() {
		m := plan.Mesh.Multihop // A meter states in its key setup whether it has alternate parents.
		ideal.Mesh.Multihop = radio.Multihop{
			PHYKbps: 1, Collectors: m.Collectors, Relays: m.Relays, NonRelayFraction: m.NonRelayFraction,
			Neighbors: m.Neighbors,
		}
	}
	return ideal
}

// loadTemplate returns the cluster of newIdealPlan after its key setup.
func loadTemplate(plan Plan) *simulation {
	ideal := newIdealPlan(plan)
	load, _ := templates.LoadOrStore(fmt.Sprint(ideal), sync.OnceValue(func() *simulation {
		s := newSimulation(ideal, nil)
		s.runKeySetup()
		s.runUntil(s.now + time.Second)
		return s
	}))
	return load.(func() *simulation)()
}

// linkLimitLead is how long before the first close the link gets its limit. All meters of a
// seed start at once, which must not count against the first interval.
const linkLimitLead = 10 * time.Second

func (c radioCase) measureSeed(seed uint64) (measurement, Result) {
	plan := c.plan
	// The links must not heal while a late total is outstanding.
	plan.Seed, plan.HasScriptedOutage, plan.IntervalCount = seed, true, plan.IntervalCount+10
	if plan.SkipsReceiptChecks = true; !c.isKeySetup && !*isLimitedAtStart {
		plan.LinkLimitTime = plan.Timing.Interval - linkLimitLead
	}
	r := &radioRun{simulation: newTestSimulation(plan), radioCase: c}
	run := r.runIntervals
	if c.isKeySetup {
		run = r.measureKeySetup
	}
	result := r.catchViolation(run)
	if result.Violation != nil {
		r.addFailure("%v", result.Violation)
	}
	return r.measurement, result
}

func (r *radioRun) addFailure(format string, arguments ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

// measureKeySetup takes the minimum airtime from the template, which sent each necessary datagram once.
func (r *radioRun) measureKeySetup() {
	defer func() { r.collection = r.takeTraffic(startUpDuration) }()
	r.scheduleTimeline(0)
	r.setupDuration = r.runKeySetup()
	for _, needed := range []wire.Type{wire.TypeSyncRequest, wire.TypeSyncReply, wire.TypeOffsets, wire.TypeAck} {
		counted := loadTemplate(r.plan).network.traffic[trafficClass{datagramType: needed}]
		meanSize := counted.firstBytes / max(counted.firstCount, 1)
		r.minSetupAirtime += time.Duration(counted.firstCount) * r.network.collectors[0].ComputeAirtime(meanSize)
	}
	r.minSetupAirtime /= time.Duration(len(r.network.collectors))
	limit := r.maxSetupDuration
	if r.Mesh.BitsPerSecond > 0 {
		limit = r.minSetupAirtime * 3 / 2
	}
	if limit > 0 && r.setupDuration > limit {
		r.addFailure("key setup took %s, expected at most %s", r.setupDuration, limit)
	}
}

func (r *radioRun) runIntervals() {
	if r.hasOwnKeySetup {
		r.runKeySetup()
	} else {
		r.restoreCluster(loadTemplate(r.plan))
	}
	for _, m := range r.meters {
		m.markImpaired(permanent) // a withheld total is a result, and does not end the run
	}
	end := firstInterval + uint32(r.plan.IntervalCount)
	start, closeTime := r.now, r.getCloseTime(end-1)
	for _, scheduleFault := range r.faults {
		scheduleFault(r.simulation, closeTime)
	}
	r.scheduleTimeline(r.getCloseTime(firstInterval) - linkLimitLead)
	r.runUntil(closeTime - r.MaxMeterClockSkew)
	r.earlier, start = r.takeTraffic(start), r.now
	ids := r.listTotalIDs(end)
	isPending := func(id totalID) bool { return !r.history.isSettled(id) }
	endTime := closeTime + max(r.Timing.Interval, 2*r.Timing.Deadline, r.outcomeTimeout)
	for slices.ContainsFunc(ids, isPending) && r.now < endTime {
		r.runUntil(r.now + 100*time.Millisecond)
	}
	r.collection = r.takeTraffic(start)
	for _, id := range ids {
		results := &r.current
		offset := int(id.interval - firstInterval)
		if offset < r.lateIntervalCount && (offset > 0 || r.bestGoodput == 0) {
			results = &r.backlog
		} else if offset == 0 && r.plan.IntervalCount > 1 {
			results = &r.first
		}
		*results = append(*results, r.measureTotal(id, id.interval == end-1))
	}
	r.checkTotals()
}

func (r *radioRun) measureTotal(id totalID, isLast bool) totalResult {
	t, closeTime := r.history.totals[id], r.getCloseTime(id.interval)
	if !r.history.isSettled(id) || t.record.Status != outcome.Published {
		r.addFailure("%s is not published", id)
		return totalResult{totalID: id, delay: r.now - closeTime}
	}
	result := totalResult{
		totalID: id, isPublished: true, delay: t.settledAt - closeTime, added: t.settledAt - r.findReadyTime(id),
	}
	result.recovery = t.settledAt - t.frozenAt
	included := map[*meterNode]bool{}
	for _, m := range t.meters {
		included[m] = true
		result.arrival = max(result.arrival, m.readings[id.interval].arrivedAt-closeTime)
	}
	for _, m := range r.history.listEnrolledMeters(id) {
		taken := m.readings[id.interval]
		if taken == nil || taken.availableAt > closeTime+cmp.Or(r.liveBy, r.Timing.Cutoff) ||
			r.ignoresDarkMeters && m.isDark() {
			continue
		}
		if result.liveCount++; !included[m] {
			result.omitted = append(result.omitted, m.name)
		}
		if !isLast && !taken.isFinished && !m.isDark() {
			r.unansweredCount++
		} else if !isLast && taken.isFinished {
			r.ackDelays = append(r.ackDelays, taken.finishedAt-t.settledAt)
		}
	}
	return result
}

func (r *radioRun) checkTotals() {
	for _, t := range r.current {
		if t.isPublished && t.delay > r.Timing.Deadline*3/2 {
			r.addFailure("%s is published after %.1fs", t.totalID, t.delay.Seconds())
		}
	}
	var includedCount int
	var slowest time.Duration
	for _, t := range r.backlog {
		includedCount, slowest = includedCount+t.liveCount-len(t.omitted), max(slowest, t.delay)
		// On an overloaded link, a seal at the last moment may still meet the deadline.
		if t.isShort() && (r.bestGoodput == 0 || t.delay > r.Timing.Deadline) {
			r.addFailure("%s omits %d of %d live meters, such as %s",
				t.totalID, len(t.omitted), t.liveCount, t.omitted[0])
		}
	}
	if r.bestGoodput == 0 {
		return
	}
	if r.goodputFraction = float64(includedCount) / slowest.Seconds() / r.bestGoodput; r.goodputFraction < 0.7 {
		r.addFailure("the goodput is %.0f%% of %.1f reports/s, expected 70%%", 100*r.goodputFraction, r.bestGoodput)
	}
}
