package collection

// Share requests and acks travel in bundles, through the head that has delivered the meter's entry. The head's answer
// confirms each bundle, which paces them. If the head or a relay below it fails, the meter is served directly.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// maxForwardMissCount is the number of timeouts in a row after which a head's meters are served directly.
	maxForwardMissCount = 2
	// maxAddressRequestCount bounds those in one poll, because their announcements are not paced.
	maxAddressRequestCount = 4
	// A share response is overdue that many ticks, plus that many round trips, after its head got the request.
	shareTicks, shareRoundTrips = 2, 10
)

// route is the path of one meter's entries in one interval.
type route struct {
	// head has delivered the meter's last entry. It may be nil, or of an earlier interval.
	head *head
	// isForwardable means that every relay on the path takes a wire.Forward.
	isForwardable bool
	// hasShareRequest means that a forwarded request has been queued. Another follows only direct timeouts.
	hasShareRequest bool
	// isAckQueued means that the meter is in some downlink.ackMeters.
	isAckQueued bool
}

func (r *route) isCurrent() bool { return r.head.isCurrent() }

// downlink holds the datagrams that one head is to pass on.
type downlink struct {
	shares []forwardedShare
	// addressRequests go with the next poll.
	addressRequests []wire.Entry
	// ackMeters are owed an ack. acks holds those that have been made, of which the first sentAckCount are in flight.
	ackMeters    []*Meter
	acks         []ForwardedAck
	sentAckCount int
}

// forwardedShare is a share request without a response.
type forwardedShare struct {
	meter    *Meter
	datagram []byte
	isSent   bool
	// deliveredAt is the time at which the head confirmed it, or never.
	deliveredAt time.Duration
}

// ForwardedAck is an ack that travels through a head.
type ForwardedAck struct {
	Datagram []byte
	// Restore makes the meter be owed that ack again.
	Restore func()
}

// RecordEntry follows an authentic entry of origin in an answer of meter. isNewShare means that it is a share response
// which a recovery lacked.
func (meter *Meter) RecordEntry(origin *Meter, e wire.Entry, isNewShare bool) {
	if isNewShare {
		meter.Epoch.mesh.sharedAt = meter.Epoch.mesh.now
	}
	if h := origin.route.head; h.isCurrent() && wire.GetType(e.Datagram) == wire.TypeShareResponse {
		d := &h.downlink
		d.shares = slices.DeleteFunc(d.shares, func(s forwardedShare) bool { return s.meter == origin })
	}
	if !meter.head.isCurrent() {
		return
	}
	isFirst, interval := !origin.route.isCurrent(), meter.head.interval
	origin.setRoute(meter.head, e)
	// The meter is alive, although the leader could not use its report, as before its offsets.
	t, isReport := origin.Epoch.FindTotal(interval), wire.GetType(e.Datagram) == wire.TypeReport
	if isFirst && isReport && t != nil && t.IsRequesting() && t.IsMissing(int(origin.Slot)) {
		if origin.collector != nil {
			origin.requestAddress()
		}
		origin.liveness.ResetMisses()
		origin.schedule(meter.Epoch.mesh.now)
	}
}

func (meter *Meter) setRoute(h *head, e wire.Entry) {
	r := &meter.route
	isFirst := !r.isCurrent()
	r.hasShareRequest = r.hasShareRequest && r.head == h
	r.head, r.isForwardable = h, !e.HasNoRoute
	if isFirst && meter.collector == nil { // Without an address it gets no request, and so has no timeout.
		meter.requestAddress()
	}
}

// findForwardingHead returns the head that can pass a datagram on to the meter, or nil.
func (meter *Meter) findForwardingHead() *head {
	if h := meter.route.head; h.isCurrent() && meter.route.isForwardable && h.canForward() {
		return h
	}
	return nil
}

func (h *head) canForward() bool {
	return h.isCurrent() && h.TakesFetches && h.state <= headActive && h.missCount < maxForwardMissCount &&
		h.IsProductive()
}

// abandonDownlink leaves the head's datagrams to direct exchanges.
func (h *head) abandonDownlink() {
	d := h.downlink
	h.downlink = downlink{}
	for _, meter := range d.ackMeters {
		meter.route.isAckQueued = false
		meter.QueueAck()
	}
	for _, ack := range d.acks {
		ack.Restore()
	}
}

func (h *head) handleDownlinkTimeout(r scheduler.Request) {
	d := &h.downlink
	switch {
	case !h.canForward():
		h.abandonDownlink()
	case r.Kind == scheduler.KindReports:
		for index := range d.shares {
			d.shares[index].isSent = d.shares[index].deliveredAt != never
		}
	default:
		d.sentAckCount = 0
		h.meter.collector.QueueForwardedAcks(&h.entry)
	}
}

// ForwardShareRequest reports whether the holder's share for interval may still come through a head. The first call
// queues the result of buildDatagram, if the holder has a route.
func (meter *Meter) ForwardShareRequest(interval uint32, buildDatagram func() []byte) bool {
	if m := meter.Epoch.mesh; !meter.route.isCurrent() && interval == m.closedInterval && m.awaitsNames() {
		return true
	}
	h := meter.findForwardingHead()
	// With one holder for each of many heads, a bundle saves nothing.
	if h == nil || !h.expectsPolls || interval != h.interval || h.getMesh().IsOverdue(interval) {
		return false
	} else if meter.route.hasShareRequest {
		return slices.ContainsFunc(h.downlink.shares, func(s forwardedShare) bool { return s.meter == meter })
	}
	meter.route.hasShareRequest = true
	datagram := buildDatagram()
	if datagram == nil || len(datagram) > wire.MaxEntrySize {
		return false
	}
	h.downlink.shares = append(h.downlink.shares, forwardedShare{meter: meter, datagram: datagram, deliveredAt: never})
	h.expedite()
	return true
}

