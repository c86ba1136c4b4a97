package simtest

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxRecoveryIntervals is the time that a healed cluster may take to finish all
// outstanding work, in addition to one interval for each interval of the faults.
const maxRecoveryIntervals = 3

// listTotalIDs returns every neighborhood's intervals below end.
func (s *simulation) listTotalIDs(end uint32) (ids []totalID) {
	for neighborhood := range uint32(len(s.MeterCounts)) {
		for interval := uint32(firstInterval); interval < end; interval++ {
			ids = append(ids, totalID{neighborhood, interval})
		}
	}
	return ids
}

// checkNewLeader allows a first leader, any leader during faults, and the primary after them.
func (pc *promiseChecker) checkNewLeader(mesh, previous *ledgerpb.Mesh) {
	s := pc.sim
	number, leader := mesh.Definition.Number, mesh.Members[0].Node
	s.tracef("commit: fog%d leads mesh %d under fence %d", leader, number, mesh.Fence)
	s.counts["leaderships"]++
	hasFaults := s.EpisodeCount > 0 || s.HasScriptedOutage || s.HasScriptedFailure || len(s.Changes) > 0 ||
		s.Backhaul != s.Backhaul.removeImpairments()
	switch {
	case mesh.Fence < previous.Fence:
		s.failf(Finality, "the fence of mesh %d fell from %d to %d", number, previous.Fence, mesh.Fence)
	case len(previous.Members) == 0:
	case hasFaults && (s.now < s.getHealTime()+s.Timing.Deadline || leader == mesh.Definition.Replicas[0]):
	default:
		s.failf(StableLeader, "fog%d replaces fog%d in the healthy mesh %d", leader, previous.Members[0].Node, number)
	}
}

// checkLiveness runs the healed cluster until it has no outstanding work, up to
// and including the first interval to which the deadline applies again.
func (pc *promiseChecker) checkLiveness() {
	s := pc.sim
	end := firstInterval + uint32((s.now+s.Timing.Deadline)/s.Timing.Interval) + 1
	timeout := s.now + time.Duration(maxRecoveryIntervals+s.IntervalCount)*s.Timing.Interval
	if s.RestoreCount > 0 {
		timeout += maxImportIntervals * s.Timing.Interval
	}
	s.runUntil(s.getCloseTime(end - 1))
	for property, work := pc.findOutstandingWork(end); work != ""; property, work = pc.findOutstandingWork(end) {
		if s.now >= timeout {
			s.failf(property, "%s, %s after the faults healed", work, s.now-s.getHealTime())
		}
		s.runUntil(s.now + s.Timing.Cutoff/4)
	}
}

// findOutstandingWork describes something unfinished below the interval end, or
// returns "".
func (pc *promiseChecker) findOutstandingWork(end uint32) (Property, string) {
	s := pc.sim
	for _, id := range s.listTotalIDs(end) {
		switch t := s.history.totals[id]; {
		case t != nil && t.isLost && t.record != nil && s.recovery.isOutcomeUnrecoverable(id):
			continue
		case t != nil && t.isLost && t.record != nil:
			return NoLostTotal, fmt.Sprintf("%s is still missing from the restored center", id)
		case t == nil && s.recovery.isHeld(id) && !s.canMeetFloor(id, s.canDeliver):
			continue
		}
		if !s.history.isSettled(id) {
			if s.history.totals[id] == nil && s.history.withholdings[id] == nil {
				return Liveness, fmt.Sprintf("%s is neither frozen nor withheld", id)
			} else if loss := pc.describeLostTotal(id); loss != "" {
				return NoLostTotal, loss
			} else if !s.isWithheldProvisionally(id) {
				return Liveness, fmt.Sprintf("%s is pending, although it is below the floor", id)
			}
			continue
		}
		for _, m := range s.history.listEnrolledMeters(id) {
			if r := m.readings[id.interval]; r != nil && !r.isFinished && !m.isDark() {
				return Liveness, fmt.Sprintf("%s: the reading of %s has no final answer", id, m.name)
			}
		}
	}
	for number, mesh := range s.history.state.Meshes() {
		if members := s.history.state.ListCurrentMembers(mesh); len(members) != len(mesh.Definition.Replicas) {
			return Liveness, fmt.Sprintf("mesh %d has the members %v, expected %v",
				number, members, mesh.Definition.Replicas)
		}
	}
	return "", ""
}

// checkCenterCopies requires every center node to serve every outcome.
func (pc *promiseChecker) checkCenterCopies() {
	s := pc.sim
	for _, c := range s.centers {
		isServed, timeout := false, s.now+s.Timing.Deadline
		pc.readOutcomes(c, func() { isServed = true })
		for !isServed {
			if !s.runNextEvent(timeout) {
				s.failf(Liveness, "%s serves no read after the faults healed: %+v", c.name, c.raft.GetStatus())
			}
		}
	}
}
