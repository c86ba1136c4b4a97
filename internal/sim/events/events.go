// Package events orders the events of a simulation by time.
package events

import (
	"math"
	"time"
)

// Never is the due time of an event that is not scheduled.
const Never = time.Duration(math.MaxInt64)

// Clock is the event loop that runs a model.
type Clock interface {
	Now() time.Duration
	// ScheduleAt calls run at the given time or, if that has passed, next.
	ScheduleAt(at time.Duration, run func())
}

type event struct {
	due      time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.due < other.due || e.due == other.due && e.sequence < other.sequence
}

// Queue is a binary min-heap by due time, and then by order of insertion. It does not use
// container/heap, which would allocate for each event.
type Queue struct {
	events       []event
	lastSequence uint64
}

// Push adds an event.
func (q *Queue) Push(due time.Duration, run func()) {
	q.lastSequence++
	added, index := event{due, q.lastSequence, run}, len(q.events)
	q.events = append(q.events, added)
	for index > 0 && added.isBefore(&q.events[(index-1)/2]) {
		q.events[index], index = q.events[(index-1)/2], (index-1)/2
	}
	q.events[index] = added
}

// Pop removes the first event of a queue that is not empty.
func (q *Queue) Pop() (run func()) {
	count, index := len(q.events)-1, 0
	run, last := q.events[0].run, q.events[count]
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.events[child+1].isBefore(&q.events[child]) {
			child++
		}
		if last.isBefore(&q.events[child]) {
			break
		}
		q.events[index], index = q.events[child], child
	}
	q.events[index] = last
	q.events[count] = event{}
	q.events = q.events[:count]
	return run
}

// GetNextDue returns the due time of the first event, or Never.
func (q *Queue) GetNextDue() time.Duration {
	if len(q.events) == 0 {
		return Never
	}
	return q.events[0].due
}

// Loop is a Clock whose time advances only in RunUntil.
type Loop struct {
	Queue
	now time.Duration
}

// Now implements Clock.
func (l *Loop) Now() time.Duration { return l.now }

// ScheduleAt implements Clock.
func (l *Loop) ScheduleAt(at time.Duration, run func()) { l.Push(max(at, l.now), run) }

// RunUntil runs the events that are due by end, each at its own due time.
func (l *Loop) RunUntil(end time.Duration) {
	for due := l.GetNextDue(); due <= end && due != Never; due = l.GetNextDue() {
		l.now = due
		l.Pop()()
	}
	l.now = max(l.now, end)
}
