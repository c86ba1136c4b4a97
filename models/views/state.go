// Package views is an explicit-state model of the fog view protocol, with its
// checker. README.md describes the abstraction and the properties.
package views

import "unsafe"

const (
	maxReplicaCount = 5
	maxViewCount    = 4
)

// intervalSet has one bit per interval. The model tracks one report per
// interval, so it is also a set of reports.
type intervalSet uint8

// viewSet has one bit per view number. View numbers start at 0.
type viewSet uint8

func (s viewSet) contains(view int) bool { return s&(1<<view) != 0 }

// disk is the fsynced content of a replica's log.
type disk struct {
	reports intervalSet
	markers viewSet
}

// membership is the state of one replica in one view, including the messages
// that it has sent to the view's leader.
type membership struct {
	// sameIncarnation holds the earlier views that list the same incarnation.
	sameIncarnation viewSet
	confirmed       intervalSet
	// image is the disk just after the view's marker was written. A restart with
	// an old disk restores it.
	image disk
}

// replica holds no replica index, so permuting replicas gives an equivalent state.
type replica struct {
	disk        disk
	memory      intervalSet
	adoptedView uint8
	// memberOf includes the views of earlier incarnations, and liveIn does not.
	memberOf, liveIn, leaderOf viewSet
	// Progress of the merge: SyncReply sent, and marker confirmed.
	replied, merged viewSet
	views           [maxViewCount]membership

	// History variables, read only by the properties.
	isDamaged    bool
	lostReports  intervalSet
	rolledBackIn viewSet
}

// view is the state of a view's leader, and the requests that it has sent.
type view struct {
	// decidedAtBegin is the least that the leader knows to be frozen or settled.
	decidedAtBegin intervalSet
	// leased is the most that the leader knows to be within its ack horizon.
	leased intervalSet
	// appended holds the reports sent to followers, and union those that precede
	// the marker.
	appended, union intervalSet
	isUnionComplete bool
	// replies is the union of the SyncReply messages sent.
	replies       disk
	sealed, acked intervalSet
	// Requests to the center, which may arrive at any later time, or never.
	// A harmless decision is a Withhold, or a Freeze that includes the report.
	freezesWithoutReport, harmlessDecisions intervalSet
}

// center is the ledger's record of the replica group.
type center struct {
	currentView, lastActiveView uint8
	activated, doubts           viewSet
	horizon                     intervalSet
	// decided holds the frozen or withheld intervals, and frozenWithoutReport
	// those whose frozen set lacks the tracked report.
	decided, frozenWithoutReport intervalSet
	// isLossUnjustified is a history variable: an interval was withheld as
	// data_lost although a member of the view in doubt has an undamaged disk.
	isLossUnjustified bool
}

// state consists of single bytes, so it has no padding and is hashed as memory.
type state struct {
	center       center
	restartCount uint8
	views        [maxViewCount]view
	replicas     [maxReplicaCount]replica
}

func getBytes[T state | replica](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// participatesIn reports whether the replica's running process acts in view.
func (r *replica) participatesIn(view int) bool {
	return r.liveIn.contains(view) && int(r.adoptedView) == view
}

// countMembers returns how many members of view satisfy predicate, and how many
// members it has.
func (s *state) countMembers(view int, predicate func(*replica) bool) (matchCount, memberCount int) {
	for index := range s.replicas {
		if member := &s.replicas[index]; member.memberOf.contains(view) {
			memberCount++
			if predicate(member) {
				matchCount++
			}
		}
	}
	return matchCount, memberCount
}

func (s *state) holdsForAllMembers(view int, predicate func(*replica) bool) bool {
	matchCount, memberCount := s.countMembers(view, predicate)
	return matchCount == memberCount
}

func (s *state) getIntervalsInDoubt() (intervals intervalSet) {
	for view := range s.views {
		if s.center.doubts.contains(view) {
			intervals |= s.views[view].leased
		}
	}
	return intervals
}
