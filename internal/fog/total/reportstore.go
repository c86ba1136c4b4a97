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

// reportStore holds the payloads of a total's reports, including those that the total leaves out.
type reportStore struct {
	*Config
	// volatile holds the reports if the node's store has no room for them. They get no receipt.
	volatile *store.Group
	// directSlots holds the slots whose report has reached this leader without another replica.
	directSlots slotset.Set
	// examinedCount is the number of stored reports and offsets that the total's reportSet reflects.
	examinedCount int
}

func (s *reportStore) storeReport(arrival Arrival) (isNew bool) {
	record := store.Record{TableKey: s.Epoch.GetReportKey(s.Interval), Slot: arrival.Slot, Value: arrival.Payload}
	if s.volatile != nil {
		isNew, _ = s.volatile.Put(record) // its length has been checked
	} else {
		isNew = s.Neighborhood.StoreRecord(record)
	}
	if !isNew {
		return false
	}
	if s.examinedCount++; arrival.Gateway == s.Neighborhood.Host.Node {
		s.directSlots.Add(arrival.Slot)
	} else {
		s.Neighborhood.RecordSupplier(record, arrival.Gateway)
	}
	return true
}

// MakeVolatile keeps the reports of the total outside the store, which has no room for them. It has none yet.
func (s *reportStore) MakeVolatile() { s.volatile = store.NewState().Group(0) }

// IsVolatile reports whether the reports are neither written nor replicated, and so must get no receipt.
func (s *reportStore) IsVolatile() bool { return s.volatile != nil }

// storeVolatileReports moves the reports of the total to the store once a merge has created their table there.
func (s *reportStore) storeVolatileReports() {
	key := s.Epoch.GetReportKey(s.Interval)
	if s.volatile == nil || s.Neighborhood.GetTable(key) == nil {
		return
	}
	reports := s.volatile.Table(key)
	for slot := range reports.Slots().All() {
		s.Neighborhood.StoreRecord(store.Record{TableKey: key, Slot: slot, Value: reports.Get(slot)})
	}
	s.volatile, s.examinedCount = nil, 0
}

func (s *reportStore) getReportTable() *store.Table {
	return cmp.Or(s.volatile, s.Neighborhood.Records).Table(s.Epoch.GetReportKey(s.Interval))
}

// getStoredReport returns a report whose Payload and Offsets are nil unless they are stored.
func (s *reportStore) getStoredReport(slot int) diagnosis.Report {
	return diagnosis.Report{
		Slot: slot, Interval: s.Interval, Payload: s.getReportTable().Get(slot),
		Offsets: s.Neighborhood.GetMeter(s.Epoch, slot).GetOffsets(),
	}
}

// IterateStoredReports yields the usable reports of the total, whether or not it includes them.
func (s *reportStore) IterateStoredReports(yield func(diagnosis.Report) bool) {
	IterateReports(s.Neighborhood, s.Epoch, s.Interval, s.getReportTable())(yield)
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
