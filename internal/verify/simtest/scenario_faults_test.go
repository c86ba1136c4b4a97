package simtest

// This file applies the actions of a scenario file. Three differ from a run of real processes: flood is omitted,
// because virtual time has no cost of CPU; a center's corrupt disk is empty; and a center's full disk stalls.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/reports"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// scheduledFault is the fault at index in the scenario. end is at least permanent if it does not heal.
type scheduledFault struct {
	*scenario.Fault
	index      int
	start, end time.Duration
	// restoreOldDisk has, for each server, the function that gives it the disk of DiskAge before start.
	restoreOldDisk map[*process]func()
}

func (r *scenarioRun) scheduleScenarioFaults(setupStart, firstClose time.Duration) {
	for index := range r.scenario.Faults {
		fault := &scheduledFault{Fault: &r.scenario.Faults[index], index: index, end: permanent}
		if fault.start = firstClose + r.scenario.GetStartOffset(fault.Fault); fault.DuringSetup {
			fault.start += setupStart - firstClose
		}
		if fault.For != nil {
			fault.end = fault.start + *fault.For
			r.lastEvent = max(r.lastEvent, fault.end)
		}
		if fault.Disk == scenario.DiskOld {
			r.scheduleAt(fault.start-fault.DiskAge, func() { fault.restoreOldDisk = r.copyDisks() })
		}
		r.scheduleAt(fault.start, func() { r.startFault(fault) })
	}
}

func (r *scenarioRun) copyDisks() map[*process]func() {
	restore := map[*process]func(){}
	for _, f := range r.fogs {
		image := cloneSyncedData(f.disk.MemFS)
		restore[&f.process] = func() { f.disk.MemFS, f.disk.damagedAt = image, r.now }
	}
	for _, c := range r.centers {
		image := c.disk.Clone()
		restore[&c.process] = func() { c.disk = image }
	}
	return restore
}

func (r *scenarioRun) startFault(fault *scheduledFault) {
	r.tracef("fault: %s until %s", fault.Action, fault.end)
	switch fault.Action {
	case scenario.MetersDark, scenario.MetersReboot, scenario.MetersRepeat, scenario.WrongHolders,
		scenario.CorruptReports, scenario.MetersLoseSupply:
		for _, number := range r.scenario.ListTargetNeighborhoods(fault.Fault) {
			r.startMeterFault(fault, number)
		}
	case scenario.RadioDegraded:
		r.scheduleRateFactor(fault.start, 1-*fault.Fraction)
		r.scheduleRateFactor(fault.end, 1)
	case scenario.SwapMeters, scenario.RotateEpoch:
		r.changeRosters(fault)
	case scenario.ReplaceFog:
		r.replaceFogNodes(fault)
	case scenario.Partition:
		r.startPartition(fault)
	case scenario.Kill, scenario.Pause, scenario.DiskFull, scenario.DiskSlow, scenario.ClockStep:
		for _, node := range r.resolveNodes(fault.NodeSet) {
			r.startNodeFault(fault, node)
		}
	case scenario.Flood:
	default:
		r.failf(NoFailure, "the action %s has no form in virtual time", fault.Action)
	}
}

// resolveNodes replaces scenario.Leader by the center node that most nodes name as their leader.
func (r *scenarioRun) resolveNodes(set scenario.NodeSet) []scenario.Node {
	voteCounts := make([]int, len(r.centers))
	for _, c := range r.centers {
		if c.isRunning && c.raft.GetStatus().HasLeader {
			voteCounts[c.raft.GetStatus().Leader]++
		}
	}
	return r.scenario.ListNodes(set, slices.Index(voteCounts, slices.Max(voteCounts)))
}

func (r *scenarioRun) findServer(node scenario.Node) (*process, *diskLatency) {
	if node.Tier == scenario.TierFog {
		return &r.fogs[node.Index].process, &r.fogs[node.Index].disk.diskLatency
	}
	return &r.centers[node.Index].process, &r.centers[node.Index].diskLatency
}

func (r *scenarioRun) recordNodeFault(fault *scheduledFault, node scenario.Node, replacement *int) {
	r.nodeFaults = append(r.nodeFaults, record.Fault{
		Action: fault.Action, Tier: node.Tier, Node: node.Index, Disk: fault.Disk, StartMs: fault.start.Milliseconds(),
		EndMs: convertTime(fault.end), Replacement: replacement,
	})
}

