package simtest

// This file lists the full-size radio cases. radio_test.go runs them.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/sim/radio"
)

// radioCase requires that 99% of its totals, or 95% on a multi-hop mesh, are published by the
// deadline with 99.5% of their live meters, and all by 1.5 deadlines. A first interval that
// others follow is only reported.
type radioCase struct {
	name   string
	plan   Plan
	faults []radioFault
	// liveBy is the time after the close by which a reading must be available in order
	// to count as live. The default is the cutoff.
	liveBy time.Duration
	// ignoresDarkMeters means that a meter which has gone dark since its reading does not count as live.
	ignoresDarkMeters bool
	// lateIntervalCount exempts the first intervals from the deadline.
	lateIntervalCount int
	// maxMedianDelay bounds the median time from the close to the outcome, unless it is 0.
	maxMedianDelay time.Duration
	// maxAddedLatency is not checked if it is 0.
	maxAddedLatency time.Duration
	// bestGoodput, if not 0, is the reports per second that the link can deliver on request
	// in the last of the late intervals. Its totals must reach 70% of that.
	bestGoodput float64
	// outcomeTimeout extends the time after the last close for which a run waits: one interval, or two deadlines.
	outcomeTimeout time.Duration
	// isKeySetup measures the first key setup, and no total.
	isKeySetup bool
	// maxSetupDuration, if not 0, bounds it. On a single channel the bound is 1.5 times its airtime.
	maxSetupDuration time.Duration
	// hasOwnKeySetup runs key setup in each seed, on a link that is limited only afterwards, as
	// `fogsum sim run` does. All that the fog has learned from it is then wrong.
	hasOwnKeySetup bool
}

// newMeshPlan returns one substation's 2,000 meters on a single channel, for a calm
// interval and then one with faults.
func newMeshPlan(kilobitsPerSecond int, modifiers ...func(*Plan)) Plan {
	p := NewFaultFreePlan(0)
	p.Timing, p.MeterCounts, p.MeshCount = deployment.DefaultTiming(), []int{500, 500, 500, 500}, 1
	p.Timing.Interval, p.Burst, p.MaxMeterClockSkew = 300*time.Second, 2*time.Second, 2*time.Second
	p.Radio = newUniformLink(300*time.Millisecond, 600*time.Millisecond, 5)
	p.Mesh = MeshLink{BitsPerSecond: 1000 * kilobitsPerSecond, FrameOverheadBytes: 160}
	for _, modify := range modifiers {
		modify(&p)
	}
	return p
}

// newMultihopPlan is newMeshPlan for one collector without relays, with interleaved
// neighborhoods and a burst of 30 s.
func newMultihopPlan(phyKbps, meterCount int, modifiers ...func(*Plan)) Plan {
	return newMeshPlan(0, append([]func(*Plan){useMeters(meterCount), func(p *Plan) {
		p.Timing.Cutoff, p.Burst, p.MaxMeterClockSkew = 70*time.Second, 30*time.Second, time.Second
		p.Radio, p.Mesh = Link{}, MeshLink{Multihop: radio.Multihop{PHYKbps: phyKbps, Interleaved: true}}
	}}, modifiers...)...)
}

// newUniformLink returns a link whose messages take delay, plus up to jitter.
func newUniformLink(delay, jitter time.Duration, lossPercent int) Link {
	return Link{BaseDelay: delay - jitter/3, MaxDelay: jitter * 4 / 3, LossPercent: lossPercent}
}

func useLongBurst(p *Plan)      { p.Burst = 30 * time.Second }
func useUnevenSizes(p *Plan)    { p.MeterCounts = []int{1000, 500, 250, 150, 50, 50} }
func useSixCenterNodes(p *Plan) { p.CenterCount = 6 }
func useDeepQueue(p *Plan)      { p.Mesh.Queue = 10 * time.Second }
func useNAT(p *Plan)            { p.Mesh.NATTimeout = 30 * time.Second }
func useFirstInterval(p *Plan)  { p.IntervalCount = 1 }
func usePaillier(p *Plan)       { p.Scheme = scheme.Paillier }
func useFiveCollectors(p *Plan) { p.Mesh.Multihop.Collectors = 5 }
func keepPorts(p *Plan)         { p.KeepsPorts = true }
func hideAddresses(p *Plan)     { p.HidesAddresses = true }
func useRelays(p *Plan)         { p.Mesh.Multihop.Relays = true }
func useMixedRelays(p *Plan)    { p.Mesh.Multihop.Relays, p.Mesh.Multihop.NonRelayFraction = true, 0.2 }

