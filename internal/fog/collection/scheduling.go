package collection

// The calls between a Meter and its collector's scheduler.Link.

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// scheduledMeter implements scheduler.Meter, whose methods would otherwise be part of the interface of Meter.
type scheduledMeter struct{ *Meter }

// SendRequest implements scheduler.Meter.
func (s scheduledMeter) SendRequest() {
	m := s.Epoch.mesh
	if s.awaitsSyncReply() {
		s.schedule(m.now + liveness.ResumedBackoffTicks*m.Timing.Tick())
	} else if !s.collector.isOffsetsRequestQueued(s.Meter) {
		s.requestReports()
	}
}

// SendAck implements scheduler.Meter.
func (s scheduledMeter) SendAck() (isPaced bool) {
	if s.forwardAck() { // A new leader has learned the route since QueueAck.
		return false
	}
	s.Epoch.source.SendAck(s.Meter)
	return true
}

// SendEcho implements scheduler.Meter.
func (s scheduledMeter) SendEcho() { s.sendEcho(scheduler.KindEcho) }

// HandleTimeout implements scheduler.Meter.
func (s scheduledMeter) HandleTimeout(request scheduler.Request) { s.handleTimeout(request) }

func (meter *Meter) isQueued() bool { return meter.entry.GetState() == scheduler.Queued }

func (meter *Meter) isQueuedAs(class scheduler.Class) bool {
	return meter.isQueued() && meter.entry.IsQueuedAs(meter.collector.Link, class)
}

func (meter *Meter) startRequest(r scheduler.Request, cost float64) (sequence uint32) {
	return meter.startRequestOf(&meter.entry, r, cost)
}

// startRequestOf is startRequest for the entry of the meter, or of its part as a head.
func (meter *Meter) startRequestOf(entry *scheduler.Entry, r scheduler.Request, cost float64) (sequence uint32) {
	r.GatewayIndex = uint8(meter.GetNextGatewayIndex())
	return meter.collector.StartRequest(entry, r, cost, meter.Epoch.source.GetForwardingDelay(meter))
}

func (meter *Meter) sendEcho(kind scheduler.Kind) {
	meter.Epoch.source.SendRequest(meter, wire.ReportRequest{
		Sequence: meter.startRequest(scheduler.Request{Kind: kind}, 0), Interval: meter.Epoch.mesh.closedInterval,
	})
}

// StartExchange records a share or diagnosis request to a reachable meter, and returns its sequence number.
func (meter *Meter) StartExchange(requestSize, answerSize int) (sequence uint32) {
	cost := math.Round(scheduler.GetDatagramCost(requestSize) + scheduler.GetDatagramCost(answerSize))
	request := scheduler.Request{Kind: scheduler.KindExchange}
	meter.exchangeSequence = meter.startRequest(request, meter.collector.DiscountUrgent(cost))
	meter.collector.Pace(cost, meter.Epoch.mesh.policy.GetExchangeRateLimit(meter.collector.getLoad()))
	if e, period := meter.Epoch, meter.Epoch.mesh.policy.GetEpochExchangePeriod(meter.collector.getLoad()); period > 0 {
		e.exchangeDueAt = max(e.exchangeDueAt, e.mesh.now-period) + period // A late timer does not lower the rate.
	}
	return meter.exchangeSequence
}

// GetExchangeTime returns the time from which a holder of e may get the next share request.
func (e *Epoch) GetExchangeTime() time.Duration { return e.exchangeDueAt }

// CancelExchange follows a sync request. A holder that lacks a roster answers only after that sync, whose replies
// would otherwise wait for the timeout of the exchange.
func (meter *Meter) CancelExchange() {
	meter.collector.CancelExchange(&meter.entry, meter.exchangeSequence)
}

// GetExpiry returns the time at which a request sent now counts as lost.
func (meter *Meter) GetExpiry() time.Duration {
	if meter.collector == nil {
		return meter.Epoch.mesh.now + meter.Epoch.mesh.GetTimeout()
	}
	return meter.Epoch.mesh.now + meter.collector.GetTimeout() + meter.Epoch.source.GetForwardingDelay(meter)
}

// QueueAck makes the Source's SendAck be called for a reachable meter when its link has room.
func (meter *Meter) QueueAck() {
	if meter.IsReachable() && !meter.forwardAck() {
		meter.collector.QueueAck(&meter.entry)
	}
}

// AddOneWay charges the window for a datagram of size bytes that was just sent to the meter.
func (meter *Meter) AddOneWay(size int) {
	if meter.collector != nil {
		meter.collector.AddOneWay(&meter.entry, size)
	}
}

// AddNotice is AddOneWay for a datagram that many meters get unasked. It also keeps to the link's rate.
func (meter *Meter) AddNotice(size int) {
	meter.AddOneWay(size)
	meter.collector.LimitRate(scheduler.GetDatagramCost(size))
}

// Reply calls send, now or when the link has room, for a reply of size bytes to the meter's own datagram.
func (meter *Meter) Reply(size int, send func()) { meter.collector.Reply(&meter.entry, size, send) }

// AwaitSetup follows a sync reply. A meter in its first key setup gets reminders while isIncomplete returns true.
func (meter *Meter) AwaitSetup(isIncomplete func() bool) {
	if isIncomplete() {
		meter.collector.Remind(&meter.entry, func() bool { return meter.IsReachable() && isIncomplete() })
	}
}
