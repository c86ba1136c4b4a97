package ledger

// Invariants:
//   - Only the leader of the current, active view raises the ack horizon or
//     freezes, and the horizon never decreases.
//   - Every acked report of an undecided interval is on the members of the last
//     active view, or the interval is under a doubt, or it is below LostBefore.
//
// The handlers in this file and in freeze.go return nil on success.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// MaxHorizonLead is the number of intervals by which an ack horizon may exceed
// the open interval. It bounds what a lost view takes with it.
const MaxHorizonLead = 4

func (u *update) beginView(group *Group, caller *rpc.Member, request *rpc.BeginView) *rpc.Result {
	view := &rpc.View{Number: request.PreviousView + 1, Members: request.Members}
	if !isLeader(view, caller) {
		return Failf(rpc.Code_CODE_INVALID, "members[0] is not the caller, node %d at incarnation %d",
			caller.Node, caller.Incarnation)
	}
	current := group.State.View
	if current.GetNumber() == view.Number && slices.EqualFunc(current.GetMembers(), view.Members, isSameMember) {
		return nil
	}
	if current.GetNumber() != request.PreviousView {
		return Failf(rpc.Code_CODE_STALE_VIEW, "previous_view is %d, but the current view is %d",
			request.PreviousView, current.GetNumber())
	}
	replicaCount := 0
	for _, member := range view.Members {
		switch {
		case findMember(view, member.Node) != member:
			return Failf(rpc.Code_CODE_INVALID, "members lists node %d twice", member.Node)
		case slices.Contains(group.State.Replicas, member.Node):
			replicaCount++
		case u.GetAssignedGroup(member.Node, group.Number) == nil:
			return Failf(rpc.Code_CODE_INVALID, "member %d is not a participant", member.Node)
		}
	}
	if replicaCount <= len(group.State.Replicas)/2 {
		return Failf(rpc.Code_CODE_INVALID, "members include %d of the replicas %v, expected a majority",
			replicaCount, group.State.Replicas)
	}
	if failure := u.checkIncarnations(view); failure != nil {
		return failure
	}
	group.State.View = view
	u.storeGroup(group)
	return nil
}

func (u *update) activateView(group *Group, caller *rpc.Member, request *rpc.ActivateView) *rpc.Result {
	if failure := checkLeader(group, caller, request.View); failure != nil || group.isViewActive() {
		return failure
	}
	state := group.State
	if failure := u.checkIncarnations(state.View); failure != nil {
		return failure
	}
	// The last active view is in doubt unless it passes the same test as the others.
	if state.LastActiveView != nil {
		state.Doubts = append(state.Doubts, &rpc.Doubt{View: state.LastActiveView, AckHorizon: state.AckHorizon})
	}
	state.LastActiveView = state.View
	state.Doubts = slices.DeleteFunc(state.Doubts, func(doubt *rpc.Doubt) bool {
		return holdsReportsOf(state.View, doubt.View, request.Markers)
	})
	u.abandonLostViews(group)
	u.raiseHorizon(group, request.AckHorizon)
	u.storeGroup(group)
	return nil
}

// holdsReportsOf reports whether the members of view, having merged, hold every
// report acked in earlier.
//
// One restarted member is not enough, even with the marker: its disk may be a copy
// from the middle of earlier, which lacks a report that an absent member holds.
func holdsReportsOf(view, earlier *rpc.View, markers []*rpc.DiskMarkers) bool {
	areAllPresent, isAnyIntact := true, false
	for _, previous := range earlier.GetMembers() {
		switch member := findMember(view, previous.Node); {
		case member == nil:
			areAllPresent = false
		case member.Incarnation == previous.Incarnation:
			return true
		case isDiskIntact(previous, earlier.Number, markers):
			isAnyIntact = true
		}
	}
	return areAllPresent && isAnyIntact
}

// isDiskIntact reports whether member's disk has the marker of view. Incarnation 0
// denotes the view that a restore substitutes for the unknown last active one,
// whose number is at least view. If that is 0, there may have been none.
func isDiskIntact(member *rpc.Member, view uint64, markers []*rpc.DiskMarkers) bool {
	return view == 0 || slices.ContainsFunc(markers, func(disk *rpc.DiskMarkers) bool {
		return disk.Node == member.Node && slices.ContainsFunc(disk.Views, func(marker uint64) bool {
			return marker == view || member.Incarnation == 0 && marker > view
		})
	})
}

