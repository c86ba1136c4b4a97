package simtest

// This file has the faults of the radio cases.

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// radioFault schedules a fault. closeTime is that of the plan's last interval.
type radioFault func(s *simulation, closeTime time.Duration)

const (
	rotationLeadIntervals = 8
	outageIntervalCount   = 16
	allEndpoints          = fogEndpoints | centerEndpoints | meterEndpoints
)

// leaderFaults is indexed by the flag -leader-fault.
var leaderFaults = []func(*process){
	killProcess, pauseProcess, disconnectProcess(allEndpoints), disconnectProcess(fogEndpoints),
	disconnectProcess(centerEndpoints), disconnectProcess(meterEndpoints),
}

func killProcess(p *process)  { p.crashFor(permanent) }
func pauseProcess(p *process) { p.resumeAt = permanent }

func disconnectProcess(others endpointSet) func(*process) {
	return func(p *process) { p.disconnectFrom(others, permanent) }
}

// failLeader applies one of leaderFaults to the leader of the first mesh, in the first 85 s.
func failLeader(s *simulation, closeTime time.Duration) {
	afterClose, index := drawDuration(s.random, 85*time.Second), s.random.IntN(len(leaderFaults))
	if *leaderFaultIndex >= len(leaderFaults) {
		return
	} else if *leaderFaultIndex >= 0 {
		index = *leaderFaultIndex
	}
	s.counts["leader_fault"], s.counts["fault_ms"] = index, int(afterClose.Milliseconds())
	s.scheduleAt(closeTime+afterClose, func() {
		s.tracef("fault: the leader %s fails", s.findFogLeader().name)
		leaderFaults[index](s.findFogLeader())
	})
}

// killLeaderInBurst makes the first attempts of the remaining meters go to a dead replica.
func killLeaderInBurst(s *simulation, closeTime time.Duration) {
	afterClose := drawDuration(s.random, s.Burst)
	s.counts["fault_ms"] = int(afterClose.Milliseconds())
	s.scheduleAt(closeTime+afterClose, func() { killProcess(s.findFogLeader()) })
}

// restartHolders makes every holder poll and sync around the close.
func restartHolders(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime-5*time.Second, func() {
		for _, n := range s.operator.neighborhoods {
			for _, slot := range n.roster.Committee {
				s.applyFault(MeterReboot, &n.meters[slot].process, time.Second)
			}
		}
	})
}

// drawMeters returns percent of the meters of each neighborhood.
func (s *simulation) drawMeters(percent int) (meters []*meterNode) {
	for _, n := range s.operator.neighborhoods {
		for _, index := range s.random.Perm(len(n.meters))[:len(n.meters)*percent/100] {
			meters = append(meters, n.meters[index])
		}
	}
	return meters
}

const (
	stormPercent                    = 8
	firstWaveDelay, secondWaveDelay = 8 * time.Second, 24 * time.Second
)

func disconnectStormMeters(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime-3*time.Second, func() {
		for _, m := range s.drawMeters(stormPercent) {
			s.applyFault(MeterDark, &m.process, permanent)
		}
	})
}

// disconnectAreaMeters darkens the storm's share of each neighborhood that is nearest to a random meter. It needs a
// single multi-hop collector.
func disconnectAreaMeters(s *simulation, closeTime time.Duration) {
	s.scheduleAt(closeTime-3*time.Second, func() {
		center := drawElement(s.random, s.meters...)
		getDistance := func(m *meterNode) float64 { return m.collector.GetDistance(m.linkNumber, center.linkNumber) }
		for _, n := range s.operator.neighborhoods {
			sorted := slices.SortedFunc(slices.Values(n.meters), func(a, b *meterNode) int {
				return cmp.Compare(getDistance(a), getDistance(b))
			})
			for _, m := range sorted[:len(sorted)*stormPercent/100] {
				s.applyFault(MeterDark, &m.process, permanent)
			}
		}
	})
}

// disconnectMetersInBurst darkens each storm meter at its own time in the first 40 s.
func disconnectMetersInBurst(s *simulation, closeTime time.Duration) {
	for _, m := range s.drawMeters(stormPercent) {
		s.scheduleAt(closeTime+drawDuration(s.random, 40*time.Second), func() {
			s.applyFault(MeterDark, &m.process, permanent)
		})
	}
}

