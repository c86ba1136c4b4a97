package simtest

import (
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

// scheduler runs events in order of time, and then of creation.
type scheduler struct {
	now    time.Duration
	events events.Queue
}

func (s *scheduler) scheduleAt(at time.Duration, run func()) { s.events.Push(max(at, s.now), run) }

func (s *scheduler) scheduleAfter(delay time.Duration, run func()) { s.scheduleAt(s.now+delay, run) }

// Now implements events.Clock.
func (s *scheduler) Now() time.Duration { return s.now }

// ScheduleAt implements events.Clock.
func (s *scheduler) ScheduleAt(at time.Duration, run func()) { s.scheduleAt(at, run) }

// runNextEvent runs one event that is due by end. If there is none, it advances
// the time to end and returns false.
func (s *scheduler) runNextEvent(end time.Duration) bool {
	due := s.events.GetNextDue()
	if due > end || due == events.Never {
		s.now = max(s.now, end)
		return false
	}
	s.now = due
	s.events.Pop()()
	return true
}