// awaitsNames reports whether a new leader is still learning its routes. That takes a few seconds, and direct share
// requests, which would precede it, up to a minute.
func (m *Mesh) awaitsNames() bool {
	return slices.ContainsFunc(m.tree.heads, func(h *head) bool {
		isRequested := h.entry.GetState() != scheduler.Idle
		return h.expectsPolls && h.NeedsNames() && isRequested && h.isPreferred() && h.isActive()
	})
}

// requestAddress follows a timeout. A meter with a route has been alive, so the leader may have an old address for it,
// or none, and asks for an announcement through its head. Its acks no longer show that, because they need no address.
func (meter *Meter) requestAddress() {
	h := meter.findForwardingHead()
	if h == nil || meter.collector != nil && meter.GetTimeoutCount() < defaultGatewayAttempts {
		return
	}
	d, datagram := &h.downlink, meter.Epoch.source.MakeAddressRequest(meter, h.interval)
	switch {
	case datagram == nil || len(d.addressRequests) >= wire.MaxEntryCount:
	case h.isNeeded():
		d.addressRequests = append(d.addressRequests, wire.Entry{Datagram: datagram})
		h.expedite()
	default:
		d.acks = append(d.acks, ForwardedAck{Datagram: datagram, Restore: func() {}})
		h.meter.collector.QueueForwardedAcks(&h.entry)
	}
}

func (d *downlink) awaitsShares() bool { return len(d.shares) > 0 }

func (d *downlink) hasShareRequests() bool {
	return slices.ContainsFunc(d.shares, func(s forwardedShare) bool { return !s.isSent })
}

// takeRequests returns the next bundle of unsent share requests or, without those, of address requests.
func (d *downlink) takeRequests() (entries []wire.Entry) {
	if !d.hasShareRequests() {
		count := min(len(d.addressRequests), maxAddressRequestCount)
		entries, d.addressRequests = d.addressRequests[:count], d.addressRequests[count:]
		return entries
	}
	var unsent []*forwardedShare
	for index := range d.shares {
		if s := &d.shares[index]; !s.isSent {
			unsent, entries = append(unsent, s), append(entries, wire.Entry{Datagram: s.datagram})
		}
	}
	entries = entries[:wire.CountPackable(entries)]
	for index := range entries {
		unsent[index].isSent = true
	}
	return entries
}

// confirmShareRequests follows the answer to a poll. isLatest means that no later poll has been sent.
func (d *downlink) confirmShareRequests(isLatest bool, now time.Duration) {
	for index := range d.shares {
		if s := &d.shares[index]; isLatest && s.isSent && s.deliveredAt == never {
			s.deliveredAt = now
		}
	}
}

// pruneShares deletes the requests whose total has enough shares, and those whose response is overdue. The latter
// needs a drained head, so that a backlog of entries causes no direct requests.
func (d *downlink) pruneShares(h *head) {
	timeout := shareTicks*h.getMesh().Timing.Tick() + shareRoundTrips*h.meter.collector.GetRoundTrip()
	hasOverdue := false
	d.shares = slices.DeleteFunc(d.shares, func(s forwardedShare) bool {
		if t := s.meter.Epoch.FindTotal(h.interval); t == nil || !t.IsRecovering() {
			return true
		}
		isOverdue := s.deliveredAt != never && h.drainedAt >= s.deliveredAt+timeout
		hasOverdue = hasOverdue || isOverdue
		return isOverdue
	})
	if hasOverdue {
		h.getMesh().refreshRoutes(h)
	}
}

// forwardAck reports whether the meter's next ack will travel through a head.
func (meter *Meter) forwardAck() bool {
	h := meter.findForwardingHead()
	if h != nil && !meter.route.isAckQueued {
		meter.route.isAckQueued, h.downlink.ackMeters = true, append(h.downlink.ackMeters, meter)
		h.meter.collector.QueueForwardedAcks(&h.entry)
	}
	return h != nil
}

// SendAck implements scheduler.Meter. It sends one bundle, in a wire.Fetch that asks for nothing.
func (h *head) SendAck() (isPaced bool) {
	d := &h.downlink
	for len(d.ackMeters) > 0 && h.canForward() { // A meter with further acks is appended again.
		meter := d.ackMeters[0]
		d.ackMeters, meter.route.isAckQueued = d.ackMeters[1:], false
		if ack, isOwed := meter.Epoch.source.TakeAck(meter); isOwed {
			d.acks = append(d.acks, ack)
		}
	}
	if !h.canForward() {
		h.abandonDownlink()
	}
	if len(d.acks) == 0 || d.sentAckCount > 0 {
		return false
	}
	fetch := wire.Fetch{ReportRequest: wire.ReportRequest{Interval: h.interval}}
	for _, ack := range d.acks {
		fetch.Entries = append(fetch.Entries, wire.Entry{Datagram: ack.Datagram})
	}
	d.sentAckCount = wire.CountPackable(fetch.Entries)
	fetch.Entries = fetch.Entries[:d.sentAckCount]
	fetch.Sequence = h.meter.startRequestOf(&h.entry, scheduler.Request{Kind: scheduler.KindExchange},
		scheduler.WholeWindow)
	h.meter.Epoch.source.SendFetch(h.meter, fetch)
	return false
}

// finishAckDelivery follows the head's answer to a bundle of acks. After a timeout sentAckCount is 0 until the retry.
func (h *head) finishAckDelivery() {
	h.reserveLink(false)
	d := &h.downlink
	if d.acks, d.sentAckCount = d.acks[d.sentAckCount:], 0; len(d.acks)+len(d.ackMeters) > 0 {
		h.meter.collector.QueueForwardedAcks(&h.entry)
	}
}