// newTreeCase has relays, which need no longer cutoff than the default. maxMedianSeconds allows for the chance of two
// seeds, and is below the 105 s of a seal at the last moment.
func newTreeCase(name string, plan Plan, faults []radioFault, maxMedianSeconds int) radioCase {
	plan.Mesh.Multihop.Relays, plan.Timing.Cutoff = true, deployment.DefaultTiming().Cutoff
	maxMedianDelay := time.Duration(maxMedianSeconds) * time.Second
	return radioCase{name: name, plan: plan, faults: faults, maxMedianDelay: maxMedianDelay}
}

func (c radioCase) ignoreDarkMeters() radioCase {
	c.ignoresDarkMeters = true
	return c
}

// useQuadrants gives each neighborhood a part of the area, and has readings available within 2 s.
func useQuadrants(p *Plan) { p.Mesh.Multihop.Interleaved, p.Burst = false, 2*time.Second }

// useFleetMesh is the most common mesh of scenarios/scale/target-fleet.yaml.
func useFleetMesh(p *Plan) {
	p.MeterCounts, p.LabelCounts, p.Mesh.Multihop.Collectors = []int{900, 500, 350, 250}, []int{3, 3, 0, 0}, 2
}

// useMeters divides meterCount evenly among neighborhoods of at most 500.
func useMeters(meterCount int) func(*Plan) {
	return func(p *Plan) {
		count := (meterCount + 499) / 500
		p.MeterCounts = slices.Repeat([]int{meterCount / count}, count)
		p.MeterCounts[0] += meterCount % count
	}
}

func useCellular(p *Plan) {
	p.Timing.Interval, p.Burst, p.MaxMeterClockSkew, p.DropoutPermille = 130*time.Second, 30*time.Second, 0, 5
	p.Radio = newUniformLink(60*time.Millisecond, 200*time.Millisecond, 2)
	p.Mesh, p.Backhaul.BaseDelay = MeshLink{NATTimeout: 30 * time.Second}, 600*time.Millisecond
}

func useCongestedCell(p *Plan) {
	p.MeterCounts, p.Burst, p.MaxMeterClockSkew = slices.Repeat([]int{500}, 12), 30*time.Second, 0
	p.Radio, p.DropoutPermille = newUniformLink(500*time.Millisecond, 1500*time.Millisecond, 4), 5
	p.Mesh.FrameOverheadBytes, p.Mesh.NATTimeout = 60, 30*time.Second
}

// useLossyLink has a round trip of 1 to 3 s, and one of 600 ms on the backhaul.
func useLossyLink(p *Plan) {
	p.Radio, p.Burst = newUniformLink(500*time.Millisecond, time.Second, 12), 30*time.Second
	p.Backhaul.BaseDelay = 300 * time.Millisecond
}

// useWideJitter has a round trip of 0.4 to 4.9 s, whose mean is over six times the lowest.
func useWideJitter(p *Plan) {
	p.Radio, p.Burst = newUniformLink(200*time.Millisecond, 2250*time.Millisecond, 14), 30*time.Second
}

func useFastLink(p *Plan) { p.Radio, p.Burst = Link{MaxDelay: 20 * time.Millisecond}, 30*time.Second }

func useRealIntervals(count int) func(*Plan) {
	return func(p *Plan) { p.Timing.Interval, p.IntervalCount = deployment.DefaultTiming().Interval, count }
}

func useLongKeySetup(p *Plan) {
	useRealIntervals(40)(p)
	p.SetupIntervalCount = 30
}

// computeChannelGoodput returns the reports per second of a single channel of newMeshPlan that
// carries only requests of 27 bytes and their reports of 57.
func computeChannelGoodput(kilobitsPerSecond float64) float64 {
	const deliveryRate, overhead = 0.95, 160
	return 1000 * kilobitsPerSecond / 8 * deliveryRate * deliveryRate / (27 + overhead + deliveryRate*(57+overhead))
}

var (
	storm                = []radioFault{disconnectStormMeters, failLeader}
	stormAtHalfRate      = []radioFault{disconnectStormMeters, failLeader, halveRate}
	areaStorm            = []radioFault{disconnectAreaMeters, failLeader}
	stormInBurst         = []radioFault{disconnectMetersInBurst, failLeader}
	twoWaves             = []radioFault{disconnectMetersInTwoWaves}
	darkHeads            = []radioFault{disconnectMetersInTwoWaves, disconnectPolledHeads}
	darkAfterReport      = []radioFault{disconnectMetersAfterReport, failLeader}
	changedAddresses     = []radioFault{changeAddresses, failLeader}
	reboot               = []radioFault{rebootAllMeters}
	useRotationIntervals = useRealIntervals(rotationLeadIntervals + 2)
	useOutageIntervals   = useRealIntervals(outageIntervalCount + 3)
)

