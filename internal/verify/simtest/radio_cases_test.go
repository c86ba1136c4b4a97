package simtest

// This file lists the full-size radio cases. radio_test.go runs them.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// permanent is the duration of a fault that does not heal.
const permanent = never / 4

// radioCase requires, unless a field says otherwise, that each total of its plan's
// intervals is published by the deadline with 99.5% of its live meters.
type radioCase struct {
	name string
	plan Plan
	// faults are scheduled in order. closeTime is that of the plan's last interval.
	faults []radioFault
	// liveBy is the time after the close by which a reading must be available in order
	// to count as live. The default is the cutoff.
	liveBy time.Duration
	// lateIntervalCount exempts the first intervals from the deadline.
	lateIntervalCount int
	// maxAddedLatency is not checked if it is 0.
	maxAddedLatency time.Duration
	// isOverloaded adds the checks against collapse.
	isOverloaded bool
}

type radioFault func(s *simulation, closeTime time.Duration)

// newMeshPlan returns one substation's 2,000 meters on a mesh with multicast, for a
// calm interval and then one with faults.
func newMeshPlan(kilobitsPerSecond int, modifiers ...func(*Plan)) Plan {
	p := NewFaultFreePlan(0)
	p.Timing, p.MeterCounts, p.MeshCount = deployment.DefaultTiming(), []int{500, 500, 500, 500}, 1
	p.Timing.Interval, p.Burst, p.MaxMeterClockSkew = 300*time.Second, 2*time.Second, 2*time.Second
	p.Radio = newUniformLink(300*time.Millisecond, 600*time.Millisecond, 5)
	p.Mesh = MeshLink{BitsPerSecond: 1000 * kilobitsPerSecond, FrameOverheadBytes: 160, MulticastCost: 10}
	for _, modify := range modifiers {
		modify(&p)
	}
	return p
}

// newUniformLink returns a link whose messages take delay, plus up to jitter.
func newUniformLink(delay, jitter time.Duration, lossPercent int) Link {
	return Link{BaseDelay: delay - jitter/3, MaxDelay: jitter * 4 / 3, LossPercent: lossPercent}
}

func useLongBurst(p *Plan)      { p.Burst = 30 * time.Second }
func useUnicast(p *Plan)        { p.Mesh.MulticastCost = 0 }
func useUnevenSizes(p *Plan)    { p.MeterCounts = []int{1000, 500, 250, 150, 50, 50} }
func useHighLoss(p *Plan)       { p.Radio.LossPercent = 10 }
func useSixCenterNodes(p *Plan) { p.CenterCount = 6 }

func useCellular(p *Plan) {
	p.MeterCounts, p.MeshCount, p.FogCount = slices.Repeat([]int{500}, 16), 4, 4
	p.Timing.Interval, p.Burst, p.MaxMeterClockSkew, p.DropoutPermille = 130*time.Second, 30*time.Second, 0, 5
	p.Radio = newUniformLink(60*time.Millisecond, 200*time.Millisecond, 2)
	p.Mesh, p.Backhaul.BaseDelay = MeshLink{NATTimeout: 30 * time.Second}, 600*time.Millisecond
}

func useOneSubstation(p *Plan) { p.MeterCounts, p.MeshCount, p.FogCount = p.MeterCounts[:4], 1, 3 }

func useRealIntervals(count int) func(*Plan) {
	return func(p *Plan) { p.Timing, p.IntervalCount = deployment.DefaultTiming(), count }
}

const (
	rotationLeadIntervals = 8
	outageIntervalCount   = 16
	allEndpoints          = fogEndpoints | centerEndpoints | meterEndpoints
)

var (
	leaderFaults = []func(*process){
		killProcess, pauseProcess, disconnectProcess(allEndpoints), disconnectProcess(fogEndpoints),
		disconnectProcess(centerEndpoints), disconnectProcess(meterEndpoints),
	}
	stormWithAnyFailure = newStorm(leaderFaults...)
)

