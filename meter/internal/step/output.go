package step

import (
	"fmt"
	"net/netip"
)

// Output is meter.Output.
type Output struct {
	Datagrams []Datagram
	Events    []Event
}

// AddDatagram appends datagram. All state on which it depends must be durable.
func (o *Output) AddDatagram(datagram Datagram) { o.Datagrams = append(o.Datagrams, datagram) }

// AddEvent appends an event.
func (o *Output) AddEvent(kind EventKind, interval uint32, err error) {
	o.Events = append(o.Events, Event{Kind: kind, Interval: interval, Err: err})
}

// Datagram is documented as meter.Datagram.
type Datagram struct {
	Node        uint32
	Address     netip.AddrPort
	IsLinkLocal bool
	Data        []byte
	IsReport    bool
	Interval    uint32
}

// Event is documented as meter.Event.
type Event struct {
	Kind     EventKind
	Interval uint32
	Err      error
}

// EventKind is the type of an Event.
type EventKind uint8

// Package meter documents these kinds.
const (
	EventAcked EventKind = iota + 1
	EventTooLate
	EventDropped
	EventSetUp
	EventAnswered
	EventRefused
	EventErased
	EventWithheld
	EventReceipted
	EventUnreachable
	EventNotEnrolled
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
