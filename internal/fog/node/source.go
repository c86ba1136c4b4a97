package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/ack"
	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// source connects the collection of one epoch to the components that send its datagrams. It implements
// collection.Source.
type source struct {
	*served.Epoch
	router *address.Router
	acks   *ack.Sender
	syncs  *metersync.Queue
}

func (l *leader) newSource(s *served.Epoch) collection.Source {
	return source{s, l.router, l.acks, l.syncs}
}

// MayBePaused implements collection.Source.
func (s source) MayBePaused(slot int, interval uint32) bool {
	return metersync.MayBePaused(s.GetMember(slot).Meter, interval)
}

// GetForwardingDelay implements collection.Source.
func (s source) GetForwardingDelay(state *collection.Meter) time.Duration {
	return s.Mesh.EstimateRoundTrip(s.router.SelectPath(s.GetMember(int(state.Slot))).Gateway)
}

// SendRequest implements collection.Source.
func (s source) SendRequest(state *collection.Meter, request wire.ReportRequest) {
	var buffer [wire.ReportRequestSize]byte
	m := s.GetMember(int(state.Slot))
	request.Generation = s.Neighborhood.GetGeneration(request.Interval)
	s.router.Send(m, wire.TypeReportRequest, request.Append(buffer[:0]))
	s.Mesh.Counters.ReportRequests++
	s.syncs.NotifySilentMeter(m)
}

// SendAck implements collection.Source.
func (s source) SendAck(state *collection.Meter) { s.acks.SendNext(s.GetMember(int(state.Slot))) }

// TakeAck implements collection.Source.
func (s source) TakeAck(state *collection.Meter) (_ collection.ForwardedAck, isOwed bool) {
	return s.acks.TakeNext(s.GetMember(int(state.Slot)))
}

// MakeAddressRequest implements collection.Source.
func (s source) MakeAddressRequest(state *collection.Meter, interval uint32) []byte {
	return s.acks.MakeAddressRequest(s.GetMember(int(state.Slot)), interval)
}

// SendFetch implements collection.Source.
func (s source) SendFetch(state *collection.Meter, fetch wire.Fetch) {
	fetch.Generation = s.Neighborhood.GetGeneration(fetch.Interval)
	s.router.Send(s.GetMember(int(state.Slot)), wire.TypeFetch, fetch.Append(nil))
	s.Mesh.Counters.ReportRequests++
}

// IsDecided implements collection.Source.
func (s source) IsDecided(interval uint32) bool { return s.Neighborhood.State.IsDecided(interval) }

// SendStatus implements collection.Source.
func (s source) SendStatus(state *collection.Meter, interval uint32) {
	s.acks.SendStatus(s.GetMember(int(state.Slot)), interval)
}
