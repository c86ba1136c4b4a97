package gate

// Firmware without the label gate kept a sum of the wall clock's steps in KindClockSteps, and appended its value to
// the KindReport record of each waiting reading. A meter that was rolled back writes those again, so this migration
// depends on the records, and not on the state's version.

import (
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/meter/internal/state"
)

// migrateClockSteps follows loadRecords. A waiting reading counts as verified, unless the clock has stepped
// back by over the tolerance since. Such a reading has no stamp, so it stays held until it is erased.
func (g *Gate) migrateClockSteps(store *state.Store, uptime int64) error {
	var changes []state.Entry
	var stepSum time.Duration
	if value := store.Get(state.KindClockSteps, 0); len(value) >= 8 {
		stepSum = time.Duration(binary.BigEndian.Uint64(value))
	}
	for _, id := range store.ListIDs(state.KindClockSteps) {
		changes = append(changes, state.Entry{Key: state.KindClockSteps.MakeKey(id)})
	}
	for _, id := range store.ListIDs(state.KindReport) {
		record := state.Entry{Key: state.KindReport.MakeKey(id)}
		value := store.Get(state.KindReport, id)
		if len(value) < state.ReportPrefixSize+8 || binary.BigEndian.Uint64(value) != 0 {
			continue
		}
		step := stepSum - time.Duration(binary.BigEndian.Uint64(value[state.ReportPrefixSize:]))
		if step >= -g.GetTolerance() {
			record.Value = value[:state.ReportPrefixSize]
		} else if g.FindReading(uint32(id)) == nil {
			changes = append(changes, g.HoldReading(HeldReading{
				Interval: uint32(id), State: LabelContradicted, uptime: uint32(uptime),
			})...)
		}
		changes = append(changes, record)
	}
	for _, id := range store.ListIDs(state.KindStamp) {
		if store.Get(state.KindReport, id) == nil { // That firmware has settled the report.
			changes = append(changes, state.Entry{Key: state.KindStamp.MakeKey(id)})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return store.Commit(changes...)
}
