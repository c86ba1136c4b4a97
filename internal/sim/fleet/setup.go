package fleet

import "time"

const setupTurnRetryDelay = 50 * time.Millisecond

// setupQueue is the state of a shard's key setup.
type setupQueue struct {
	// unstarted meters wait for their turn at key setup.
	unstarted        []*simulatedMeter
	settingUpCount   int
	isStartScheduled bool
	hasSetupTurn     bool
}

func (s *shard) queueStart(m *simulatedMeter) {
	s.meters, s.unstarted = append(s.meters, m), append(s.unstarted, m)
	s.scheduleStart()
}

// acquireSetupTurn limits key setup to about as many shards as there are cores. With
// more, every fog node would run its cycle for a few meters at a time.
func (s *shard) acquireSetupTurn() bool {
	if !s.hasSetupTurn {
		select {
		case s.fleet.setupTurns <- struct{}{}:
			s.hasSetupTurn = true
		default:
		}
	}
	return s.hasSetupTurn
}

// scheduleStart paces key setup. Real meters compute in parallel, but a shard's
// take turns, and too many at once would time out on each other's account. The
// window holds enough meters to keep the processor busy during the radio's delay.
func (s *shard) scheduleStart() {
	const minWindow, transitsPerSetup, setupCPUTime = 16, 12, 2 * time.Millisecond
	radio := s.fleet.Scenario.Radio
	timeout := s.fleet.Deployment.Timing.RadioTimeout()
	meanTransit, fogDelay := radio.Delay+radio.Jitter/2+time.Duration(radio.Loss*float64(timeout)), timeout/4
	window := minWindow + int((transitsPerSetup*meanTransit+fogDelay)/setupCPUTime)
	if s.isStartScheduled || len(s.unstarted) == 0 || s.settingUpCount >= window {
		return
	}
	s.isStartScheduled = true
	if !s.acquireSetupTurn() {
		s.events.pushEvent(s.fleet.readClock()+setupTurnRetryDelay, func() {
			s.isStartScheduled = false
			s.scheduleStart()
		})
		return
	}
	s.events.pushEvent(s.fleet.readClock()+setupCPUTime, func() {
		// A restored meter is set up at once, and does not count.
		for limit := s.settingUpCount + 1; s.settingUpCount < limit && len(s.unstarted) > 0; {
			m := s.unstarted[0]
			s.unstarted = s.unstarted[1:]
			s.settingUpCount++
			m.bootMeter()
		}
		if len(s.unstarted) == 0 {
			s.hasSetupTurn = false
			<-s.fleet.setupTurns
		}
		s.isStartScheduled = false
		s.scheduleStart()
	})
}

// finishSetup counts the first completed key setup of m.
func (s *shard) finishSetup(m *simulatedMeter) {
	if !m.isSetUp {
		m.isSetUp = true
		s.settingUpCount--
		s.fleet.setUpCount.Add(1)
		s.scheduleStart()
	}
}
