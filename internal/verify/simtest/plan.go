package simtest

import (
	"math/rand/v2"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Plan is the configuration of one run. Seed also fixes every later random draw.
type Plan struct {
	Seed   uint64
	Timing deployment.Timing
	Scheme scheme.ID
	// MeterCounts has the size of each neighborhood. Neighborhood k is in mesh k modulo
	// MeshCount, and mesh k has the fog nodes k, k+1, ... modulo FogCount as replicas.
	MeterCounts                                    []int
	MeshCount, ReplicaCount, FogCount, CenterCount int
	// LabelCounts has the number of subtotals of the first neighborhoods.
	LabelCounts []int
	// HasReactive says for the first neighborhoods whether their epochs under elgamal have reactive energy.
	HasReactive []bool
	// SetupIntervalCount is the number of intervals before the first roster is in force.
	SetupIntervalCount int
	// IntervalCount is the number of intervals that close before the faults heal.
	IntervalCount int
	// ValidIntervalCount, if not 0, is the number of intervals after which the first rosters expire.
	ValidIntervalCount uint32

	// Radio carries meter datagrams, and Backhaul all other messages.
	Radio, Backhaul Link
	CenterSites     scenario.CenterSites
	Mesh            MeshLink
	// LinkLimitTime is the time before which Mesh has neither a rate limit nor hops.
	LinkLimitTime time.Duration
	// MaxClockSkew bounds the constant error of every wall clock, and MaxMeterClockSkew
	// an additional one of each meter's.
	MaxClockSkew, MaxMeterClockSkew time.Duration
	// The largest steps of a wall clock. The default is 8 intervals.
	MaxServerClockStep, MaxMeterClockStep time.Duration
	// Burst is the period after the close in which readings become available. The
	// default is two thirds of the cutoff.
	Burst time.Duration
	// DropoutPermille of the readings are never taken, and LateReadingPercent are
	// first sent around or after the cutoff.
	DropoutPermille, LateReadingPercent int
	// RetainedLogBytes, if small, makes center nodes catch up from snapshots.
	RetainedLogBytes int
	// MaxReportSize is that of each fog node.
	MaxReportSize int

	// EpisodeCount is the number of bursts of faults, whose kinds are in Faults.
	EpisodeCount int
	Faults       []Fault
	// HasHealthyMajority confines faults to a fixed minority of the fog nodes, so that
	// the freshness promise applies throughout.
	HasHealthyMajority bool
	// HasScriptedOutage exempts a plan without episodes from the deadline, until the
	// faults that its test schedules have healed.
	HasScriptedOutage bool
	// HasScriptedFailure allows a plan without episodes to change leaders.
	HasScriptedFailure bool
	// MaxAddedLatency, if not 0, limits each episode to one fault of one fog node or of a
	// minority of the clocks, and bounds the time from a total being ready to its outcome.
	MaxAddedLatency time.Duration
	// DarkAfterReceiptPercent of the meters go dark as they get a receipt.
	DarkAfterReceiptPercent int
	// RequiresStatements means that every loss of supply must reach the provisional totals that it touches.
	RequiresStatements bool
	// HasForgedStatements permits a count to have meters without supply that had it.
	HasForgedStatements bool
	// HidesAddresses means that the firmware never calls Meter.SetLocalAddress.
	HidesAddresses bool
	// KeepsPorts means that a reboot changes no port, as with `fogsum meter run`. Otherwise half of them do.
	KeepsPorts bool
	// SkipsReceiptChecks is for runs in which reading the disks at each receipt is too slow.
	SkipsReceiptChecks bool
	// HasUpgrade starts the servers with the previous release, and upgrades them among the other faults.
	HasUpgrade bool
	// LostFogCount replicas of the first mesh stop for longer than the center waits before it replaces them.
	LostFogCount int
	// RestoreCount is the number of times that every center disk is destroyed. It needs HasScriptedOutage.
	RestoreCount int
	// SealsHistory makes the center move outcomes into segments of 4 intervals, at once, and damages their files.
	SealsHistory bool
	Changes      []Change
}

// Link describes a class of network links.
type Link struct {
	// A message takes BaseDelay, except between center nodes, and in addition between
	// a quarter of MaxDelay and all of it.
	BaseDelay, MaxDelay           time.Duration
	LossPercent, DuplicatePercent int
	// LatePercent of the messages are delayed by up to a deadline, out of order.
	LatePercent int
}

func (l Link) removeImpairments() Link { return Link{BaseDelay: l.BaseDelay, MaxDelay: l.MaxDelay} }

// Timer events dominate the cost of a run, so most runs use short intervals.
var (
	longTiming   = deployment.Timing{Interval: 130 * time.Second, Cutoff: 45 * time.Second, Deadline: 120 * time.Second}
	mediumTiming = deployment.Timing{Interval: 30 * time.Second, Cutoff: 6 * time.Second, Deadline: 16 * time.Second}
	shortTiming  = deployment.Timing{Interval: 10 * time.Second, Cutoff: 3 * time.Second, Deadline: 8 * time.Second}
)

// NewFaultFreePlan returns a plan with one neighborhood and reliable links.
func NewFaultFreePlan(seed uint64) Plan {
	return Plan{
		Seed: seed, Timing: mediumTiming, Scheme: scheme.ElGamal, MeterCounts: []int{10},
		MeshCount: 3, ReplicaCount: 3, FogCount: 3, CenterCount: 3, IntervalCount: 2,
		Radio: Link{MaxDelay: 20 * time.Millisecond}, Backhaul: Link{MaxDelay: 2 * time.Millisecond},
	}
}

// DrawPlan returns the plan of seed. Each plan enables only some kinds of fault,
// because one kind often masks the effects of another.
func DrawPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 0))
	p := NewFaultFreePlan(seed)
	p.drawTopology(random)
	p.IntervalCount = 2 + random.IntN(3)
	switch family := random.IntN(100); {
	case family < 25:
		p.drawFailovers(random)
	case family < 35:
		p.drawClockSteps(random)
	case family < 40:
		p.drawSingleFailure(random)
	case family < 45:
		p.drawHealthyCluster(random)
	default:
		p.drawMixedFaults(random)
	}
	p.HasUpgrade = p.EpisodeCount > 0 && !p.HasHealthyMajority && drawChance(random, 10)
	return p
}

