package meter

// The center's clock may have been wrong too when it contradicted a reading. A dropped reading is therefore restored
// once the step is undone and the fog's time agrees. See journal/bug-unfetched-readings-after-faults.md.
//
// Invariant: an interval of clockState.dropped is in the history, and has never been encrypted. The commit that
// restores or erases it removes it from the kindClock record.

import (
	"encoding/binary"
	"slices"
	"time"
)

// droppedEntrySize is that of an interval and its clockLabel.stepSum.
const droppedEntrySize = 12

// mayRestoreReading reports whether the wall clock agrees with a dropped reading again.
func (m *Meter) mayRestoreReading() bool {
	return slices.ContainsFunc(m.clock.dropped, func(report pendingReport) bool { return !m.isMislabelled(&report, 0) })
}

// isRecheckDue reports whether a dropped reading needs the fog's time.
func (m *Meter) isRecheckDue(now Time) bool {
	return m.mayRestoreReading() && m.expireOrArmTimer(now, m.clock.recheckAt)
}

// restoreDroppedReadings follows a fog's time that is the wall clock plus skew.
func (m *Meter) restoreDroppedReadings(now Time, skew time.Duration) (err error) {
	c := &m.clock
	for index := len(c.dropped) - 1; index >= 0 && err == nil; index-- {
		switch report := c.dropped[index]; {
		case m.isMislabelled(&report, 0):
		case m.isMislabelled(&report, skew):
			c.recheckAt = now.Monotonic + m.deployment.Timing.Interval
		default:
			c.dropped = slices.Delete(c.dropped, index, index+1)
			reading := Reading{Interval: report.interval, HasOwnTimestamp: true}
			reading.Wh, _ = m.findReading(report.interval)
			err = m.addPendingReport(now, reading, m.makeClockRecord())
		}
	}
	return err
}

// appendDroppedReadings omits those that the wall clock contradicts, because downtime could pass for the undoing step.
func (m *Meter) appendDroppedReadings(value []byte) []byte {
	for _, report := range m.clock.dropped {
		if !m.isMislabelled(&report, 0) {
			value = binary.BigEndian.AppendUint32(value, report.interval)
			value = binary.BigEndian.AppendUint64(value, uint64(report.label.stepSum))
		}
	}
	return value
}

// loadDroppedReadings skips a reading that is still pending after a crash. That has a label, so observeClock
// replaces the record before any encryption.
func (m *Meter) loadDroppedReadings(value []byte) {
	for entry := range slices.Chunk(value, droppedEntrySize) {
		report := pendingReport{
			interval: binary.BigEndian.Uint32(entry),
			label:    &clockLabel{stepSum: time.Duration(binary.BigEndian.Uint64(entry[4:]))},
		}
		_, isRecorded := m.findReading(report.interval)
		if _, isPending := m.findPendingReport(report.interval); isRecorded && !isPending {
			m.clock.dropped = append(m.clock.dropped, report)
		}
	}
}