var radioCases = []radioCase{
	{name: "calm", plan: newMeshPlan(60)},
	{name: "storm", plan: newMeshPlan(60), faults: stormWithAnyFailure},
	{name: "storm-kill", plan: newMeshPlan(60), faults: newStorm(killProcess)},
	{name: "storm-pause", plan: newMeshPlan(60), faults: newStorm(pauseProcess)},
	{name: "storm-partition", plan: newMeshPlan(60), faults: newStorm(disconnectProcess(allEndpoints))},
	{name: "storm-partition-fog", plan: newMeshPlan(60), faults: newStorm(disconnectProcess(fogEndpoints))},
	{name: "storm-partition-center", plan: newMeshPlan(60), faults: newStorm(disconnectProcess(centerEndpoints))},
	{name: "storm-partition-meters", plan: newMeshPlan(60), faults: newStorm(disconnectProcess(meterEndpoints))},
	{name: "burst", plan: newMeshPlan(75, useLongBurst), faults: stormWithAnyFailure},
	{name: "unicast", plan: newMeshPlan(100, useUnicast), faults: stormWithAnyFailure},
	{name: "halved", plan: newMeshPlan(150), faults: append(newStorm(leaderFaults...), halveRate)},
	{name: "uneven", plan: newMeshPlan(75, useUnevenSizes), faults: stormWithAnyFailure},
	{name: "loss", plan: newMeshPlan(75, useHighLoss), faults: stormWithAnyFailure},
	{name: "uneven-loss", plan: newMeshPlan(90, useUnevenSizes, useHighLoss), faults: stormWithAnyFailure},
	{name: "cellular", plan: newMeshPlan(0, useCellular), faults: cellularFaults, maxAddedLatency: 10 * time.Second},
	{
		name: "cellular-substation", plan: newMeshPlan(0, useCellular, useOneSubstation), faults: cellularFaults,
		maxAddedLatency: 10 * time.Second,
	},
	{name: "cellular-storm", plan: newMeshPlan(0, useCellular, useOneSubstation), faults: stormWithAnyFailure},
	// 30 kbit/s is half of the rate for which the mesh is dimensioned. At 17, sending
	// each report and share once takes two deadlines.
	{name: "overload-30", plan: newMeshPlan(30), lateIntervalCount: 2, isOverloaded: true},
	{name: "overload-17", plan: newMeshPlan(17, useRealIntervals(2)), lateIntervalCount: 2, isOverloaded: true},
	{
		name: "rotation", plan: newMeshPlan(60, useRealIntervals(rotationLeadIntervals+2)),
		faults: []radioFault{rotateAllEpochs},
	},
	{name: "drain", plan: newMeshPlan(60, useRealIntervals(14)), faults: []radioFault{schedulePrimaryReplacement}},
	{name: "reboot", plan: newMeshPlan(60), faults: []radioFault{rebootAllMeters}},
	{
		name: "outage", plan: newMeshPlan(60, useRealIntervals(outageIntervalCount+3)),
		faults: []radioFault{startLongOutage}, lateIntervalCount: outageIntervalCount, liveBy: permanent,
	},
	{name: "power-cut", plan: newMeshPlan(60), faults: []radioFault{cutFogPower}},
	{name: "center-power-cut", plan: newMeshPlan(60, useSixCenterNodes), faults: []radioFault{cutCenterPower}},
	{name: "return", plan: newMeshPlan(0, useUnicast), faults: newLateReturn(2000), liveBy: latestReturn},
	{name: "return-mesh", plan: newMeshPlan(60), faults: newLateReturn(150), liveBy: latestReturn},
	{name: keySetupCaseName, plan: newMeshPlan(60, useRealIntervals(40), func(p *Plan) { p.SetupIntervalCount = 30 })},
}

func killProcess(p *process)  { p.crashFor(permanent) }
func pauseProcess(p *process) { p.resumeAt = permanent }

func disconnectProcess(others endpointSet) func(*process) {
	return func(p *process) { p.disconnectFrom(others, permanent) }
}

// newStorm darkens 8% of the meters, and applies one of choices to the leader in the first 85 s.
func newStorm(choices ...func(*process)) []radioFault {
	return []radioFault{disconnectStormMeters, func(s *simulation, closeTime time.Duration) {
		afterClose, index := drawDuration(s.random, 85*time.Second), s.random.IntN(len(choices))
		s.counts["leader_fault"], s.counts["fault_ms"] = index, int(afterClose.Milliseconds())
		s.scheduleAt(closeTime+afterClose, func() {
			s.tracef("fault: the leader %s fails", s.findFogLeader().name)
			choices[index](s.findFogLeader())
		})
	}}
}

var cellularFaults = []radioFault{disconnectStormMeters, func(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime+40*time.Second, func() { killProcess(s.findFogLeader()) })
}}

func disconnectStormMeters(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime-3*time.Second, func() {
		for _, n := range s.operator.neighborhoods {
			for _, index := range s.random.Perm(len(n.meters))[:len(n.meters)*8/100] {
				s.applyFault(MeterDark, &n.meters[index].process, permanent)
			}
		}
	})
}

