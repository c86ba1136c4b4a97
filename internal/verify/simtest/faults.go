package simtest

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus/memnode"
)

// Fault is a kind of injected failure. Each lasts for a random duration.
type Fault string

// A crash keeps the disk. The empty, old and corrupt disk faults are crashes too.
const (
	FogCrash       Fault = "fog_crash"
	FogEmptyDisk   Fault = "fog_empty_disk"
	FogOldDisk     Fault = "fog_old_disk"
	FogCorruptDisk Fault = "fog_corrupt_disk"
	FogFullDisk    Fault = "fog_full_disk"
	FogSlowDisk    Fault = "fog_slow_disk"
	FogPause       Fault = "fog_pause"
	FogClockStep   Fault = "fog_clock_step"
	FogPartition   Fault = "fog_partition"
	// FogPartialPartition cuts a random set of the links of all replicas, each by itself: to each other, to the
	// center and to the meters.
	FogPartialPartition Fault = "fog_partial_partition"
	// FogPowerLoss crashes many nodes at once, each with its own disk fault or none.
	FogPowerLoss Fault = "fog_power_loss"
	// FogFalseSuspicion cuts a follower off from its leader, and later makes it
	// believe that its peers have lost the leader too. Two leaders then coexist.
	FogFalseSuspicion Fault = "fog_false_suspicion"
	// FogDelayedRequests holds a node's requests to the center until just before
	// another node's Freeze or Withhold.
	FogDelayedRequests Fault = "fog_delayed_requests"

	CenterCrash     Fault = "center_crash"
	CenterEmptyDisk Fault = "center_empty_disk"
	CenterOldDisk   Fault = "center_old_disk"
	CenterSlowDisk  Fault = "center_slow_disk"
	CenterPause     Fault = "center_pause"
	CenterClockStep Fault = "center_clock_step"
	CenterPartition Fault = "center_partition"
	// CenterSiteLoss crashes every center node of one site, or cuts them off together. It needs Plan.CenterSites.
	CenterSiteLoss Fault = "center_site_loss"
	// ServerClockStep hits fog and center nodes together.
	ServerClockStep Fault = "server_clock_step"

	MeterDark      Fault = "meter_dark"
	MeterReboot    Fault = "meter_reboot"
	MeterClockStep Fault = "meter_clock_step"
	// MeterSupplyLoss is a reboot that also costs the reading of each interval that it touches.
	MeterSupplyLoss Fault = "meter_supply_loss"
)

// Partitions have many shapes, so they are listed more than once.
var (
	fogFaults = []Fault{
		FogCrash, FogEmptyDisk, FogOldDisk, FogCorruptDisk, FogFullDisk, FogSlowDisk, FogPause, FogClockStep,
		FogPartition, FogPartition, FogPartition, FogPowerLoss, FogFalseSuspicion, FogDelayedRequests,
	}
	centerFaults = []Fault{
		CenterCrash, CenterEmptyDisk, CenterOldDisk, CenterSlowDisk, CenterPause, CenterClockStep, CenterPartition,
		CenterPartition,
	}
	meterFaults = []Fault{MeterDark, MeterReboot, MeterClockStep}
	// failoverFaults are those most likely to lose a receipted report.
	failoverFaults = []Fault{
		FogPowerLoss, FogPowerLoss, FogFalseSuspicion, FogDelayedRequests, FogPartition, FogSlowDisk, FogEmptyDisk,
	}
	allFaults = slices.Concat(fogFaults, centerFaults, meterFaults, []Fault{ServerClockStep})
)

