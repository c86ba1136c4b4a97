package simtest

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const keySetupCaseName = "key-setup"

// radioRun is one seed of a radioCase.
type radioRun struct {
	*simulation
	radioCase
	measurement
}

// measurement is the result of a radioRun.
type measurement struct {
	// failures is empty if the run has met every target.
	failures []string
	// delays holds the time from close to outcome of each total, by interval and then by neighborhood.
	delays []time.Duration
	// maxDelay and maxAdded omit the backlog.
	maxDelay, maxAdded           time.Duration
	liveCount, liveIncludedCount int
	minLiveFraction              float64
	// unansweredCount is the number of live readings, before the last interval, without a final ack.
	unansweredCount int
	// collection runs from the last close to its last outcome, and earlier covers the time before it.
	earlier, collection trafficPeriod
	// setupRatio is the duration of key setup over its minimum airtime.
	setupRatio float64
}

type trafficPeriod struct {
	duration time.Duration
	classes  map[trafficClass]*traffic
}

// takeTraffic returns and resets the traffic since start.
func (s *simulation) takeTraffic(start time.Duration) trafficPeriod {
	period := trafficPeriod{duration: s.now - start, classes: s.network.traffic}
	s.network.traffic = map[trafficClass]*traffic{}
	return period
}

// getUsefulFractions returns the airtime of the first deliveries of reports and shares, as a
// fraction of all airtime that was used, and of the period.
func (p trafficPeriod) getUsefulFractions() (ofAirtime, ofPeriod float64) {
	var useful, carried time.Duration
	for class, counted := range p.classes {
		carried += counted.carriedAirtime
		if slices.Contains([]wire.Type{
			wire.TypeReport, wire.TypeShareRequest, wire.TypeShareResponse,
		}, class.datagramType) {
			useful += counted.firstAirtime
		}
	}
	return useful.Seconds() / carried.Seconds(), useful.Seconds() / p.duration.Seconds()
}

var templates sync.Map

// loadTemplate returns a cluster with the topology of plan, after its key setup on a
// link without loss or limit.
func loadTemplate(plan Plan) *simulation {
	ideal := NewFaultFreePlan(0)
	ideal.Timing, ideal.MeterCounts, ideal.MeshCount = plan.Timing, plan.MeterCounts, plan.MeshCount
	ideal.FogCount, ideal.CenterCount = plan.FogCount, plan.CenterCount
	load, _ := templates.LoadOrStore(fmt.Sprint(ideal), sync.OnceValue(func() *simulation {
		s := newSimulation(ideal, nil)
		s.runKeySetup()
		s.runUntil(s.now + time.Second)
		return s
	}))
	return load.(func() *simulation)()
}

