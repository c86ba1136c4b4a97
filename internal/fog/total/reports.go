package total

import (
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Arrival is an authentic report that a meter or a head has just delivered.
type Arrival struct {
	Slot    int
	Payload []byte
	// Gateway is the replica that has checked its tag.
	Gateway uint32
	// IsFirstAttempt means that the meter sent it unasked, as soon as it should.
	IsFirstAttempt bool
}

// AddReport combines and stores a report of an enrolled meter whose offsets are stored, and which GetReported lacks.
// isNew is false if it repeats the stored report of an excluded meter. An error means that it is malformed.
func (t *Total) AddReport(arrival Arrival) (isNew bool, err error) {
	report := t.getStoredReport(arrival.Slot)
	if len(report.Payload) == 0 { // A meter must not have one report tested and another aggregated.
		report.Payload = arrival.Payload
	}
	isIncluded, err := t.aggregateReport(report)
	if err != nil {
		return false, err
	}
	if isNew = t.storeReport(arrival); !isIncluded {
		return isNew, nil
	}
	wasBelowFloor := !t.MeetsFloor()
	if t.includeReport(arrival.Slot); t.Link.HandleReport(arrival.Slot, arrival.IsFirstAttempt, wasBelowFloor) {
		t.recordDelayedReport()
	}
	return true, nil
}

// LoadStoredReports adds the reports that were stored before t was opened, or that another replica has supplied.
func (t *Total) LoadStoredReports() {
	t.storeVolatileReports()
	count := t.getReportTable().Count() + t.Neighborhood.GetTable(t.Epoch.GetTableKey(store.KindOffsets)).Count()
	if t.examinedCount == count {
		return
	}
	t.examinedCount = count
	for report := range t.IterateStoredReports {
		if t.reported.Contains(report.Slot) {
			continue
		}
		if isIncluded, _ := t.aggregateReport(report); isIncluded {
			t.includeReport(report.Slot)
		}
	}
}

// ApplyQuarantine leaves out the reports of excluded. The next LoadStoredReports adds those of released meters.
func (t *Total) ApplyQuarantine(excluded slotset.Set) {
	if !t.IsFrozen() { // The meters of a frozen set are owed its outcome.
		t.RemoveReports(excluded)
	}
	t.examinedCount = 0
	t.markDue()
}

// HandleOffsets follows the upload of the share offsets of slot, without which its stored report was of no use.
func (t *Total) HandleOffsets(slot int) {
	if t.getReportTable().Get(slot) != nil {
		t.markDue()
	}
}