func (p *Plan) drawMixedFaults(random *rand.Rand) {
	p.drawEnvironment(random)
	if drawChance(random, 30) {
		p.drawChanges(random)
	}
	p.EpisodeCount = 1 + random.IntN(3*p.IntervalCount)
	for len(p.Faults) == 0 {
		p.Faults = drawSubset(random, drawElement(random, 20, 50), allFaults)
	}
	if p.Timing != shortTiming && len(p.Changes) == 0 && drawChance(random, 20) {
		p.HasHealthyMajority = true
		p.Radio, p.Backhaul = p.Radio.removeImpairments(), p.Backhaul.removeImpairments()
	}
}

// drawClockSteps combines large steps of many server clocks with faults that hide the meters' time.
func (p *Plan) drawClockSteps(random *rand.Rand) {
	p.drawEnvironment(random)
	p.MaxServerClockStep, p.MaxMeterClockStep, p.EpisodeCount = maxClockStep, 0, 1+random.IntN(5)
	p.Faults = append(drawSubset(random, 30, []Fault{FogCrash, FogPartition, CenterCrash, MeterDark}),
		ServerClockStep, ServerClockStep)
}

func (p *Plan) drawSingleFailure(random *rand.Rand) {
	p.Timing, p.IntervalCount, p.MaxServerClockStep = longTiming, 1, maxClockStep
	p.DropoutPermille = drawElement(random, 0, 50)
	p.EpisodeCount, p.HasHealthyMajority, p.MaxAddedLatency = 1, true, 3*time.Second
	p.Faults = []Fault{
		FogCrash, FogEmptyDisk, FogOldDisk, FogCorruptDisk, FogFullDisk, FogSlowDisk, FogPause, FogPartition,
		FogPartition, FogPartition, ServerClockStep, ServerClockStep, ServerClockStep,
	}
}

func (p *Plan) drawHealthyCluster(random *rand.Rand) {
	p.Timing, p.IntervalCount = longTiming, 1
	p.drawEnvironment(random)
	p.Backhaul = p.Backhaul.removeImpairments()
	p.Backhaul.MaxDelay = drawLogDuration(random, time.Millisecond, 100*time.Millisecond)
	maxBaseDelay := 750*time.Millisecond - p.Backhaul.MaxDelay
	p.Backhaul.BaseDelay = drawElement(random, maxBaseDelay, drawDuration(random, maxBaseDelay))
}

func (p *Plan) drawTopology(random *rand.Rand) {
	p.Timing = drawElement(random, mediumTiming, shortTiming)
	if random.IntN(50) == 0 {
		p.Timing = drawElement(random, deployment.DefaultTiming(), longTiming, longTiming, longTiming)
	}
	if drawChance(random, 3) {
		p.Scheme = scheme.Paillier
	}
	p.MeterCounts = []int{drawElement(random, 5, 6, 10, 10, 10, 10, 11, 12)}
	if drawChance(random, 30) {
		p.MeterCounts = append(p.MeterCounts, drawElement(random, 1, 4, 5, 7, 10, 20))
	}
	p.ReplicaCount, p.CenterCount = drawElement(random, 3, 3, 5), drawElement(random, 3, 3, 3, 4, 4, 5, 6)
	p.FogCount, p.MeshCount = p.ReplicaCount+2, drawElement(random, 1, 2)
	p.RetainedLogBytes = drawElement(random, 0, 256)
}