func newOutageCase(name string, plan Plan, faults ...radioFault) radioCase {
	return radioCase{
		name: name, plan: plan, faults: append(faults, startLongOutage), lateIntervalCount: outageIntervalCount,
		liveBy: permanent,
	}
}

// newOverloadCase has a calm interval, one in which the link needs two deadlines, and a calm one.
func newOverloadCase(name string, plan Plan, rateFactor, bestGoodput float64) radioCase {
	useRealIntervals(3)(&plan)
	return radioCase{
		name: name, plan: plan, faults: newOverload(rateFactor), lateIntervalCount: 2, bestGoodput: bestGoodput,
	}
}

var radioCases = []radioCase{
	{name: "collectors", plan: newMultihopPlan(150, 2000, useFiveCollectors), faults: storm},
	{name: "multihop-50", plan: newMultihopPlan(50, 150), faults: storm},
	{name: "multihop-150", plan: newMultihopPlan(150, 400), faults: storm},
	{name: "multihop-300", plan: newMultihopPlan(300, 800), faults: storm},
	{name: "multihop-first", plan: newMultihopPlan(150, 400, useFirstInterval), faults: storm},
	{name: "multihop-new-limit", plan: newMultihopPlan(150, 400), faults: storm, hasOwnKeySetup: true},
	{name: "multihop-paillier", plan: newMultihopPlan(150, 130, usePaillier), faults: storm},
	{name: "multihop-addresses", plan: newMultihopPlan(150, 400), faults: changedAddresses},
	{name: "multihop-hidden-addresses", plan: newMultihopPlan(150, 400, hideAddresses), faults: changedAddresses},
	{name: "multihop-reboot", plan: newMultihopPlan(150, 400), faults: reboot},
	{name: "multihop-reboot-same-ports", plan: newMultihopPlan(150, 400, keepPorts), faults: reboot},
	{name: "multihop-setup", plan: newMultihopPlan(150, 400, useLongKeySetup), isKeySetup: true},
	{
		name: "multihop-rotation", plan: newMultihopPlan(150, 400, useRotationIntervals),
		faults: []radioFault{rotateAllEpochs},
	},
	newRegionalStormCase("multihop-regional", newMultihopPlan(150, 400)),
	newOutageCase("multihop-backlog", newMultihopPlan(150, 400, useOutageIntervals)),
	// At 50 kbit/s the model delivers at best 4.5 requested reports per second, which scales to 3.4 at 37.5 kbit/s.
	newOverloadCase("multihop-overload", newMultihopPlan(300, 900), 1.0/8, 3.4),

	newTreeCase("relays", newMultihopPlan(150, 2000, useQuadrants), storm, 90),
	newTreeCase("relays-50", newMultihopPlan(50, 500, useQuadrants), storm, 100),
	newTreeCase("relays-150", newMultihopPlan(150, 1000), storm, 70),
	newTreeCase("relays-300", newMultihopPlan(300, 2000), storm, 90),
	newTreeCase("relays-calm", newMultihopPlan(150, 1000), nil, 42),
	newTreeCase("relays-area", newMultihopPlan(150, 1000), areaStorm, 85),
	newTreeCase("relays-waves", newMultihopPlan(150, 1000), stormInBurst, 85).ignoreDarkMeters(),
	newTreeCase("relays-fleet", newMultihopPlan(150, 2000, useFleetMesh), twoWaves, 70).ignoreDarkMeters(),
	newTreeCase("relays-dark-heads", newMultihopPlan(150, 1000), darkHeads, 85).ignoreDarkMeters(),
	newTreeCase("relays-first-1000", newMultihopPlan(150, 1000, useFirstInterval), storm, 70),
	newTreeCase("relays-mixed-1000", newMultihopPlan(150, 1000, useMixedRelays), storm, 0),
	newTreeCase("relays-dark-after-report", newMultihopPlan(150, 1000), darkAfterReport, 70),
	{name: "multihop-waves", plan: newMultihopPlan(150, 400), faults: stormInBurst, ignoresDarkMeters: true},
	{name: "multihop-dark-after-report", plan: newMultihopPlan(150, 400), faults: darkAfterReport},
	newTreeCase("relays-mixed", newMultihopPlan(150, 400, useMixedRelays), storm, 0),
	newTreeCase("relays-mixed-waves", newMultihopPlan(150, 400, useMixedRelays), stormInBurst, 0).ignoreDarkMeters(),
	newTreeCase("relays-first", newMultihopPlan(150, 400, useFirstInterval), storm, 70),
	{
		name: "relays-new-limit", plan: newMultihopPlan(150, 1000, useRelays, useQuadrants), faults: storm,
		hasOwnKeySetup: true,
	},
	{name: "relays-paillier", plan: newMultihopPlan(150, 130, useRelays, usePaillier), faults: storm},
	{name: "relays-addresses", plan: newMultihopPlan(150, 1000, useRelays), faults: changedAddresses},
	{
		name: "relays-hidden-addresses", plan: newMultihopPlan(150, 1000, useRelays, hideAddresses),
		faults: changedAddresses,
	},
	{name: "relays-reboot", plan: newMultihopPlan(150, 1000, useRelays), faults: reboot},
	{name: "relays-reboot-same-ports", plan: newMultihopPlan(150, 1000, useRelays, keepPorts), faults: reboot},
	{name: "relays-setup", plan: newMultihopPlan(150, 2000, useRelays, useLongKeySetup), isKeySetup: true},
	{
		name: "relays-rotation", plan: newMultihopPlan(150, 1000, useRelays, useRotationIntervals),
		faults: []radioFault{rotateAllEpochs},
	},
	newRegionalStormCase("relays-regional", newMultihopPlan(150, 1000, useRelays)),
	newOutageCase("relays-backlog", newMultihopPlan(150, 1000, useRelays, useOutageIntervals)),

	{name: "channel", plan: newMeshPlan(100), faults: storm},
	{name: "channel-deep", plan: newMeshPlan(100, useDeepQueue), faults: storm},
	{name: "channel-halved", plan: newMeshPlan(100, useMeters(1000)), faults: stormAtHalfRate},
	{name: "channel-new-limit", plan: newMeshPlan(100), faults: storm, hasOwnKeySetup: true},
	{name: "channel-uneven", plan: newMeshPlan(100, useUnevenSizes), faults: storm},
	{name: "channel-addresses", plan: newMeshPlan(100), faults: changedAddresses},
	{name: "channel-setup", plan: newMeshPlan(100, useLongKeySetup), isKeySetup: true},
	{name: "channel-hidden-addresses", plan: newMeshPlan(100, hideAddresses), faults: changedAddresses},
	{name: "channel-reboot", plan: newMeshPlan(100), faults: reboot},
	{name: "channel-reboot-same-ports", plan: newMeshPlan(100, keepPorts), faults: reboot},
	{name: "channel-power-cut", plan: newMeshPlan(100), faults: []radioFault{cutFogPower}},
	{name: "channel-center-power-cut", plan: newMeshPlan(100, useSixCenterNodes), faults: []radioFault{cutCenterPower}},
	{
		name: "channel-drain", plan: newMeshPlan(100, useRealIntervals(14)),
		faults: []radioFault{schedulePrimaryReplacement},
	},
	newOutageCase("channel-backlog", newMeshPlan(100, useOutageIntervals), changeAddressesInOutage),
	newOverloadCase("channel-overload", newMeshPlan(100), 0.3, computeChannelGoodput(30)),
	newOverloadCase("channel-overload-nat", newMeshPlan(100, useNAT), 0.3, computeChannelGoodput(30)),

	{name: "congested-cell", plan: newMeshPlan(250, useCongestedCell), faults: []radioFault{congestCell, failLeader}},
	{
		name: "congested-cell-first", plan: newMeshPlan(250, useCongestedCell, useFirstInterval),
		faults: []radioFault{congestCell, failLeader},
	},
	{
		name: "congested-cell-new-limit", plan: newMeshPlan(250, useCongestedCell, useRealIntervals(1)),
		faults: []radioFault{restartHolders, congestCell, killLeaderInBurst}, hasOwnKeySetup: true,
	},
	{name: "cellular", plan: newMeshPlan(0, useCellular), faults: storm},
	{name: "cellular-addresses", plan: newMeshPlan(0, useCellular), faults: changedAddresses},
	{name: "lossy", plan: newMeshPlan(0, useLossyLink), faults: storm},
	{name: "lossy-dark-after-report", plan: newMeshPlan(0, useLossyLink), faults: darkAfterReport},
	{
		name: "lossy-setup", plan: newMeshPlan(0, useLossyLink, useMeters(500), useLongKeySetup), isKeySetup: true,
		maxSetupDuration: 5 * time.Minute,
	},
	{name: "wide-jitter", plan: newMeshPlan(0, useWideJitter), faults: storm},
	{
		name: "wide-jitter-setup", plan: newMeshPlan(0, useWideJitter, useLongKeySetup), isKeySetup: true,
		maxSetupDuration: 5 * time.Minute,
	},
	{name: "fast", plan: newMeshPlan(0, useFastLink), faults: storm, maxAddedLatency: 3500 * time.Millisecond},
	{name: "return", plan: newMeshPlan(0), faults: newLateReturn(2000), liveBy: latestReturn},
}
