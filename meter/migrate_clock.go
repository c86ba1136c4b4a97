package meter

// Firmware without the label gate kept a sum of the wall clock's steps in kindClockSteps, and appended its value to
// the kindReport record of each waiting reading. A meter that was rolled back writes those again, so this migration
// depends on the records, and not on the state's version.

import (
	"encoding/binary"
	"time"
)

// migrateClockSteps follows the gate's loadRecords. A waiting reading counts as verified, unless the clock has stepped
// back by over the tolerance since. Such a reading has no stamp, so it stays held until it is erased.
func (m *Meter) migrateClockSteps() error {
	var changes []Entry
	var stepSum time.Duration
	if value := m.storage.Get(kindClockSteps.makeKey(0)); len(value) >= 8 {
		stepSum = time.Duration(binary.BigEndian.Uint64(value))
	}
	for _, id := range listIDs(m.storage, kindClockSteps) {
		changes = append(changes, Entry{Key: kindClockSteps.makeKey(id)})
	}
	for _, id := range listIDs(m.storage, kindReport) {
		record := Entry{Key: kindReport.makeKey(id)}
		value := m.storage.Get(record.Key)
		if len(value) < reportPrefixSize+8 || binary.BigEndian.Uint64(value) != 0 {
			continue
		}
		step := stepSum - time.Duration(binary.BigEndian.Uint64(value[reportPrefixSize:]))
		if step >= -m.gate.getTolerance() {
			record.Value = value[:reportPrefixSize]
		} else if m.gate.findReading(uint32(id)) == nil {
			changes = append(changes, m.gate.holdReading(heldReading{
				interval: uint32(id), state: labelContradicted, uptime: uint32(m.countUptimeIntervals()),
			})...)
		}
		changes = append(changes, record)
	}
	for _, id := range listIDs(m.storage, kindStamp) {
		if m.storage.Get(kindReport.makeKey(id)) == nil { // That firmware has settled the report.
			changes = append(changes, Entry{Key: kindStamp.makeKey(id)})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return m.commitChanges(changes...)
}