// disconnectMetersInTwoWaves is the storm of scenarios/scale/target-fleet.yaml.
func disconnectMetersInTwoWaves(s *simulation, closeTime time.Duration) {
	for _, delay := range []time.Duration{firstWaveDelay, secondWaveDelay} {
		s.scheduleAt(closeTime+delay, func() {
			for _, m := range s.drawMeters(stormPercent / 2) {
				s.applyFault(MeterDark, &m.process, permanent)
			}
		})
	}
}

// disconnectPolledHeads darkens every third head that has answered a poll, with the second wave.
func disconnectPolledHeads(s *simulation, closeTime time.Duration) {
	var heads []*meterNode
	s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
		if s.now < closeTime || datagram.IsLinkLocal || slices.Contains(heads, m) {
			return
		}
		if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeAnswer &&
			s.parseAnswer(header, body).Fetched != nil {
			heads = append(heads, m)
		}
	}
	s.scheduleAt(closeTime+secondWaveDelay, func() {
		for chunk := range slices.Chunk(heads, 3) {
			s.applyFault(MeterDark, &chunk[0].process, permanent)
		}
		s.network.interceptDatagram = nil
	})
}

// disconnectMetersAfterReport darkens each storm meter when its report has reached a fog node.
func disconnectMetersAfterReport(s *simulation, closeTime time.Duration) {
	interval, remaining := firstInterval+uint32(closeTime/s.Timing.Interval)-1, s.drawMeters(stormPercent)
	for at := closeTime; at < closeTime+s.Timing.Deadline; at += 100 * time.Millisecond {
		s.scheduleAt(at, func() {
			remaining = slices.DeleteFunc(remaining, func(m *meterNode) bool {
				if r := m.readings[interval]; r == nil || r.arrivedAt == 0 {
					return false
				}
				s.applyFault(MeterDark, &m.process, permanent)
				return true
			})
		})
	}
}

// changeAddress is changePort as meter.Client sees it: only a NAT's change goes unnoticed.
func (m *meterNode) changeAddress() {
	m.changePort()
	m.announceAddress()
}

// changeAddresses gives a fifth of the meters a new port in the minute before the close.
func changeAddresses(s *simulation, closeTime time.Duration) {
	for _, m := range s.drawMeters(20) {
		s.scheduleAt(closeTime-drawDuration(s.random, time.Minute), m.changeAddress)
	}
}

// changeAddressesInOutage gives every meter a new port just before startLongOutage can end.
func changeAddressesInOutage(s *simulation, _ time.Duration) {
	for _, m := range s.meters {
		s.scheduleAt(s.getCloseTime(firstInterval+outageIntervalCount-1)-time.Second, m.changeAddress)
	}
}

func (s *simulation) scheduleRateFactor(at time.Duration, factor float64) {
	s.scheduleAt(at, func() {
		for _, c := range s.network.collectors {
			c.SetRateFactor(factor)
		}
	})
}

// halveRate starts anywhere from the previous close to 60 s after the last.
func halveRate(s *simulation, closeTime time.Duration) {
	start := closeTime + time.Minute - drawDuration(s.random, drawElement(s.random, 0, s.Timing.Interval)+time.Minute)
	s.counts["halved_ms"] = int((start - closeTime).Milliseconds())
	s.scheduleRateFactor(start, 0.5)
}

// congestCell leaves 40% of the rate for the first 40 s.
func congestCell(s *simulation, closeTime time.Duration) {
	s.scheduleRateFactor(closeTime, 0.4)
	s.scheduleRateFactor(closeTime+40*time.Second, 1)
}

// newOverload leaves factor of the rate from just before the last close but one, until a
// minute before the last.
func newOverload(factor float64) []radioFault {
	return []radioFault{func(s *simulation, closeTime time.Duration) {
		s.scheduleRateFactor(closeTime-s.Timing.Interval-3*time.Second, factor)
		s.scheduleRateFactor(closeTime-time.Minute, 1)
	}}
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
