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

// episodes starts the random faults, at times or at triggers.
type episodes struct {
	sim *simulation
	// armedCounts holds the number of episodes that wait for each trigger.
	armedCounts [triggerCount]int
}

func (e *episodes) scheduleEpisodes() {
	s := e.sim
	for range s.EpisodeCount {
		at := drawDuration(s.random, s.getHealTime())
		if drawChance(s.random, 70) {
			at = s.getCloseTime(firstInterval+uint32(s.random.IntN(s.IntervalCount))) +
				drawDuration(s.random, s.Timing.Cutoff)
		}
		s.scheduleAt(at, func() {
			if drawChance(s.random, 35) {
				e.startEpisode(nil)
			} else {
				e.armedCounts[s.random.IntN(int(triggerCount))]++
			}
		})
	}
}

func (e *episodes) fireOperationTrigger(operation *rpc.Operation, sender *fogNode) {
	s := e.sim
	switch operation.Kind.(type) {
	case *rpc.Operation_Lead:
		e.fireTrigger(triggerLead, &sender.process)
	case *rpc.Operation_Freeze, *rpc.Operation_Count:
		e.fireTrigger(triggerFreeze, &sender.process)
		if s.now >= sender.requestsHeldUntil {
			s.releaseHeldRequests()
		}
	case *rpc.Operation_Publish:
		e.fireTrigger(triggerPublish, &sender.process)
	}
}

func (e *episodes) fireTrigger(kind trigger, cause *process) {
	if e.armedCounts[kind] > 0 {
		e.armedCounts[kind]--
		e.startEpisode(cause)
	}
}

// startEpisode schedules each fault as an event of its own, so that no process
// crashes in the middle of a step. cause may be nil.
func (e *episodes) startEpisode(cause *process) {
	s := e.sim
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