// abandonLostViews ends each doubt that no returning member can resolve, and
// withholds its intervals. An interval that has not closed is withheld later, by
// its first Freeze or Withhold: no outcome precedes its interval's close, which
// is what lets a restore bound the outcomes that it may have lost.
func (u *update) abandonLostViews(group *Group) {
	group.State.Doubts = slices.DeleteFunc(group.State.Doubts, func(doubt *rpc.Doubt) bool {
		if u.isResolvable(doubt, group.State.LastActiveView) {
			return false
		}
		group.LostBefore = max(group.LostBefore, doubt.AckHorizon+1)
		return true
	})
	first := group.State.SettledBefore
	end := min(group.LostBefore, u.timing.IntervalAt(u.now), first+deployment.RetainedIntervals)
	for interval := first; interval < end && len(group.Rosters) > 0; interval++ {
		if !group.IsDecided(interval) {
			u.storeWithheld(group, interval, outcome.ReasonDataLost, nil, false)
		}
	}
}

// isResolvable reports whether the return of members absent from active could
// satisfy holdsReportsOf: either one has not restarted, or none is lost.
func (s *State) isResolvable(doubt *rpc.Doubt, active *rpc.View) bool {
	absentMembers, isAnyLost := ListAbsentMembers(doubt.View, active), false
	for _, member := range absentMembers {
		switch record := s.GetFogNode(member.Node); {
		case member.Incarnation < record.LostBefore:
			isAnyLost = true
		case member.Incarnation != 0 && member.Incarnation == record.Incarnation:
			return true
		}
	}
	return len(absentMembers) > 0 && !isAnyLost
}

// ListAbsentMembers returns the members of earlier whose nodes are not in view.
func ListAbsentMembers(earlier, view *rpc.View) []*rpc.Member {
	return slices.DeleteFunc(slices.Clone(earlier.GetMembers()), func(member *rpc.Member) bool {
		return findMember(view, member.Node) != nil
	})
}

func (u *update) extendHorizon(group *Group, caller *rpc.Member, request *rpc.ExtendHorizon) *rpc.Result {
	if failure := checkActiveLeader(group, caller, request.View); failure != nil {
		return failure
	}
	if u.raiseHorizon(group, request.AckHorizon) {
		u.storeGroup(group)
	}
	return nil
}

func (u *update) raiseHorizon(group *Group, requested uint32) (isRaised bool) {
	horizon := min(requested, u.findMaxHorizon(u.now))
	if horizon <= group.State.AckHorizon {
		return false
	}
	group.State.AckHorizon = horizon
	return true
}

func (u *update) findMaxHorizon(now time.Time) uint32 {
	return u.timing.IntervalAt(now.Add(u.getSkewTolerance())) + MaxHorizonLead
}

// getSkewTolerance returns how far a fog node's clock may be ahead of the center's.
func (u *update) getSkewTolerance() time.Duration { return u.timing.Cutoff / 4 }

func (s *State) checkIncarnations(view *rpc.View) *rpc.Result {
	if member := s.FindRestartedMember(view); member != nil {
		return Failf(rpc.Code_CODE_STALE_VIEW, "incarnation %d of member %d is not current",
			member.Incarnation, member.Node)
	}
	return nil
}

func checkLeader(group *Group, caller *rpc.Member, view uint64) *rpc.Result {
	switch current := group.State.View; {
	case current.GetNumber() != view:
		return Failf(rpc.Code_CODE_STALE_VIEW, "view is %d, but the current view is %d", view, current.GetNumber())
	case !isLeader(current, caller):
		return Failf(rpc.Code_CODE_STALE_VIEW, "node %d at incarnation %d does not lead view %d",
			caller.Node, caller.Incarnation, view)
	}
	return nil
}

func checkActiveLeader(group *Group, caller *rpc.Member, view uint64) *rpc.Result {
	if failure := checkLeader(group, caller, view); failure != nil || group.isViewActive() {
		return failure
	}
	return Failf(rpc.Code_CODE_STALE_VIEW, "view %d is not active", view)
}

func isLeader(view *rpc.View, member *rpc.Member) bool {
	return len(view.GetMembers()) > 0 && isSameMember(view.Members[0], member)
}

func isSameMember(a, b *rpc.Member) bool { return a.Node == b.Node && a.Incarnation == b.Incarnation }

func findMember(view *rpc.View, node uint32) *rpc.Member {
	for _, member := range view.GetMembers() {
		if member.Node == node {
			return member
		}
	}
	return nil
}
