package simtest

// This file checks what a total must be by its deadline, and which meters it must include.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
)

// isPromised reports whether the deadline applies to interval: it closed a deadline or more
// after the faults healed, or at most a minority of the fog nodes has faults.
func (pc *promiseChecker) isPromised(interval uint32) bool {
	s := pc.sim
	return s.getCloseTime(interval) >= s.getHealTime()+s.Timing.Deadline || s.HasHealthyMajority ||
		s.EpisodeCount == 0 && !s.HasScriptedOutage
}

// scheduleDeadlineChecks checks each interval from interval on, just after its deadline.
func (pc *promiseChecker) scheduleDeadlineChecks(interval uint32) {
	s := pc.sim
	s.scheduleAt(s.getCloseTime(interval)+s.Timing.Deadline+1, func() {
		pc.scheduleDeadlineChecks(interval + 1)
		if !pc.isPromised(interval) {
			return
		}
		for neighborhood := range uint32(len(s.MeterCounts)) {
			pc.checkDeadline(totalID{neighborhood, interval})
		}
	})
}

// checkDeadline requires a final outcome if enough healthy meters had their readings by the
// midpoint between cutoff and deadline. Otherwise a provisional one suffices. After a fault in its own
// neighborhood, an untested total has until checkUntestedTotal.
func (pc *promiseChecker) checkDeadline(id totalID) {
	s := pc.sim
	withheld := s.history.withholdings[id]
	switch {
	case s.history.isSettled(id):
		s.counts["deadlines_checked"]++
	case withheld != nil && withheld.record.Reason == outcome.ReasonUntested && s.hasFaultyMeter(id):
		s.counts["withholding_deadlines_checked"]++
		s.scheduleAt(s.now+max(s.Timing.Interval, s.Timing.Deadline), func() { pc.checkUntestedTotal(id) })
	case pc.wasReadyByMidpoint(id):
		s.failf(Freshness, "at its deadline, %s", pc.describeLostTotal(id))
	case withheld == nil && !s.recovery.isHeld(id):
		s.failf(Freshness, "%s has been neither published nor withheld by its deadline; frozen is %t",
			id, s.history.totals[id] != nil)
	default:
		s.counts["withholding_deadlines_checked"]++
	}
}

// checkUntestedTotal requires the final outcome that checkDeadline has deferred.
func (pc *promiseChecker) checkUntestedTotal(id totalID) {
	if s := pc.sim; !s.history.isSettled(id) && pc.isPromised(id.interval) && pc.wasReadyByMidpoint(id) {
		s.failf(Freshness, "%s is still untested %s after its close", id, s.now-s.getCloseTime(id.interval))
	}
}

func (pc *promiseChecker) wasReadyByMidpoint(id totalID) bool {
	s := pc.sim
	midpoint := s.getCloseTime(id.interval) + (s.Timing.Cutoff+s.Timing.Deadline)/2
	return s.canMeetFloor(id, func(m *meterNode, id totalID) bool { return pc.isHealthyWithReading(m, id, midpoint) })
}

// isHealthyWithReading reports whether m had its reading for id by availableBy, and no fault
// of its own or of its radio from shortly before the close on.
func (pc *promiseChecker) isHealthyWithReading(m *meterNode, id totalID, availableBy time.Duration) bool {
	s := pc.sim
	return s.canDeliver(m, id) && m.readings[id.interval].availableAt <= availableBy && !m.hasMoved &&
		m.impairedUntil < s.getCloseTime(id.interval)-s.Timing.Deadline/4
}

// checkInclusion requires a newly frozen set to have every healthy meter that had its reading
// within the burst, and has lost no datagram since the close.
func (pc *promiseChecker) checkInclusion(t *total) {
	s := pc.sim
	closeTime := s.getCloseTime(t.interval)
	if !pc.isPromised(t.interval) || s.hasFaultyParticipant() {
		return
	}
	for _, m := range s.history.listEnrolledMeters(t.totalID) {
		if !slices.Contains(t.meters, m) && m.lastLossAt < closeTime &&
			pc.isHealthyWithReading(m, t.totalID, closeTime+s.Timing.Cutoff*2/3) {
			s.failf(Inclusion, "%s: frozen %s after the close without the healthy %s", t, s.now-closeTime, m.name)
		}
	}
}

func (pc *promiseChecker) checkAddedLatency(t *total) {
	s := pc.sim
	if s.MaxAddedLatency == 0 || !pc.isPromised(t.interval) || t.record.Status != outcome.Published {
		return
	}
	if added := s.now - s.findReadyTime(t.totalID); added > s.MaxAddedLatency {
		s.failf(Freshness, "%s: published %s after it was ready, expected at most %s", t, added, s.MaxAddedLatency)
	}
}