// injectFault hits one or more processes of the fault's tier. They include
// preferred, if it is eligible.
func (s *simulation) injectFault(fault Fault, preferred *process) {
	if fault == CenterSiteLoss {
		injectSiteLoss(s)
		return
	}
	candidates := s.listCandidates(fault)
	if len(candidates) == 0 || s.now >= s.getHealTime() {
		return
	}
	if preferred == nil && drawChance(s.random, 40) {
		preferred = s.findFogLeader()
	}
	if !slices.Contains(candidates, preferred) || fault == FogFalseSuspicion {
		preferred = drawElement(s.random, candidates...)
	}
	targets := drawSubset(s.random, drawElement(s.random, 0, 0, 0, 30, 50, 100), candidates)
	if fault == FogPowerLoss || fault == ServerClockStep {
		targets = drawSubset(s.random, drawElement(s.random, 60, 100, 100), candidates)
	}
	if !slices.Contains(targets, preferred) {
		targets = append(targets, preferred)
	}
	if s.MaxAddedLatency > 0 && fault != ServerClockStep {
		targets = []*process{preferred}
	}
	s.counts["fault/"+string(fault)]++
	if slices.Contains([]Fault{FogClockStep, CenterClockStep, ServerClockStep, MeterClockStep}, fault) {
		s.injectClockStep(fault, targets)
		return
	}
	if fault == FogPartition || fault == CenterPartition {
		s.injectPartition(targets)
		return
	}
	if fault == FogPartialPartition {
		s.injectPartialPartition(candidates, s.now+s.drawFaultDuration())
		return
	}
	if fault == FogPowerLoss {
		s.injectPowerLoss(targets)
		return
	}
	duration, isSimultaneous := s.drawFaultDuration(), drawChance(s.random, 50)
	for _, target := range targets {
		s.applyFault(fault, target, duration)
		if !isSimultaneous {
			duration = s.drawFaultDuration()
		}
	}
}

// injectPowerLoss often restarts the damaged disks first, so that they could decide
// an interval before an undamaged one returns.
func (s *simulation) injectPowerLoss(targets []*process) {
	variants := drawElement(s.random, []Fault{FogCrash}, []Fault{FogCrash, FogOldDisk, FogOldDisk},
		[]Fault{FogCrash, FogOldDisk, FogEmptyDisk})
	startsDamagedFirst := len(variants) > 1 && drawChance(s.random, 70)
	for _, target := range targets {
		variant, duration := drawElement(s.random, variants...), s.drawFaultDuration()
		if startsDamagedFirst && variant == FogCrash {
			duration = min(duration+2*s.Timing.Deadline, s.getHealTime()-s.now)
		} else if startsDamagedFirst {
			duration = min(duration, time.Second)
		}
		s.applyFault(variant, target, duration)
	}
}

// findFogLeader returns the leader of neighborhood 0, or else its primary.
func (s *simulation) findFogLeader() *process {
	mesh := s.findMesh(0)
	if len(mesh.Members) == 0 {
		return &s.fogs[mesh.Definition.Replicas[0]].process
	}
	return &s.fogs[mesh.Members[0].Node].process
}

func (s *simulation) listServers() (servers []*process) {
	for _, f := range s.fogs {
		servers = append(servers, &f.process)
	}
	for _, c := range s.centers {
		servers = append(servers, &c.process)
	}
	return servers
}

func (s *simulation) drawFaultDuration() time.Duration {
	if s.MaxAddedLatency > 0 && drawChance(s.random, 50) {
		return s.getHealTime() - s.now
	}
	minimum := drawElement(s.random, 10*time.Millisecond, time.Second, time.Second)
	return min(drawLogDuration(s.random, minimum, 3*s.Timing.Interval), s.getHealTime()-s.now)
}

func (s *simulation) listCandidates(fault Fault) (candidates []*process) {
	centers := s.listServers()[len(s.fogs):]
	switch {
	case fault == ServerClockStep && s.HasHealthyMajority:
		// Fog node k prefers center node k.
		return slices.Concat(s.listCandidates(FogClockStep), centers[s.Seed%2:][:(s.CenterCount-1)/2])
	case fault == ServerClockStep:
		return s.listServers()
	case slices.Contains(fogFaults, fault) || fault == FogPartialPartition:
		for _, f := range s.fogs {
			if len(s.history.state.ListAssignedGroups(f.number)) > 0 {
				candidates = append(candidates, &f.process)
			}
		}
		if s.HasHealthyMajority {
			return candidates[s.Seed%2:][:s.ReplicaCount/2]
		}
	case s.HasHealthyMajority:
	case slices.Contains(centerFaults, fault):
		return centers
	default:
		for _, m := range s.meters {
			if m.isInstalled() {
				candidates = append(candidates, &m.process)
			}
		}
	}
	return candidates
}

