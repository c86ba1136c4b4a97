package settlement

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// AcceptReport combines and stores an authentic report of m. A repeated one changes nothing. isFirstAttempt means that
// m sent it unasked, as soon as it should.
func (s *Settler) AcceptReport(
	m served.Meter, from gateway.Path, report wire.Report, isFirstAttempt bool,
) gateway.Disposition {
	e, t := m.Served, m.FindTotal(report.Interval)
	switch {
	case s.mesh.IsBeforeAcceptWindow(report.Interval) || !m.IsInForce(report.Interval):
		return gateway.OutOfRange
	case m.Neighborhood.State.IsDecided(report.Interval):
		if status, _ := s.acks.FindStatus(m, report.Interval); status != wire.StatusIncluded {
			m.GetState().HandleLateReport(report.Interval)
		}
		return gateway.Late
	case len(m.GetOffsets()) != m.Epoch.Sizes.Offsets || !m.Epoch.Roster.CanReport(m.Slot):
		return gateway.Unavailable
	case t != nil && t.GetReported().Contains(m.Slot):
		return gateway.Replayed
	case !reserveMemory(e, t, report.Interval):
		return gateway.Unavailable
	}
	if t == nil { // The total loads the report when it is opened.
		record := store.Record{TableKey: e.Latest.GetReportKey(report.Interval), Slot: m.Slot, Value: report.Payload}
		isNew := m.Neighborhood.StoreRecord(record)
		if isNew && from.Gateway != s.mesh.Node {
			m.Neighborhood.RecordSupplier(record, from.Gateway)
		}
		return gateway.SelectDisposition(isNew)
	}
	wasSuspended := t.IsSuspended()
	isNew, err := t.AddReport(total.Arrival{
		Slot: m.Slot, Payload: report.Payload, Gateway: from.Gateway, IsFirstAttempt: isFirstAttempt,
	})
	if err != nil {
		return gateway.Malformed
	}
	if wasSuspended && !t.IsSuspended() {
		s.mesh.Totals.Insert(t)
	}
	return gateway.SelectDisposition(isNew)
}

// reserveMemory reports whether there is room for a report of interval, whose total t may be nil. A current
// total always has room: it becomes volatile if the store is full at its first report.
func reserveMemory(e *served.Epoch, t *total.Total, interval uint32) bool {
	if t != nil && t.IsVolatile() || e.CanStore(interval) {
		return true
	}
	if t == nil || e.Mesh.Collection.IsBacklog(interval) {
		return false
	}
	t.MakeVolatile()
	return true
}

// AcceptOffsets stores the share offsets in u. It refuses those of a revoked epoch with the number of u.Epoch.
func (s *Settler) AcceptOffsets(u served.Uplink) gateway.Disposition {
	offsets, err := wire.ParseOffsets(u.Body)
	context := u.Epoch.Roster.ComputeContext(s.mesh.Deployment.ID)
	if err != nil || len(offsets.Payload) != u.Epoch.Sizes.Offsets ||
		offsets.ContextPrefix != [wire.ContextPrefixSize]byte(context[:]) {
		return gateway.Malformed
	}
	key := u.Epoch.GetTableKey(store.KindOffsets)
	isNew := u.Neighborhood.StoreRecord(store.Record{TableKey: key, Slot: u.Slot, Value: offsets.Payload})
	for _, t := range u.Served.Totals {
		t.HandleOffsets(u.Slot)
	}
	if isNew {
		u.GetState().HandleOffsets()
	}
	s.acks.ReplyToOffsets(u)
	return gateway.SelectDisposition(isNew)
}
