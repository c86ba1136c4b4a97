package scheduler

import (
	"container/heap"
	"time"
)

// Meter receives the scheduler's calls for one meter.
type Meter interface {
	// SendRequest is called when the queued report request is due. It may send nothing, or queue the request again.
	SendRequest()
	// SendAck sends the next ack that the meter is owed, if any. isPaced means that it has no answer of its own.
	SendAck() (isPaced bool)
	// SendEcho sends a request of KindEcho.
	SendEcho()
	// AddOneWay calls Link.AddOneWay on the meter's present link.
	AddOneWay(size int)
	// HandleTimeout follows the timeout of request. It must not start another request.
	HandleTimeout(request Request)
}

// RequestState is the stage of a meter's report request. A meter has at most one, so that a slow answer causes no
// second request for the same report.
type RequestState uint8

// The states. Link.QueueRequest leads to Queued, and Link.StartRequest to InFlight. Entry.Dequeue, an answer in time
// and a timeout lead back to Idle.
const (
	Idle RequestState = iota
	Queued
	InFlight
)

// Entry is one meter's part of the scheduler's state. It must not be copied after its first use.
type Entry struct {
	meter Meter
	state RequestState
	// While the state is Queued, the entry is at index of queue, and its request is due at dueAt.
	index int32
	queue *requestQueue
	dueAt time.Duration
	// replyDueAt limits the rate of the replies that need no window.
	replyDueAt time.Duration
	// ackLink is the last link on which an ack for the meter was queued, or nil once that has been sent.
	ackLink *Link
}

// NewEntry returns an Idle entry.
func NewEntry(meter Meter) Entry { return Entry{meter: meter} }

// GetState returns the state of the meter's report request.
func (e *Entry) GetState() RequestState { return e.state }

// GetDueTime returns the time for which the meter's report request was last queued.
func (e *Entry) GetDueTime() time.Duration { return e.dueAt }

// IsQueuedAs reports whether the meter's report request is in the queue of class on l, which may be nil.
func (e *Entry) IsQueuedAs(l *Link, class Class) bool {
	return l != nil && e.queue == &l.requests[class]
}

// HasQueuedAck reports whether an ack for the meter waits on any link.
func (e *Entry) HasQueuedAck() bool { return e.ackLink != nil }

// Dequeue makes a Queued entry Idle.
func (e *Entry) Dequeue() {
	if e.state == Queued {
		heap.Remove(e.queue, int(e.index))
		e.state, e.queue = Idle, nil
	}
}

// QueueRequest makes the link call Meter.SendRequest for entry, which is Idle, from dueAt on.
func (l *Link) QueueRequest(entry *Entry, class Class, dueAt time.Duration) {
	entry.state, entry.queue, entry.dueAt = Queued, &l.requests[class], dueAt
	heap.Push(entry.queue, entry)
}

// requestQueue orders entries by dueAt. It implements heap.Interface.
type requestQueue []*Entry

func (q *requestQueue) Len() int { return len(*q) }

func (q *requestQueue) Less(i, j int) bool { return (*q)[i].dueAt < (*q)[j].dueAt }

func (q *requestQueue) Swap(i, j int) {
	(*q)[i], (*q)[j] = (*q)[j], (*q)[i]
	(*q)[i].index, (*q)[j].index = int32(i), int32(j)
}

func (q *requestQueue) Push(element any) {
	entry, _ := element.(*Entry)
	entry.index, *q = int32(len(*q)), append(*q, entry)
}

func (q *requestQueue) Pop() any {
	entry := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return entry
}
