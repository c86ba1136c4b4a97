package meter

import (
	"fmt"
	"net/netip"
)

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

func (o *Output) addEvent(kind EventKind, interval uint32, err error) {
	o.Events = append(o.Events, Event{Kind: kind, Interval: interval, Err: err})
}

// Datagram is one UDP payload for a fog node or a neighbor.
type Datagram struct {
	Node    uint32
	Address netip.AddrPort
	// IsLinkLocal is true if Address is a neighbor of a meter with a Topology, and not a fog node.
	IsLinkLocal bool
	// Data belongs to the caller.
	Data []byte
	// IsReport is true if Data carries the report for Interval.
	IsReport bool
	Interval uint32
}

// Event tells the caller of a change in the meter's state.
type Event struct {
	Kind EventKind
	// Interval is 0 if the event concerns no interval.
	Interval uint32
	// Err is the reason for EventDropped, EventHeld, EventRefused, EventUnreachable and EventNotEnrolled.
	Err error
}

// EventKind is the type of an Event. Each recorded reading ends with one of
// EventAcked, EventTooLate, EventWithheld and EventDropped.
type EventKind uint8

const (
	// EventAcked means that the reading is in its interval's total, if that
	// total is ever published.
	EventAcked EventKind = iota + 1
	// EventTooLate means that the interval was frozen without the reading.
	EventTooLate
	// EventDropped means that the meter has stopped trying to deliver the
	// reading: it was not enrolled for the interval, the reading was evicted, or
	// it was held and a later reading has the same interval.
	EventDropped
	// EventSetUp means that IsSetUp is true, after a start or a new roster.
	EventSetUp
	// EventAnswered means that the meter, as a share holder, has used its one
	// answer for the interval.
	EventAnswered
	// EventRefused means that an authenticated fog node sent a roster, a route
	// or a share request that breaks a rule.
	EventRefused
	// EventErased means that the meter has erased the secrets and readings of the epoch
	// that began at the interval.
	EventErased
	// EventWithheld means that the reading's interval has no total.
	EventWithheld
	// EventReceipted means that a majority of the fog replicas has stored the report.
	EventReceipted
	// EventUnreachable means that no fog node has answered for some time.
	EventUnreachable
	// EventNotEnrolled means that fog nodes answer, but no valid roster lists the meter.
	EventNotEnrolled
	// EventHeld means that the center's time contradicts the reading's interval. The meter keeps the
	// reading for 7 days, and reports it if a later time of the center confirms it.
	EventHeld
)

var eventKindNames = [...]string{
	EventAcked: "acked", EventTooLate: "too_late", EventDropped: "dropped", EventSetUp: "set_up",
	EventAnswered: "answered", EventRefused: "refused", EventErased: "erased", EventWithheld: "withheld",
	EventReceipted: "receipted", EventUnreachable: "unreachable", EventNotEnrolled: "not_enrolled",
	EventHeld: "held",
}

func (k EventKind) String() string {
	if k == 0 || int(k) >= len(eventKindNames) {
		return fmt.Sprintf("EventKind(%d)", uint8(k))
	}
	return eventKindNames[k]
}