// halveRate starts anywhere from the first close to 60 s after the last.
func halveRate(s *simulation, closeTime time.Duration) {
	start := closeTime + time.Minute - drawDuration(s.random, drawElement(s.random, 0, s.Timing.Interval)+time.Minute)
	s.counts["halved_ms"] = int((start - closeTime).Milliseconds())
	s.scheduleAt(start, func() { s.network.halvedUntil = permanent })
}

func rotateAllEpochs(s *simulation, _ time.Duration) {
	request := &rpc.ApplyRequest{}
	for _, n := range s.operator.neighborhoods {
		next := s.startEpoch(n.roster, s.Scheme, roster.Amendment{Interval: firstInterval + rotationLeadIntervals})
		request.Rosters = append(request.Rosters, s.signRoster(next))
	}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
}

func schedulePrimaryReplacement(s *simulation, _ time.Duration) {
	at := s.getCloseTime(firstInterval) + drawDuration(s.random, s.Timing.Interval)
	s.counts["fault_ms"] = int(at.Milliseconds())
	s.scheduleAt(at, s.replacePrimary)
}

// replacePrimary gives the first mesh a primary that its meters do not know yet.
func (s *simulation) replacePrimary() {
	added, definition := s.addFog(requireValue(keys.Generate(s.entropy))), s.operator.meshes[0].definition
	s.fogs[definition.Replicas[0]].wasReplaced, definition.Replicas[0] = true, added.number
	request := &rpc.ApplyRequest{FogNodes: []*rpc.FogNode{added.getDefinition()}, Meshes: []*rpc.Mesh{definition}}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		added.startIfDue()
	})
}

// drawFaultTime returns a time from 60 s before closeTime to 60 s after it.
func (s *simulation) drawFaultTime(closeTime time.Duration) time.Duration {
	afterClose := drawSignedDuration(s.random, time.Minute)
	s.counts["fault_ms"] = int(afterClose.Milliseconds())
	return closeTime + afterClose
}

// rebootAllMeters avoids the period in which the meters take their readings.
func rebootAllMeters(s *simulation, closeTime time.Duration) {
	const duration = 5 * time.Second
	start := s.drawFaultTime(closeTime)
	for start+duration >= closeTime-s.MaxMeterClockSkew && start <= closeTime+s.MaxMeterClockSkew+s.Burst {
		start = s.drawFaultTime(closeTime)
	}
	s.scheduleAt(start, func() {
		for _, m := range s.meters {
			s.applyFault(MeterReboot, &m.process, duration)
		}
	})
}

// startLongOutage cuts every fog node off from the meters, or stops every fog node. The
// outage ends at any time in an interval.
func startLongOutage(s *simulation, _ time.Duration) {
	end := s.getCloseTime(firstInterval+outageIntervalCount-1) + drawDuration(s.random, s.Timing.Interval)
	isCrash := drawChance(s.random, 50)
	s.counts["outage_end_ms"] = int(end.Milliseconds())
	s.scheduleAt(s.getCloseTime(firstInterval)-3*time.Second, func() {
		for _, f := range s.fogs {
			if isCrash {
				f.crashFor(end - s.now)
			} else {
				f.disconnectFrom(meterEndpoints, end)
			}
		}
	})
}

func cutFogPower(s *simulation, closeTime time.Duration) { s.schedulePowerCut(FogCrash, closeTime) }
func cutCenterPower(s *simulation, closeTime time.Duration) {
	s.schedulePowerCut(CenterCrash, closeTime)
}

// schedulePowerCut stops a whole tier for 5 s, and one of its nodes permanently.
func (s *simulation) schedulePowerCut(crash Fault, closeTime time.Duration) {
	s.scheduleAt(s.drawFaultTime(closeTime), func() {
		nodes := s.listCandidates(crash)
		for _, node := range nodes {
			s.applyFault(crash, node, 5*time.Second)
		}
		s.applyFault(crash, drawElement(s.random, nodes...), permanent)
	})
}

const latestReturn = 90 * time.Second

// newLateReturn kills the primary, and darkens the first meterCount meters. Those of
// neighborhood 0 return at latestReturn, and the others up to 40 s earlier.
func newLateReturn(meterCount int) []radioFault {
	return []radioFault{func(s *simulation, closeTime time.Duration) {
		s.scheduleAt(s.getCloseTime(firstInterval)-time.Second, func() { killProcess(&s.fogs[0].process) })
		s.scheduleAt(closeTime-3*time.Second, func() {
			end := closeTime + latestReturn
			for meters := range slices.Chunk(s.meters[:meterCount], s.MeterCounts[0]) {
				for _, m := range meters {
					s.applyFault(MeterDark, &m.process, end-s.now)
				}
				end = closeTime + latestReturn - drawDuration(s.random, 40*time.Second)
			}
		})
	}}
}
