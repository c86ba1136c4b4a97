package ledger

// In format 1, a view was a numbered set of replicas that acked reports up to its ack
// horizon. A doubt blocked those intervals until a later view had the acked reports.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxHorizonLead is the number of intervals by which an ack horizon could exceed the open one.
const maxHorizonLead = 4

type viewRequest interface {
	GetView() uint64
	GetAckHorizon() uint32
}

// listViewMembers returns the nodes that format 1 assigned to g besides its replicas.
func (g *Group) listViewMembers() (nodes []uint32) {
	views := []*ledgerpb.Format1_View{g.Format1.GetView(), g.Format1.GetLastActiveView()}
	for _, doubt := range g.Format1.GetDoubts() {
		views = append(views, doubt.View)
	}
	for _, view := range views {
		for _, member := range view.GetMembers() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// normalizeFormat1 does to g what format 1 did to each group that it stored over previous.
func (g *Group) normalizeFormat1(previous *Group) {
	if g.PassedBefore = 0; previous == nil {
		g.Format1 = &ledgerpb.Format1_GroupState{}
	} else if len(previous.Rosters) == 0 && len(g.Rosters) > 0 {
		g.Format1LostBefore = 0
	}
	g.Format1.Doubts = slices.DeleteFunc(g.Format1.Doubts, func(doubt *ledgerpb.Format1_Doubt) bool {
		return g.CountUnsettled(doubt.AckHorizon+1) <= countBelow(g.State.Frozen, doubt.AckHorizon+1)
	})
}

func (u migration) beginView(group *Group, caller *rpc.Member, request *ledgerpb.Format1_BeginView) {
	view := &ledgerpb.Format1_View{Number: request.PreviousView + 1, Members: request.Members}
	replicaCount := 0
	for _, member := range view.Members {
		if findViewMember(view, member.Node) != member || u.GetAssignedGroup(member.Node, group.Number) == nil {
			return
		}
		if slices.Contains(group.Replicas, member.Node) {
			replicaCount++
		}
	}
	if isFirstMember(view.Members, caller) && group.Format1.View.GetNumber() == request.PreviousView &&
		replicaCount > len(group.Replicas)/2 && !slices.ContainsFunc(view.Members, u.hasRestarted) {
		group.Format1.View = view
		u.storeGroup(group)
	}
}

func (u migration) activateView(group *Group, caller *rpc.Member, request *ledgerpb.Format1_ActivateView) {
	state := group.Format1
	if !leadsView(group, caller, request.View) || leadsActiveView(group, caller, request.View) ||
		slices.ContainsFunc(state.View.Members, u.hasRestarted) {
		return
	}
	if state.LastActiveView != nil {
		state.Doubts = append(state.Doubts, &ledgerpb.Format1_Doubt{
			View: state.LastActiveView, AckHorizon: state.AckHorizon,
		})
	}
	state.LastActiveView = state.View
	state.Doubts = slices.DeleteFunc(state.Doubts, func(doubt *ledgerpb.Format1_Doubt) bool {
		return holdsReportsOf(state.View, doubt.View, request.Markers)
	})
	u.dropUnresolvableDoubts(group)
	u.raiseHorizon(group, request)
	u.storeGroup(group)
}

func holdsReportsOf(view, earlier *ledgerpb.Format1_View, markers []*ledgerpb.Format1_DiskMarkers) bool {
	areAllPresent, isAnyIntact := true, false
	for _, previous := range earlier.GetMembers() {
		switch member := findViewMember(view, previous.Node); {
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

func isDiskIntact(member *rpc.Member, view uint64, markers []*ledgerpb.Format1_DiskMarkers) bool {
	return view == 0 || slices.ContainsFunc(markers, func(disk *ledgerpb.Format1_DiskMarkers) bool {
		return disk.Node == member.Node && slices.ContainsFunc(disk.Views, func(marker uint64) bool {
			return marker == view || member.Incarnation == 0 && marker > view
		})
	})
}

func (u migration) dropUnresolvableDoubts(group *Group) {
	group.Format1.Doubts = slices.DeleteFunc(group.Format1.Doubts, func(doubt *ledgerpb.Format1_Doubt) bool {
		if u.isResolvable(doubt, group.Format1.LastActiveView) {
			return false
		}
		group.Format1LostBefore = max(group.Format1LostBefore, doubt.AckHorizon+1)
		return true
	})
	first := group.State.SettledBefore
	end := min(group.Format1LostBefore, u.timing.IntervalAt(u.now), first+deployment.DefaultRetainedIntervals)
	for interval := first; interval < end && len(group.Rosters) > 0; interval++ {
		if !group.State.IsDecided(interval) {
			u.storeWithheld(group, interval, outcome.ReasonDataLost, nil, false)
		}
	}
}

func (s *State) isResolvable(doubt *ledgerpb.Format1_Doubt, active *ledgerpb.Format1_View) bool {
	isAnyAbsent, isAnyLost := false, false
	for _, member := range doubt.View.GetMembers() {
		switch {
		case findViewMember(active, member.Node) != nil:
		case member.Incarnation < s.GetFogNode(member.Node).Format1LostBefore:
			isAnyLost = true
		case !s.hasRestarted(member):
			return true
		default:
			isAnyAbsent = true
		}
	}
	return isAnyAbsent && !isAnyLost
}

func (u migration) raiseHorizon(group *Group, request viewRequest) (isRaised bool) {
	horizon := min(request.GetAckHorizon(), u.timing.IntervalAt(u.now.Add(u.timing.SkewTolerance()))+maxHorizonLead)
	isRaised = horizon > group.Format1.AckHorizon
	group.Format1.AckHorizon = max(group.Format1.AckHorizon, horizon)
	return isRaised
}

func leadsView(group *Group, caller *rpc.Member, view uint64) bool {
	return group.Format1.View.GetNumber() == view && isFirstMember(group.Format1.View.GetMembers(), caller)
}

func leadsActiveView(group *Group, caller *rpc.Member, view uint64) bool {
	return leadsView(group, caller, view) && group.Format1.LastActiveView.GetNumber() == view
}

func findViewMember(view *ledgerpb.Format1_View, node uint32) *rpc.Member {
	for _, member := range view.GetMembers() {
		if member.Node == node {
			return member
		}
	}
	return nil
}