func (r *scenarioRun) startNodeFault(fault *scheduledFault, node scenario.Node) {
	r.recordNodeFault(fault, node, nil)
	server, latency := r.findServer(node)
	applyByTier := func(fogFault, centerFault Fault) {
		if node.Tier == scenario.TierFog {
			r.applyFault(fogFault, server, fault.end-r.now)
		} else {
			r.applyFault(centerFault, server, fault.end-r.now)
		}
	}
	switch fault.Action {
	case scenario.Kill:
		server.crashFor(fault.end - r.now)
		r.changeDisk(fault, server)
	case scenario.Pause:
		applyByTier(FogPause, CenterPause)
	case scenario.DiskFull:
		applyByTier(FogFullDisk, CenterSlowDisk)
	case scenario.DiskSlow:
		latency.syncDelay += fault.Delay
		r.scheduleAt(fault.end, func() { latency.syncDelay -= fault.Delay })
	default:
		server.stepClockUntil(fault.Offset, fault.end)
	}
}

func (r *scenarioRun) changeDisk(fault *scheduledFault, server *process) {
	switch f, isFog := server.program.(*fogNode); {
	case fault.Disk == scenario.DiskKeep:
	case fault.Disk == scenario.DiskOld:
		fault.restoreOldDisk[server]()
	case !isFog:
		server.program.(*centerNode).disk = memnode.NewDisk()
	case fault.Disk == scenario.DiskCorrupt:
		f.disk.flipBits(r.simulation)
	default:
		f.disk.eraseContent(r.simulation)
	}
}

func (r *scenarioRun) startPartition(fault *scheduledFault) {
	buildEndpointSet := func(set scenario.NodeSet) (endpoints endpointSet) {
		for _, node := range r.resolveNodes(set) {
			server, _ := r.findServer(node)
			endpoints |= 1 << server.endpoint
		}
		return endpoints
	}
	for _, node := range r.resolveNodes(fault.NodeSet) {
		r.recordNodeFault(fault, node, nil)
	}
	inside, outside := buildEndpointSet(fault.NodeSet), buildEndpointSet(*cmp.Or(fault.Peers, &scenario.NodeSet{}))
	for _, tier := range fault.From {
		outside |= map[scenario.Tier]endpointSet{
			scenario.TierFog: fogEndpoints, scenario.TierCenter: centerEndpoints, scenario.TierMeters: meterEndpoints,
		}[tier]
	}
	outside &^= inside
	r.addPartition(partition{senders: inside, receivers: outside, end: fault.end, buffersMessages: true})
	if !fault.OneWay {
		r.addPartition(partition{senders: outside, receivers: inside, end: fault.end, buffersMessages: true})
	}
}

// listTargetMeters returns the meters that fault hits in a neighborhood, and the committee indexes of its holders.
func (r *scenarioRun) listTargetMeters(fault *scheduledFault, number int) (targets []*meterNode, holders []int) {
	current := r.operator.neighborhoods[number].roster
	var committee, candidates []*meterNode
	for _, slot := range current.Committee {
		committee = append(committee, r.history.metersByID[current.Members[slot].ID])
	}
	for _, member := range current.ListRemainingMembers() {
		candidates = append(candidates, r.history.metersByID[member.ID])
	}
	if fault.Action == scenario.WrongHolders {
		candidates = committee
	}
	for _, index := range r.scenario.DrawTargets(fault.index, number, len(candidates)) {
		targets = append(targets, candidates[index])
		if holder := slices.Index(committee, candidates[index]); holder >= 0 {
			holders = append(holders, holder)
		}
	}
	return targets, holders
}

func (r *scenarioRun) startMeterFault(fault *scheduledFault, number int) {
	targets, holders := r.listTargetMeters(fault, number)
	r.meterFaults = append(r.meterFaults, record.MeterFault{
		Action: fault.Action, Neighborhood: formatNeighborhoodID(uint32(number)), MeterCount: len(targets),
		Holders: holders, StartMs: fault.start.Milliseconds(), EndMs: convertTime(fault.end),
	})
	for _, m := range targets {
		if !fault.Action.DisconnectsMeters() {
			r.startSenderFault(fault, m)
			continue
		}
		r.disconnectMeter(fault, m)
		if fault.Action == scenario.MetersLoseSupply {
			m.loseSupplyUntil(fault.end)
		}
		if fault.Action.RebootsMeters() {
			r.scheduleAt(fault.end, func() {
				m.crashFor(0)
				m.startIfDue()
			})
		}
	}
}

