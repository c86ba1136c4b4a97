package simtest

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// An episode is a burst of faults. Faults at uniform times rarely hit the few
// milliseconds in which a protocol step is incomplete, so most episodes wait for
// a trigger, and aim their first fault at the process that caused it.

type trigger int

const (
	triggerAck trigger = iota
	triggerRequest
	triggerLead
	triggerFreeze
	triggerPublish
	triggerCommit
	triggerCount
)

func (s *simulation) scheduleEpisodes() {
	for range s.EpisodeCount {
		at := drawDuration(s.random, s.getHealTime())
		if drawChance(s.random, 70) {
			at = s.getCloseTime(firstInterval+uint32(s.random.IntN(s.IntervalCount))) +
				drawDuration(s.random, s.Timing.Cutoff)
		}
		s.scheduleAt(at, func() {
			if drawChance(s.random, 35) {
				s.startEpisode(nil)
			} else {
				s.armedEpisodes[s.random.IntN(int(triggerCount))]++
			}
		})
	}
}

func (s *simulation) fireOperationTrigger(operation *rpc.Operation, sender *fogNode) {
	switch operation.Kind.(type) {
	case *rpc.Operation_Lead:
		s.fireTrigger(triggerLead, &sender.process)
	case *rpc.Operation_Freeze, *rpc.Operation_Count:
		s.fireTrigger(triggerFreeze, &sender.process)
		if s.now >= sender.requestsHeldUntil {
			s.releaseHeldRequests()
		}
	case *rpc.Operation_Publish:
		s.fireTrigger(triggerPublish, &sender.process)
	}
}

func (s *simulation) fireTrigger(kind trigger, cause *process) {
	if s.armedEpisodes[kind] > 0 {
		s.armedEpisodes[kind]--
		s.startEpisode(cause)
	}
}

// startEpisode schedules each fault as an event of its own, so that no process
// crashes in the middle of a step. cause may be nil.
func (s *simulation) startEpisode(cause *process) {
	at, faultCount := s.now, 1+s.random.IntN(4)
	if s.MaxAddedLatency > 0 {
		faultCount = 1
	}
	for range faultCount {
		if drawChance(s.random, 50) {
			at += drawLogDuration(s.random, time.Millisecond, s.Timing.Cutoff/2)
		}
		target := cause
		s.scheduleAt(at, func() { s.injectFault(drawElement(s.random, s.Faults...), target) })
		cause = nil
	}
}
