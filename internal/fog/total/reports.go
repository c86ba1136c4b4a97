package total

import (
	"cmp"
	"iter"

	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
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

func (t *Total) storeReport(arrival Arrival) (isNew bool) {
	record := store.Record{TableKey: t.Epoch.GetReportKey(t.Interval), Slot: arrival.Slot, Value: arrival.Payload}
	if t.volatile != nil {
		isNew, _ = t.volatile.Put(record) // its length has been checked
	} else {
		isNew = t.Neighborhood.StoreRecord(record)
	}
	if !isNew {
		return false
	}
	if t.examinedCount++; arrival.Gateway == t.Neighborhood.Host.Node {
		t.directSlots.Add(arrival.Slot)
	} else {
		t.Neighborhood.RecordSupplier(record, arrival.Gateway)
	}
	return true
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
	t.RemoveReports(excluded)
	t.examinedCount = 0
	t.markDue()
}

// HandleOffsets follows the upload of the share offsets of slot, without which its stored report was of no use.
func (t *Total) HandleOffsets(slot int) {
	if t.getReportTable().Get(slot) != nil {
		t.markDue()
	}
}

// MakeVolatile keeps the reports of t outside the store, which has no room for them. t has none yet.
func (t *Total) MakeVolatile() { t.volatile = store.NewState().Group(0) }

// IsVolatile reports whether the reports are neither written nor replicated, and so must get no receipt.
func (t *Total) IsVolatile() bool { return t.volatile != nil }

// storeVolatileReports moves the reports of t to the store once a merge has created their table there.
func (t *Total) storeVolatileReports() {
	key := t.Epoch.GetReportKey(t.Interval)
	if t.volatile == nil || t.Neighborhood.GetTable(key) == nil {
		return
	}
	reports := t.volatile.Table(key)
	for slot := range reports.Slots().All() {
		t.Neighborhood.StoreRecord(store.Record{TableKey: key, Slot: slot, Value: reports.Get(slot)})
	}
	t.volatile, t.examinedCount = nil, 0
}

func (t *Total) getReportTable() *store.Table {
	return cmp.Or(t.volatile, t.Neighborhood.Records).Table(t.Epoch.GetReportKey(t.Interval))
}

// getStoredReport returns a report whose Payload and Offsets are nil unless they are stored.
func (t *Total) getStoredReport(slot int) diagnosis.Report {
	return diagnosis.Report{
		Slot: slot, Interval: t.Interval, Payload: t.getReportTable().Get(slot), Offsets: t.GetMeter(slot).GetOffsets(),
	}
}

// IterateStoredReports yields the usable reports of t, whether or not it includes them.
func (t *Total) IterateStoredReports(yield func(diagnosis.Report) bool) {
	IterateReports(t.Neighborhood, t.Epoch, t.Interval, t.getReportTable())(yield)
}

// IterateReports yields those of reports, which are of interval, whose meter is enrolled and has finished its key
// setup.
func IterateReports(
	n *replica.Neighborhood, e *rostercache.Epoch, interval uint32, reports *store.Table,
) iter.Seq[diagnosis.Report] {
	return func(yield func(diagnosis.Report) bool) {
		offsets := n.GetTable(e.GetTableKey(store.KindOffsets))
		for slot := range reports.Slots().All() {
			report := diagnosis.Report{Slot: slot, Interval: interval, Payload: reports.Get(slot),
				Offsets: offsets.Get(slot)}
			isUsable := e.Roster.IsEnrolled(slot, interval) && e.Roster.CanReport(slot) &&
				len(report.Offsets) == e.Sizes.Offsets
			if isUsable && !yield(report) {
				return
			}
		}
	}
}