// disconnectMeter makes m dark, with AfterAck as soon as a fog node has received its next report.
func (r *scenarioRun) disconnectMeter(fault *scheduledFault, m *meterNode) {
	const pollPeriod = 10 * time.Millisecond
	isDue := !fault.AfterAck
	for _, taken := range m.readings {
		isDue = isDue || taken.arrivedAt >= fault.start
	}
	if isDue {
		r.applyFault(MeterDark, &m.process, fault.end-r.now)
	} else if r.now+pollPeriod < fault.end {
		r.scheduleAfter(pollPeriod, func() { r.disconnectMeter(fault, m) })
	}
}

func (r *scenarioRun) startSenderFault(fault *scheduledFault, m *meterNode) {
	if !r.hasFaultyParticipant() {
		r.interceptMeters()
	}
	r.senderFaults[m] = append(r.senderFaults[m], fault.Fault)
	r.scheduleAt(fault.end, func() {
		isHealed := func(active *scenario.Fault) bool { return active == fault.Fault }
		r.senderFaults[m] = slices.DeleteFunc(r.senderFaults[m], isHealed)
	})
}

// damageDatagram applies action to the values of m in datagram, relayed or not.
func (s *simulation) damageDatagram(m *meterNode, datagram *meter.Datagram, action scenario.Action) {
	damagedType, relayKey := wire.TypeShareResponse, s.deriveRelayKey(m)
	if action == scenario.CorruptReports {
		damagedType = wire.TypeReport
	}
	damaged, isChanged := reports.DamageOwnValues(datagram.Data, damagedType, &relayKey, s.getPayloadSize)
	if isChanged && datagram.IsLinkLocal {
		datagram.Data = damaged
	} else if isChanged {
		datagram.Data = s.appendLinkTag(damaged, m, datagram.Node)
	}
}

// interceptMeters applies senderFaults to every later datagram.
func (r *scenarioRun) interceptMeters() {
	isCopy := false
	r.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
		// The copies are made before any damage, because the checks would take a damaged one for a second answer.
		for _, fault := range r.senderFaults[m] {
			if fault.Action == scenario.MetersRepeat && !isCopy {
				isCopy = true
				for range fault.Copies - 1 {
					m.sendUplink(*datagram)
				}
				isCopy = false
			}
		}
		for _, fault := range r.senderFaults[m] {
			if fault.Action != scenario.MetersRepeat {
				r.damageDatagram(m, datagram, fault.Action)
			}
		}
	}
}

// changeRosters takes effect one interval after the earliest that the center permits, as in package sim.
func (r *scenarioRun) changeRosters(fault *scheduledFault) {
	request := &rpc.ApplyRequest{}
	for _, number := range r.scenario.ListTargetNeighborhoods(fault.Fault) {
		current := r.operator.neighborhoods[number].roster
		amendment := roster.Amendment{Interval: max(r.getOpenInterval()+4, current.FirstInterval+1)}
		if fault.Action == scenario.RotateEpoch {
			id := requireValue(scheme.ParseID(cmp.Or(fault.Scheme, current.Scheme.String())))
			request.Rosters = append(request.Rosters, r.signRoster(r.startEpoch(current, id, amendment)))
			continue
		}
		leaving, _ := r.listTargetMeters(fault, number)
		for _, m := range leaving {
			joining := r.createMeter()
			r.prepareMeters([]*meterNode{joining})
			amendment.Remove = append(amendment.Remove, m.name)
			amendment.Add = append(amendment.Add, joining.getMember())
		}
		amendment.Labels = scenario.InheritLabels(current, amendment)
		request.Rosters = append(request.Rosters, r.signRoster(requireValue(current.Amend(amendment))))
	}
	r.applyChange(request)
}

func (r *scenarioRun) applyChange(request *rpc.ApplyRequest) {
	r.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		r.recordChange(request)
		for _, added := range request.FogNodes {
			r.fogs[added.Node].startIfDue()
		}
	})
}

func (r *scenarioRun) replaceFogNodes(fault *scheduledFault) {
	request := &rpc.ApplyRequest{}
	for len(r.fogs) <= slices.Max(fault.With) {
		request.FogNodes = append(request.FogNodes, r.addFog(requireValue(keys.Generate(r.entropy))).getDefinition())
	}
	for _, m := range r.operator.meshes {
		request.Meshes = append(request.Meshes, proto.CloneOf(m.definition))
	}
	for position, replaced := range fault.Fog {
		r.fogs[replaced].wasReplaced = true
		r.recordNodeFault(fault, scenario.Node{Tier: scenario.TierFog, Index: replaced}, &fault.With[position])
		for _, definition := range request.Meshes {
			if index := slices.Index(definition.Replicas, uint32(replaced)); index >= 0 {
				definition.Replicas[index] = uint32(fault.With[position])
			}
		}
	}
	r.applyChange(request)
}
