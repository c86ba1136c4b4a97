package scheduler

// The datagrams that a Link charges to its window, and what their answers and timeouts do to it.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Kind is the purpose of a request.
type Kind uint8

// The kinds.
const (
	KindReports Kind = iota
	// KindExchange is a share or diagnosis request.
	KindExchange
	// KindEcho measures the delay behind datagrams that have no answer. A meter can cause such echoes to itself, so
	// their answers are no sample of the meters' clocks, and their timeouts no sign of congestion.
	KindEcho
	// KindLinkCheck is an echo to a meter of the leader's choice, and KindClockSample one to a random meter.
	KindLinkCheck
	KindClockSample
)

// IsEcho reports whether the request asks for nothing but an answer.
func (k Kind) IsEcho() bool { return k >= KindEcho }

// Request is a datagram that awaits an answer.
type Request struct {
	entry *Entry
	Kind  Kind
	// GatewayIndex selects the replica that has sent it.
	GatewayIndex uint8
	// OwnCount is the number of intervals whose report was requested, from Interval backward.
	OwnCount uint8
	Interval uint32
}

// WholeWindow is the cost of a request that no other datagram may follow until its answer.
const WholeWindow = congestion.WholeWindow

// GetDatagramCost returns the cost of size bytes of UDP payload. The unit is a request and an answer with one report.
func GetDatagramCost(size int) float64 { return congestion.GetCost(size) }

// DiscountUrgent returns the cost to charge for a request that a total waits for.
func (l *Link) DiscountUrgent(cost float64) float64 { return l.window.DiscountUrgent(cost) }

// StartRequest records request to the meter of entry, and returns its sequence number. cost includes the answer, and is
// 0 for an echo. forwardingDelay is the part of the round trip that lies between replicas.
func (l *Link) StartRequest(entry *Entry, request Request, cost float64, forwardingDelay time.Duration) uint32 {
	if request.entry = entry; request.Kind == KindReports {
		entry.state = InFlight
	}
	l.AddRequest(l.scheduler.now)
	return l.window.SendRequest(l.scheduler.now, request, cost, forwardingDelay)
}

func (r Request) finish() {
	if r.Kind == KindReports {
		r.entry.state = Idle
	}
}

// FindRequest returns the unanswered request to the meter of entry with sequence, and the time at which it was sent.
func (l *Link) FindRequest(entry *Entry, sequence uint32) (request Request, sentAt time.Duration, found bool) {
	if sent := l.window.FindRequest(sequence); sent != nil && sent.Owner.entry == entry {
		return sent.Owner, sent.SentAt, true
	}
	return Request{}, 0, false
}

// FinishRequest adapts the window to the answer to sequence, which FindRequest has just found. It reports whether the
// answer came before the timeout. A later one leaves the RequestState alone, which is that of a newer request by then.
func (l *Link) FinishRequest(sequence uint32) (isInTime bool) {
	sent := l.window.FindRequest(sequence)
	if isInTime = l.window.HandleAnswer(l.scheduler.now, sent); isInTime {
		sent.Owner.finish()
	}
	l.CountDatagram(wire.Overhead + wire.ReportRequestSize)
	return isInTime
}

// CancelExchange frees the cost of the request of KindExchange with sequence, if it is unanswered.
func (l *Link) CancelExchange(entry *Entry, sequence uint32) {
	if _, _, found := l.FindRequest(entry, sequence); found {
		l.window.Cancel(l.window.FindRequest(sequence))
	}
}

// CountDatagram adds a datagram of size bytes that has crossed the link to the measured rate.
func (l *Link) CountDatagram(size int) { l.window.CountTraffic(l.scheduler.now, GetDatagramCost(size)) }

// RecordLoss follows the timeout of a meter that is known to be alive, and shrinks the window.
func (l *Link) RecordLoss() { l.window.HandleLoss() }

// RecordLossUnderLoad follows the timeout of a live meter while other datagrams arrived. Many count as congestion.
func (l *Link) RecordLossUnderLoad() { l.window.HandleLossUnderLoad(l.scheduler.now) }

// ExcuseStalls sets congestion.Window.ExcusesStalls.
func (l *Link) ExcuseStalls() { l.window.ExcusesStalls = true }

// ShrinkToProvenSize undoes the growth that no answer has confirmed, on a link that has queued. Requests to absent
// meters let the window grow far beyond the number of shares that the link carries. It keeps up to minSize.
func (l *Link) ShrinkToProvenSize(minSize float64) {
	if l.HasQueued() {
		l.window.Size = max(l.window.GetProvenSize(), min(l.window.Size, minSize))
	}
}

// LimitWindow cuts the window to minSize, plus what a link of maxRate requests per second holds without a queue.
func (l *Link) LimitWindow(minSize, maxRate float64) {
	l.window.Size = min(l.window.Size, minSize+maxRate*l.window.Base.Seconds())
}

// AddOneWay charges the window for a datagram of size bytes without an answer, which was just sent to the meter of
// entry. An echo follows some of these, so that the window learns their delay.
func (l *Link) AddOneWay(entry *Entry, size int) {
	if l.window.SendOneWay(l.scheduler.now, GetDatagramCost(size)) {
		entry.meter.SendEcho()
	}
}

// LimitRate holds the next datagram until a link that has queued has carried cost. A short queue drops the end of a
// burst of one-way datagrams before their few echoes show any delay.
func (l *Link) LimitRate(cost float64) { l.window.LimitRate(l.scheduler.now, cost) }

// Pace is LimitRate for a given rate, also on a link that has never queued.
func (l *Link) Pace(cost, rate float64) { l.window.Pace(l.scheduler.now, cost, rate) }
