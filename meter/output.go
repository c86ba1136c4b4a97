package meter

import "fogsum.example/fogsum/meter/internal/step"

// Output collects the effects of calls to a Meter, which append to it. Whatever
// a datagram depends on is durable before it is appended, so the caller sends
// the datagrams even if the call returned an error.
type Output struct {
	Datagrams []Datagram
	Events    []Event
}

// Reset empties the output and keeps its capacity.
func (o *Output) Reset() {
	clear(o.Datagrams)
	clear(o.Events)
	o.Datagrams, o.Events = o.Datagrams[:0], o.Events[:0]
}

// Datagram is one UDP payload for a fog node or a neighbor.
//
//	Node        uint32
//	Address     netip.AddrPort
//	IsLinkLocal bool   // Address is a neighbor of a meter with a Topology, and not a fog node.
//	Data        []byte // It belongs to the caller.
//	IsReport    bool   // Data carries the report for Interval.
//	Interval    uint32
type Datagram = step.Datagram

// Event tells the caller of a change in the meter's state.
//
//	Kind     EventKind
//	Interval uint32 // 0 if the event concerns no interval
//	Err      error  // the reason for EventDropped, EventHeld, EventRefused, EventUnreachable and EventNotEnrolled
type Event = step.Event

// EventKind is the type of an Event, and a fmt.Stringer. Each recorded reading ends with one of
// EventAcked, EventTooLate, EventWithheld and EventDropped.
type EventKind = step.EventKind

const (
	// EventAcked means that the reading is in its interval's total, if that
	// total is ever published.
	EventAcked = step.EventAcked
	// EventTooLate means that the interval was frozen without the reading.
	EventTooLate = step.EventTooLate
	// EventDropped means that the meter has stopped trying to deliver the
	// reading: it was not enrolled for the interval, the reading was evicted, it lacks
	// the reactive energy that its roster requires, or it was held and a later reading has the same
	// interval.
	EventDropped = step.EventDropped
	// EventSetUp means that IsSetUp is true, after a start or a new roster.
	EventSetUp = step.EventSetUp
	// EventAnswered means that the meter, as a share holder, has used its one
	// answer for the interval.
	EventAnswered = step.EventAnswered
	// EventRefused means that an authenticated fog node sent a roster, a route
	// or a share request that breaks a rule.
	EventRefused = step.EventRefused
	// EventErased means that the meter has erased the secrets and readings of the epoch
	// that began at the interval.
	EventErased = step.EventErased
	// EventWithheld means that the reading's interval has no total.
	EventWithheld = step.EventWithheld
	// EventReceipted means that a majority of the fog replicas has stored the report.
	EventReceipted = step.EventReceipted
	// EventUnreachable means that no fog node has answered for some time.
	EventUnreachable = step.EventUnreachable
	// EventNotEnrolled means that fog nodes answer, but no valid roster lists the meter.
	EventNotEnrolled = step.EventNotEnrolled
	// EventHeld means that the center's time contradicts the reading's interval. The meter keeps the
	// reading for 7 days, and reports it if a later time of the center confirms it.
	EventHeld = step.EventHeld
)