func (c radioCase) measureSeed(seed uint64) (measurement, Result) {
	plan := c.plan
	// The links must not heal while a late total is outstanding.
	plan.Seed, plan.HasScriptedOutage, plan.IntervalCount = seed, true, plan.IntervalCount+2
	plan.SkipsReceiptChecks = true
	r := &radioRun{simulation: newTestSimulation(plan), radioCase: c}
	r.minLiveFraction = 1
	run := r.runIntervals
	if c.name == keySetupCaseName {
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
	var frameBytes int
	for class, counted := range loadTemplate(r.plan).network.traffic {
		if class.datagramType != wire.TypeProbe && class.datagramType != wire.TypeProbeReply {
			frameBytes += counted.firstBytes + counted.firstCount*r.Mesh.FrameOverheadBytes
		}
	}
	minSeconds := float64(8*frameBytes) / float64(r.Mesh.BitsPerSecond)
	defer func() { r.collection = r.takeTraffic(startUpDuration) }()
	r.maxDelay = r.runKeySetup()
	if r.setupRatio = r.maxDelay.Seconds() / minSeconds; r.setupRatio > 1.5 {
		r.addFailure("key setup took %s, expected at most 1.5 times its airtime of %.0fs", r.maxDelay, minSeconds)
	}
}

func (r *radioRun) runIntervals() {
	r.restoreCluster(loadTemplate(r.plan))
	end := firstInterval + uint32(r.plan.IntervalCount)
	start, closeTime := r.now, r.getCloseTime(end-1)
	for _, scheduleFault := range r.faults {
		scheduleFault(r.simulation, closeTime)
	}
	r.runUntil(closeTime)
	r.earlier = r.takeTraffic(start)
	ids := r.listTotalIDs(end)
	slices.SortStableFunc(ids, func(a, b totalID) int { return cmp.Compare(a.interval, b.interval) })
	isPending := func(id totalID) bool { return !r.history.isSettled(id) }
	for slices.ContainsFunc(ids, isPending) && r.now < closeTime+max(r.Timing.Interval, 2*r.Timing.Deadline) {
		r.runUntil(r.now + 100*time.Millisecond)
	}
	r.collection = r.takeTraffic(closeTime)
	for _, id := range ids {
		r.measureTotal(id, id.interval == end-1)
	}
	if r.isOverloaded && len(r.delays) == len(ids) {
		r.checkNoCollapse(r.delays[len(ids)-len(r.MeterCounts):])
	}
}

func (r *radioRun) measureTotal(id totalID, isLast bool) {
	t, closeTime := r.history.totals[id], r.getCloseTime(id.interval)
	if !r.history.isSettled(id) {
		r.maxDelay = max(r.maxDelay, r.now-closeTime)
		r.addFailure("%s is pending", id)
		return
	}
	if t.record.Status != outcome.Published {
		r.addFailure("%s is withheld (%s)", id, t.record.Reason)
		return
	}
	delay, added := t.settledAt-closeTime, t.settledAt-r.findReadyTime(id)
	r.delays = append(r.delays, delay.Round(100*time.Millisecond))
	isCurrent := int(id.interval-firstInterval) >= r.lateIntervalCount
	if isCurrent || r.isOverloaded {
		r.maxDelay, r.maxAdded = max(r.maxDelay, delay), max(r.maxAdded, added)
	}
	if isCurrent && delay > r.Timing.Deadline {
		r.addFailure("%s is published after %.1fs", id, delay.Seconds())
	}
	if r.maxAddedLatency > 0 && added > r.maxAddedLatency {
		r.addFailure("%s has %.1fs of added latency", id, added.Seconds())
	}
	r.measureInclusion(t, closeTime+cmp.Or(r.liveBy, r.Timing.Cutoff), isLast)
}

func (r *radioRun) measureInclusion(t *total, liveBy time.Duration, isLast bool) {
	liveCount := 0
	var omitted []string
	for _, m := range r.history.listEnrolledMeters(t.totalID) {
		taken := m.readings[t.interval]
		if taken == nil || taken.availableAt > liveBy {
			continue
		}
		if liveCount++; !slices.Contains(t.meters, m) {
			omitted = append(omitted, m.name)
		}
		if !isLast && !taken.isFinished {
			r.unansweredCount++
		}
	}
	r.liveCount += liveCount
	r.liveIncludedCount += liveCount - len(omitted)
	r.minLiveFraction = min(r.minLiveFraction, 1-float64(len(omitted))/float64(liveCount))
	// A total that is exempt from the deadline may still meet it, by a seal at the last moment.
	delay := t.settledAt - r.getCloseTime(t.interval)
	isLastMoment := int(t.interval-firstInterval) < r.lateIntervalCount &&
		delay <= r.Timing.Deadline && delay > (r.Timing.Cutoff+r.Timing.Deadline)/2
	if 200*len(omitted) > liveCount && !isLastMoment {
		r.addFailure("%s omits %d of %d live meters, such as %s", t, len(omitted), liveCount, omitted[0])
	}
}

// checkNoCollapse requires that the airtime is useful, and that neighborhoods of equal size finish in turn.
func (r *radioRun) checkNoCollapse(delays []time.Duration) {
	if ofAirtime, ofPeriod := r.collection.getUsefulFractions(); ofAirtime < 0.8 || ofPeriod < 0.65 {
		r.addFailure("first deliveries and share exchanges take %.1f%% of the airtime and %.1f%% of the time, "+
			"expected 80%% and 65%%", 100*ofAirtime, 100*ofPeriod)
	}
	turn := slices.Max(delays) / time.Duration(len(delays))
	for index, delay := range slices.Sorted(slices.Values(delays)) {
		if limit := time.Duration(index+1)*turn + turn/2; delay > limit {
			r.addFailure("%d neighborhoods have finished after %s, expected by %s", index+1, delay, limit)
		}
	}
}
