package fleet

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// activeFault is one fault on one meter.
type activeFault struct {
	*scenario.Fault
	// awaitsDelivery suspends an after_ack fault until a fog node has received a report of the meter.
	awaitsDelivery bool
}

// listTargets returns the meters of n that the fault at faultIndex hits, and
// the committee indexes of the holders among them.
func (f *Fleet) listTargets(n *neighborhood, faultIndex int) (targets []*simulatedMeter, holders []int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	committee, candidates := n.listHolders(), n.current
	if f.Scenario.Faults[faultIndex].Action == scenario.WrongHolders {
		candidates = committee
	}
	for _, index := range f.Scenario.DrawTargets(faultIndex, n.Number, len(candidates)) {
		targets = append(targets, candidates[index])
		if holder := slices.Index(committee, candidates[index]); holder >= 0 {
			holders = append(holders, holder)
		}
	}
	return targets, holders
}

// ListTargetIDs returns the IDs of the meters that a fault hits in a neighborhood.
func (f *Fleet) ListTargetIDs(faultIndex, number int) (ids []string) {
	targets, _ := f.listTargets(f.neighborhoods[uint32(number)], faultIndex)
	for _, m := range targets {
		ids = append(ids, m.id)
	}
	return ids
}

// StartFault applies the meter fault at faultIndex to this host's meters. It
// returns its effects, without their times, and the function that ends it.
func (f *Fleet) StartFault(faultIndex int) (effects []record.MeterFault, heal func()) {
	fault := &f.Scenario.Faults[faultIndex]
	var allTargets []*simulatedMeter
	for _, number := range f.Scenario.ListTargetNeighborhoods(fault) {
		if n := f.neighborhoods[uint32(number)]; n != nil {
			targets, holders := f.listTargets(n, faultIndex)
			allTargets = append(allTargets, targets...)
			effects = append(effects, record.MeterFault{
				Action: fault.Action, Neighborhood: n.ID, MeterCount: len(targets), Holders: holders,
			})
		}
	}
	enqueueForMeters(allTargets, func(m *simulatedMeter) {
		m.faults = append(m.faults, &activeFault{fault, fault.AfterAck})
		m.shard.hasDelayedFaults = m.shard.hasDelayedFaults || fault.AfterAck
		if fault.Action == scenario.MetersLoseSupply {
			m.loseSupply(fault)
		}
		m.applyDarkState()
	})
	return effects, func() {
		enqueueForMeters(allTargets, func(m *simulatedMeter) {
			m.faults = slices.DeleteFunc(m.faults, func(active *activeFault) bool { return active.Fault == fault })
			m.applyDarkState()
			if fault.Action.RebootsMeters() && m.machine != nil {
				m.bootMeter()
			}
			if fault.Action == scenario.MetersLoseSupply {
				m.recordOutage()
			}
		})
	}
}

// SetUnreachableNodes names the fog nodes that receive no datagram from meters at present.
func (f *Fleet) SetUnreachableNodes(nodes map[uint32]bool) { f.unreachableNodes.Store(&nodes) }

func (f *Fleet) isNodeReachable(node uint32) bool { return !(*f.unreachableNodes.Load())[node] }

func (m *simulatedMeter) isDark() bool {
	return m.shard.readClock() < m.silentUntil || slices.ContainsFunc(m.faults, func(fault *activeFault) bool {
		return !fault.awaitsDelivery && fault.Action.DisconnectsMeters()
	})
}

// applyDarkState follows every event that can change the result of isDark.
func (m *simulatedMeter) applyDarkState() {
	m.updateReadingTimes()
	if m.linkNumber >= 0 {
		m.shard.advanceRadio()
		m.collector.SetDark(int(m.linkNumber), m.isDark())
	}
}

// startDelayedFaults is called when a fog node has received the meter's report.
func (m *simulatedMeter) startDelayedFaults() {
	for _, fault := range m.faults {
		if fault.awaitsDelivery {
			fault.awaitsDelivery = false
			m.shard.scheduleNow(m.applyDarkState)
		}
	}
}

// applyTransmitFaults returns the bytes that the meter sends, and how many times.
func (m *simulatedMeter) applyTransmitFaults(datagram []byte) (data []byte, copyCount int) {
	copyCount = 1
	for _, fault := range m.faults {
		copyCount = max(copyCount, fault.Copies)
	}
	for _, action := range []scenario.Action{scenario.CorruptReports, scenario.WrongHolders} {
		if !slices.ContainsFunc(m.faults, func(fault *activeFault) bool { return fault.Action == action }) {
			continue
		}
		var err error
		if datagram, err = m.damageDatagram(datagram, action); err != nil {
			m.shard.fleet.Fail(fmt.Errorf("%s on meter %s: %w", action, m.id, err))
			return nil, 0
		}
	}
	return datagram, copyCount
}

// loseSupply starts an outage that lasts as long as fault.
func (m *simulatedMeter) loseSupply(fault *scenario.Fault) {
	now, end := m.shard.readClock(), events.Never
	if fault.For != nil {
		end = now + *fault.For
	}
	m.outages.Add(now, end)
}

// recordOutage follows the boot at the end of an outage.
func (m *simulatedMeter) recordOutage() {
	m.stepMachine(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
		return machine.RecordOutage(now, m.shard.fleet.Deployment.Timing.IntervalAt(now.Wall), output)
	})
}