func (p *Plan) drawEnvironment(random *rand.Rand) {
	p.Radio.MaxDelay = drawLogDuration(random, time.Millisecond, p.Timing.RadioTimeout()/3)
	if drawChance(random, 25) {
		p.Radio.BaseDelay = drawDuration(random, p.Timing.RadioTimeout()/6)
	}
	if drawChance(random, 40) {
		p.Radio.LossPercent, p.Radio.DuplicatePercent = random.IntN(16), random.IntN(10)
		p.Radio.LatePercent = random.IntN(5)
	}
	p.Backhaul.MaxDelay = drawLogDuration(random, 200*time.Microsecond, 20*time.Millisecond)
	if drawChance(random, 20) {
		p.Backhaul.LossPercent, p.Backhaul.DuplicatePercent = random.IntN(8), random.IntN(5)
		p.Backhaul.LatePercent = random.IntN(8)
	}
	p.MaxClockSkew = drawElement(random, 0, p.Timing.Cutoff/20)
	p.DropoutPermille, p.LateReadingPercent = drawElement(random, 0, 0, 30, 100), drawElement(random, 0, 5, 10)
	// If the meters agreed with the servers on a distant time, nothing could recognize it as wrong.
	*drawElement(random, &p.MaxServerClockStep, &p.MaxMeterClockStep) = maxClockStep
	p.drawLinks(random, 25)
}

// drawLinks draws the kind of the meter link and its parameters, so that no rule fits only one
// link. Its times and rates are those of a real link, scaled with the timing.
func (p *Plan) drawLinks(random *rand.Rand, natPercent int) {
	speedup, minBitsPerSecond := int(longTiming.Cutoff/p.Timing.Cutoff), 30_000
	if p.Mesh = (MeshLink{}); drawChance(random, natPercent) {
		// Holders keep bindings open to up to 5 replicas.
		p.Mesh.NATTimeout, minBitsPerSecond = p.Timing.Cutoff*2/3, 100_000
	}
	switch kind := random.IntN(100); {
	case kind < 30:
		p.Mesh.BitsPerSecond = speedup * (minBitsPerSecond + random.IntN(minBitsPerSecond)) << random.IntN(3)
		p.Mesh.FrameOverheadBytes = drawElement(random, 0, 60, 160)
		p.Mesh.Queue = drawLogDuration(random, 500*time.Millisecond, 10*time.Second) / time.Duration(speedup)
	case kind < 65:
		p.Mesh.Multihop = drawMultihop(random, speedup)
	}
	if drawChance(random, 20) {
		p.Backhaul.BaseDelay = drawDuration(random, p.Timing.Cutoff/60)
	}
}

// drawMultihop spreads the few meters of a plan thinly, so that most need a relay.
func drawMultihop(random *rand.Rand, speedup int) radio.Multihop {
	return radio.Multihop{
		PHYKbps: drawElement(random, 50, 150, 300), Collectors: drawElement(random, 1, 1, 2, 3),
		Relays: drawChance(random, 65), NonRelayFraction: drawElement(random, 0, 0, 0.2),
		Interleaved: drawChance(random, 50), Speedup: speedup, Radius: 2.5,
		Repair: drawElement(random, radio.RepairMeasured, radio.RepairFixed),
	}
}

// drawFailovers keeps the center healthy. Its neighborhood tolerates several missing
// meters, so that two leaders can freeze different sets. Behind a NAT, every report gets a receipt.
func (p *Plan) drawFailovers(random *rand.Rand) {
	p.Timing, p.Scheme, p.CenterCount = shortTiming, scheme.ElGamal, 3
	p.drawEnvironment(random)
	p.drawLinks(random, 60)
	p.MeterCounts, p.DarkAfterReceiptPercent = []int{drawElement(random, 20, 30)}, drawElement(random, 0, 5)
	p.DropoutPermille, p.Radio.LossPercent = 30, random.IntN(12)
	p.IntervalCount, p.EpisodeCount = 5, 2+random.IntN(5)
	for len(p.Faults) == 0 {
		p.Faults = drawSubset(random, 25, failoverFaults)
	}
}

func (p *Plan) drawChanges(random *rand.Rand) {
	for range 1 + random.IntN(2) {
		p.Changes = append(p.Changes, drawElement(random, allChanges...))
	}
	// A roster change takes effect several intervals after it is applied.
	p.IntervalCount = 6
	switch {
	case drawChance(random, 10):
		// Only these sizes leave room for a swap or a move within an epoch.
		p.MeterCounts, p.Scheme = drawElement(random, []int{40}, []int{20, 20}), scheme.ElGamal
	case len(p.MeterCounts) == 1:
		p.MeterCounts = append(p.MeterCounts, 5)
	}
}

// getHealTime returns the time at which every fault has ended, and after which
// links are reliable.
func (p *Plan) getHealTime() time.Duration {
	return time.Duration(p.IntervalCount)*p.Timing.Interval + p.Timing.Deadline
}

func (p *Plan) getFirstRosterInterval() uint32 { return firstInterval + uint32(p.SetupIntervalCount) }
