package simtest

import (
	"container/heap"
	"time"
)

// scheduler runs events in order of time, and then of creation.
type scheduler struct {
	now          time.Duration
	events       eventHeap
	lastSequence uint64
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

func (s *scheduler) scheduleAt(at time.Duration, run func()) {
	s.lastSequence++
	heap.Push(&s.events, &event{at: max(at, s.now), sequence: s.lastSequence, run: run})
}

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) { s.scheduleAt(s.now+delay, run) }

// runNextEvent runs one event that is due by end. If there is none, it advances
// the time to end and returns false.
func (s *scheduler) runNextEvent(end time.Duration) bool {
	if len(s.events) == 0 || s.events[0].at > end {
		s.now = max(s.now, end)
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	next.run()
	return true
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (h *eventHeap) Len() int       { return len(*h) }
func (h *eventHeap) Swap(i, j int)  { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }

func (h *eventHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.at < b.at || a.at == b.at && a.sequence < b.sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
