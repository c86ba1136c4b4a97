package fleet

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/meter"
)

// openReading is a reading that is not in the record yet.
type openReading struct {
	interval uint32
	// hasArrived is set when the meter has been given the reading.
	hasArrived bool
	wh         int64
	varh       *int64
	// The times are 0 until their event.
	availableMs, firstSentMs, receiptedMs, darkMs int64
}

func (m *simulatedMeter) takeReading(scenarioInterval int, closeTime time.Duration) {
	f := m.shard.fleet
	interval, timing := f.FirstInterval+uint32(scenarioInterval), f.Deployment.Timing
	if interval < m.fromInterval || (m.untilInterval != 0 && interval >= m.untilInterval) {
		return
	}
	localCloseTime := closeTime - f.Scenario.DrawMeterSkew(m.drawIndex)
	if m.outages.PreventsReading(localCloseTime, timing.Interval) {
		return
	}
	wh, ok := f.Scenario.DrawReading(m.drawIndex, scenarioInterval)
	if !ok {
		m.silentUntil = localCloseTime + timing.Interval
		m.applyDarkState()
		m.shard.events.Push(m.silentUntil, m.applyDarkState)
		return
	}
	var varh *int64
	if interval < m.reactiveUntil {
		varh = new(f.Scenario.DrawVarh(m.drawIndex, scenarioInterval))
	}
	m.readings = append(m.readings, openReading{interval: interval, wh: wh, varh: varh})
	arrival := localCloseTime + f.Scenario.DrawArrival(m.drawIndex, scenarioInterval)
	m.shard.events.Push(arrival, func() {
		m.shard.usage.SimulatorLagMaxMs = max(m.shard.usage.SimulatorLagMaxMs, (f.readClock() - arrival).Milliseconds())
		if index := m.findReading(interval); index >= 0 {
			m.readings[index].hasArrived = true
		}
		m.updateReadingTimes()
		m.stepMachine(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.Record(now, meter.Reading{
				Interval: interval, Wh: wh, Varh: varh, Duration: timing.Interval, ClosedAt: localCloseTime,
			}, output)
		})
	})
}

func (m *simulatedMeter) updateReadingTimes() {
	for index := range m.readings {
		if reading := &m.readings[index]; reading.hasArrived && reading.availableMs == 0 && !m.isDark() {
			reading.availableMs = time.Now().UnixMilli()
		} else if reading.availableMs != 0 && reading.darkMs == 0 && m.isDark() {
			reading.darkMs = time.Now().UnixMilli()
		}
	}
}

func (m *simulatedMeter) findReading(interval uint32) int {
	return slices.IndexFunc(m.readings, func(r openReading) bool { return r.interval == interval })
}

// finishReading moves m.readings[index] to the record.
func (m *simulatedMeter) finishReading(index int, isAcked bool) {
	f, reading := m.shard.fleet, m.readings[index]
	m.readings = slices.Delete(m.readings, index, index+1)
	line := record.Reading{
		Neighborhood: m.neighborhood.ID, Meter: m.id, Interval: int(reading.interval - f.FirstInterval), Wh: reading.wh,
		Label: m.label, Varh: reading.varh,
	}
	if reading.availableMs != 0 {
		line.AvailableMs = &reading.availableMs
	}
	if reading.firstSentMs != 0 {
		line.FirstSentMs = &reading.firstSentMs
	}
	if reading.receiptedMs != 0 {
		line.ReceiptedMs = &reading.receiptedMs
	}
	if reading.darkMs != 0 {
		line.DarkMs = &reading.darkMs
	}
	if isAcked {
		line.AckedMs = new(time.Now().UnixMilli())
		f.ackedCount.Add(1)
	}
	m.shard.recordReading(line)
}

// CountUnansweredReadings counts the readings of live meters that have no final ack,
// although isSettled holds for their total. Call it before Close.
func (f *Fleet) CountUnansweredReadings(isSettled func(neighborhoodID string, interval uint32) bool) (total int) {
	f.visitShards(func(s *shard) {
		for _, m := range s.meters {
			for _, reading := range m.readings {
				if reading.hasArrived && m.machine != nil && !m.isDark() &&
					isSettled(m.neighborhood.ID, reading.interval) {
					total++
				}
			}
		}
	})
	return total
}
