package fleet

// Real meters run their key agreements in parallel, but a shard's share one core.
// So the meters start downloading faster than the core can serve them, and their
// key agreements wait in a queue that yields to every other event. The core stays
// busy, and no meter times out because of another. See journal/key-setup.md.

import (
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

const (
	setupTurnRetryDelay = 50 * time.Millisecond
	// startPeriod is the time between two starts in a shard. It is less than the
	// CPU time of the shortest key setup.
	startPeriod = 1250 * time.Microsecond
)

// setupQueue is the state of a shard's key setup.
type setupQueue struct {
	unstartedHolders, unstartedOthers []*simulatedMeter

	settingUpCount   int
	isStartScheduled bool
	hasSetupTurn     bool
	// keySetups holds the queued key agreements. Their due times only order them.
	keySetups events.Queue
}

func (s *shard) queueStart(m *simulatedMeter, isHolder bool) {
	s.meters = append(s.meters, m)
	if m.linkNumber < 0 {
		m.linkNumber = int32(m.collector.AttachMeter(m))
	}
	if isHolder {
		s.unstartedHolders = append(s.unstartedHolders, m)
	} else {
		s.unstartedOthers = append(s.unstartedOthers, m)
	}
	s.scheduleStart()
}

// getUnstarted returns the list from which the next meter starts. Holders go
// first, because their download takes longest.
func (q *setupQueue) getUnstarted() *[]*simulatedMeter {
	if len(q.unstartedHolders) > 0 {
		return &q.unstartedHolders
	}
	return &q.unstartedOthers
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

// canStart limits the meters in key setup, and so their download buffers, to the
// number that keeps the core busy during the delays of the radio and the fog nodes.
// With cap_setup there is no limit, which would do the work of the mesh's scheduler.
func (s *shard) canStart() bool {
	const minWindow, transitsPerSetup = 16, 12
	radio, timeout := &s.fleet.Scenario.Radio, s.fleet.Deployment.Timing.RadioTimeout()
	meanTransit, fogDelay := radio.Delay+radio.Jitter/2+time.Duration(radio.Loss*float64(timeout)), timeout/4
	return len(*s.getUnstarted()) > 0 &&
		(radio.CapSetup || s.settingUpCount < minWindow+int((transitsPerSetup*meanTransit+fogDelay)/startPeriod))
}

func (s *shard) scheduleStart() {
	if s.isStartScheduled || !s.canStart() {
		return
	}
	s.isStartScheduled = true
	if !s.acquireSetupTurn() {
		s.events.Push(s.fleet.readClock()+setupTurnRetryDelay, func() {
			s.isStartScheduled = false
			s.scheduleStart()
		})
		return
	}
	scheduleTime := s.fleet.readClock()
	s.events.Push(scheduleTime+startPeriod, func() {
		// A restored meter is set up at once, and does not count.
		limit := s.settingUpCount + int((s.fleet.readClock()-scheduleTime)/startPeriod)
		for s.settingUpCount < limit && s.canStart() {
			unstarted := s.getUnstarted()
			m := (*unstarted)[0]
			*unstarted = (*unstarted)[1:]
			s.settingUpCount++
			m.bootMeter()
		}
		if len(*s.getUnstarted()) == 0 {
			s.hasSetupTurn = false
			<-s.fleet.setupTurns
		}
		s.isStartScheduled = false
		s.scheduleStart()
	})
}

type keySetupState uint8

const (
	keySetupIdle keySetupState = iota
	keySetupQueued
	keySetupGranted
)

// acquireKeySetup orders key agreements by neighborhood, so that few shared tables
// exist at once. Holders share the largest, and go last, when most have downloaded.
func (n *neighborhood) acquireKeySetup(syncID uint16, isHolder bool) bool {
	m := (*n.slots.Load())[0][syncID]
	if m.keySetup != keySetupIdle {
		return m.keySetup == keySetupGranted
	}
	s, order := m.shard, time.Duration(n.Number)
	if isHolder {
		order += events.Never / 2
	}
	if s.keySetups.GetNextDue() == events.Never {
		s.events.Push(s.fleet.readClock(), s.runNextKeySetup)
	}
	m.keySetup = keySetupQueued
	s.keySetups.Push(order, func() {
		m.keySetup = keySetupGranted
		m.tickMachine()
		m.keySetup = keySetupIdle
	})
	return false
}

func (s *shard) runNextKeySetup() {
	s.keySetups.Pop()()
	if s.keySetups.GetNextDue() != events.Never {
		s.events.Push(s.fleet.readClock(), s.runNextKeySetup)
	}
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