func (s *simulation) applyFault(fault Fault, target *process, duration time.Duration) {
	s.tracef("fault: %s hits %s for %s", fault, target.name, duration)
	end := s.now + duration
	switch fault {
	case FogCrash, FogEmptyDisk, FogOldDisk, FogCorruptDisk, CenterCrash, CenterEmptyDisk, CenterOldDisk, MeterReboot,
		MeterSupplyLoss:
		target.crashFor(duration)
	case FogPause, CenterPause:
		target.resumeAt = max(target.resumeAt, end)
	default:
	}
	switch node := target.program.(type) {
	case *fogNode:
		node.applyNodeFault(fault, end)
	case *centerNode:
		node.applyNodeFault(fault, end)
	case *meterNode:
		if node.markImpaired(end); fault == MeterDark {
			node.darkUntil = max(node.darkUntil, end)
		} else if fault == MeterSupplyLoss {
			node.loseSupplyUntil(end)
		}
		node.stopForwardingUntil(end)
	}
}

func (f *fogNode) applyNodeFault(fault Fault, end time.Duration) {
	switch fault {
	case FogPause:
		f.unavailableUntil = max(f.unavailableUntil, end)
	case FogEmptyDisk:
		f.disk.eraseContent(f.sim)
	case FogOldDisk:
		f.disk.restoreOldImage(f.sim)
	case FogCorruptDisk:
		f.disk.flipBits(f.sim)
	case FogFullDisk:
		f.disk.fullUntil = max(f.disk.fullUntil, end)
	case FogSlowDisk:
		f.disk.stalledUntil = max(f.disk.stalledUntil, end)
	case FogFalseSuspicion:
		f.disconnectFrom(1<<f.sim.findFogLeader().endpoint, end)
		f.sim.scheduleAfter(drawDuration(f.sim.random, f.sim.Timing.Cutoff), func() { f.suspiciousUntil = end })
	case FogDelayedRequests:
		if drawChance(f.sim.random, 60) {
			f.disconnectFrom(fogEndpoints, end)
		}
		f.requestsHeldUntil = max(f.requestsHeldUntil, end)
		f.sim.scheduleAt(end, f.sim.releaseHeldRequests)
	default:
	}
}

func (c *centerNode) applyNodeFault(fault Fault, end time.Duration) {
	switch {
	case fault == CenterSlowDisk:
		c.stalledUntil = max(c.stalledUntil, end)
	case fault == CenterEmptyDisk && c.canLoseDisk():
		c.disk = memnode.NewDisk()
	case fault == CenterOldDisk && len(c.images) > 0:
		c.disk = drawOldImage(c.sim.random, c.images).Clone()
	}
}

// injectPartition cuts targets off from everything, from some tiers, or from
// random endpoints, in one direction or both.
func (s *simulation) injectPartition(targets []*process) {
	var inside, outside endpointSet
	for _, target := range targets {
		inside |= 1 << target.endpoint
	}
	for outside == 0 {
		for _, tier := range drawSubset(s.random, 60, []endpointSet{fogEndpoints, centerEndpoints, meterEndpoints}) {
			outside |= tier &^ inside
		}
	}
	if drawChance(s.random, 35) {
		outside &= endpointSet(s.random.Uint32())
	}
	outbound := partition{
		senders: inside, receivers: outside, end: s.now + s.drawFaultDuration(),
		buffersMessages: drawChance(s.random, 50),
	}
	inbound := outbound
	inbound.senders, inbound.receivers = outside, inside
	both := []partition{outbound, inbound}
	for _, p := range drawElement(s.random, both, both, both[:1], both[1:]) {
		s.addPartition(p)
	}
}

// injectPartialPartition cuts each link of targets with the same probability, until end.
func (s *simulation) injectPartialPartition(targets []*process, end time.Duration) {
	percent := drawElement(s.random, 25, 40, 60)
	var visited endpointSet
	for _, target := range targets {
		visited |= 1 << target.endpoint
		links := []endpointSet{centerEndpoints, meterEndpoints}
		for _, f := range s.fogs {
			if visited&(1<<f.endpoint) == 0 {
				links = append(links, 1<<f.endpoint)
			}
		}
		for _, others := range drawSubset(s.random, percent, links) {
			target.disconnectFrom(others, end)
		}
	}
}

func (p *process) disconnectFrom(others endpointSet, end time.Duration) {
	p.sim.addPartition(partition{senders: 1 << p.endpoint, receivers: others, end: end})
	p.sim.addPartition(partition{senders: others, receivers: 1 << p.endpoint, end: end})
}
