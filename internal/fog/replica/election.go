package replica

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// This file decides who proposes which view, and when. It affects availability
// only: the center orders the proposals, and any of them is safe.

// election holds a follower's evidence against its leader.
type election struct {
	// suspectedAt is the time since which the leader has seemed unfit, or never.
	suspectedAt time.Duration
	// relayedAt is the time of the first relayed report still unanswered, or never.
	relayedAt       time.Duration
	lastRelayedAt   time.Duration
	leaderChangedAt time.Duration
	// backlogSettledAt is the last time that more than the current interval settled.
	backlogSettledAt time.Duration
	// leaderChangeCount is the number of leaders since the last outcome.
	leaderChangeCount int
	failbackAt        time.Duration
	depositionCount   int
}

// recordView is called before g adopts a view that leaderNode leads.
func (e *election) recordView(g *group, leaderNode uint32) {
	n := g.node
	e.suspectedAt = never
	if leaderNode == g.adoptedLeader && g.adoptedView != 0 {
		return
	}
	if g.leader != nil {
		// The reason why others replaced this node may be invisible to it, such as
		// a wrong clock, so each time it waits longer before it leads again.
		if n.now-e.leaderChangedAt > 4*n.timing.Interval {
			e.depositionCount = 0
		}
		e.failbackAt = n.now + computeBackoff(n.timing.Interval/2, e.depositionCount, 96*n.timing.Interval)
		e.depositionCount++
	}
	if e.relayedAt, e.leaderChangedAt = never, n.now; len(g.collections) > 0 {
		e.leaderChangeCount++
	}
}

// monitorLeader proposes a view led by this node if the leader is unfit.
func (g *group) monitorLeader() {
	n, e := g.node, &g.election
	if g.state.View.GetNumber() < g.adoptedView {
		return
	}
	if !g.isLeaderUnfit() && !g.isLeaderStuck() {
		if e.suspectedAt = never; g.isFailbackDue() {
			g.proposeTakeover()
		}
		return
	}
	n.activity.busy = true
	e.suspectedAt = min(e.suspectedAt, n.now)
	delay := time.Duration(g.countBetterCandidates()) * n.tuning.failureTimeout / 2
	if e.leaderChangeCount > 2 {
		delay += computeBackoff(n.tuning.heartbeat, e.leaderChangeCount-3, n.tuning.progressTimeout)
	}
	if g.state.View == nil && n.Node != g.state.Replicas[0] {
		delay += n.tuning.stallTimeout
	}
	if g.isClockBehind() {
		delay += n.tuning.failureTimeout
	}
	// When a whole group restarts, a view without the slowest replica would be in doubt.
	isAbsent := func(node uint32) bool { return node != n.Node && !n.findPeer(node).isReachable() }
	if !slices.ContainsFunc(g.participants, g.isUpToDate) && slices.ContainsFunc(g.participants, isAbsent) {
		delay += n.tuning.stallTimeout
	}
	if n.isDue(e.suspectedAt + delay) {
		g.proposeTakeover()
	}
}

// isLeaderUnfit reports whether the view has no leader that can work.
func (g *group) isLeaderUnfit() bool {
	n := g.node
	p := n.findPeer(g.adoptedLeader)
	switch {
	case g.state.View == nil || p == nil || !slices.Contains(g.state.Replicas, p.node):
		return true
	case p.getIncarnation() > g.state.View.Members[0].Incarnation:
		return true
	case p.reachable:
		return n.isPeerDiskAtFault(p) || p.heartbeat.CenterUnreachable && !n.center.wait.isSlow(n.now)
	}
	// If only this node's link to the leader is broken, a takeover would be undone
	// by the same reasoning at the other end. So a majority must have lost it.
	return g.hasMajority(func(node uint32) bool {
		other := n.findPeer(node)
		return node == n.Node || other.isReachable() && !slices.Contains(other.heartbeat.Reachable, p.node)
	})
}

// isLeaderStuck reports whether the leader has left due work undone for too long.
// It also keeps the group's state fresh enough to tell.
func (g *group) isLeaderStuck() bool {
	n, e := g.node, &g.election
	dueAt := never
	if n.now-e.lastRelayedAt > n.timing.MaxBackoff() {
		e.relayedAt = never
	} else if e.relayedAt != never && e.lastRelayedAt-e.relayedAt > n.tuning.progressTimeout/2 {
		dueAt = e.relayedAt
	}
	for _, c := range g.collections {
		dueAt = min(dueAt, c.dueAt)
	}
	if dueAt == never {
		return false
	}
	dueAt = max(dueAt, e.leaderChangedAt, e.backlogSettledAt)
	if n.now-max(dueAt, g.stateReadAt) >= n.tuning.progressTimeout/4 {
		g.refreshState()
	}
	// Work can be impossible for any leader, as when holders are dark.
	return g.stateReadAt-dueAt >= computeBackoff(n.tuning.progressTimeout, e.leaderChangeCount-1, 2*n.timing.Deadline)
}

// isClockBehind reports whether a leader has seen a later interval than this node's
// clock shows. This node would then overlook a waiting total.
func (g *group) isClockBehind() bool { return g.node.openInterval < g.state.AckHorizon }

// isFailbackDue reports whether the primary can take its place back now, when no
// total is waiting. That keeps the load spread as the operator placed it.
func (g *group) isFailbackDue() bool {
	n := g.node
	if g.isClockBehind() {
		return false
	}
	return g.state.Replicas[0] == n.Node && g.isViewActive() && len(g.collections) == 0 &&
		n.now >= g.election.failbackAt &&
		!slices.ContainsFunc(g.state.View.Members, func(member *rpc.Member) bool { return !n.isRunning(member) }) &&
		findMember(g.state.View.Members, n.Node) != nil &&
		n.timing.CloseTime(n.openInterval).Sub(n.wall) > n.tuning.failureTimeout
}

// isRunning reports whether member is this node or a reachable peer, at the same
// incarnation. member may be nil.
func (n *Node) isRunning(member *rpc.Member) bool {
	if member == nil {
		return false
	}
	if member.Node == n.Node {
		return member.Incarnation == n.incarnation
	}
	p := n.findPeer(member.Node)
	return p.isReachable() && p.getIncarnation() == member.Incarnation
}

// isUpToDate reports whether node has run without a restart since it joined the
// last active view.
func (g *group) isUpToDate(node uint32) bool {
	return g.node.isRunning(findMember(g.state.LastActiveView.GetMembers(), node))
}

// countBetterCandidates returns the number of replicas that should get to propose
// before this node. Members of the last active view go first: they need no copy,
// and they have observed the open intervals.
func (g *group) countBetterCandidates() int {
	n := g.node
	count, precedes := 0, true
	for _, node := range g.state.Replicas {
		switch {
		case node == n.Node:
			precedes = false
		case !n.findPeer(node).canLead() || node == g.adoptedLeader && g.isUpToDate(node):
		case g.isUpToDate(node) == g.isUpToDate(n.Node) && precedes, g.isUpToDate(node) && !g.isUpToDate(n.Node):
			count++
		}
	}
	return count
}

func (g *group) proposeTakeover() {
	n := g.node
	if n.isCenterUnreachable() || n.isDiskStalled() || !slices.Contains(g.state.Replicas, n.Node) {
		return
	}
	g.proposeView(g.selectMembers(func(p *peer) bool {
		return !n.isPeerDiskAtFault(p) && (g.isUpToDate(p.node) || !g.isUpToDate(n.Node))
	}))
}

// reviseMembers drops members that have failed, and admits peers that have
// caught up.
func (l *leader) reviseMembers() {
	n := l.node
	members := l.selectMembers(func(p *peer) bool {
		s := l.findSession(p.node)
		if n.isPeerDiskAtFault(p) || l.isSessionStalled(s) {
			if s.isMember {
				n.delayJoin(p)
			}
			return false
		}
		// A join that fenced each view before its activation would stop all acks.
		return s.isMember || l.isViewActive() && s.durablePosition > 0 && n.isDue(p.joinAt)
	})
	if len(members) != len(l.view.Members) || slices.ContainsFunc(members, func(member *rpc.Member) bool {
		return findMember(l.view.Members, member.Node).GetIncarnation() != member.Incarnation
	}) {
		l.proposeView(members)
	}
}

func (l *leader) isSessionStalled(s *session) bool {
	n := l.node
	timeout := n.tuning.stallTimeout
	if n.isDiskSlow() {
		timeout = n.tuning.progressTimeout
	}
	return s.waitingSince != never && (l.merged || s.reply == nil) && n.isDue(s.waitingSince+timeout)
}

func (n *Node) isPeerDiskAtFault(p *peer) bool { return p.heartbeat.DiskStalled && !n.isDiskSlow() }

// selectMembers returns this node and the reachable participants for which
// isPreferred holds. If those are no majority, it returns all reachable
// participants, or nil if those are none either.
func (g *group) selectMembers(isPreferred func(*peer) bool) []*rpc.Member {
	n := g.node
	for _, acceptsAny := range []bool{false, true} {
		members := []*rpc.Member{{Node: n.Node, Incarnation: n.incarnation}}
		for _, node := range g.participants {
			p := n.findPeer(node)
			if p.isReachable() && g.isNeeded(node) && (acceptsAny || isPreferred(p)) {
				members = append(members, &rpc.Member{Node: node, Incarnation: p.getIncarnation()})
			}
		}
		if g.hasMajority(func(node uint32) bool { return findMember(members, node) != nil }) {
			return members
		}
	}
	return nil
}

// isNeeded reports whether node is a replica, or a former one whose records have
// not been merged into an active view.
func (g *group) isNeeded(node uint32) bool {
	if slices.Contains(g.state.Replicas, node) {
		return true
	}
	views := g.listViewsInDoubt()
	if !g.isUpToDate(g.node.Node) {
		views = append(views, g.state.LastActiveView)
	}
	return slices.ContainsFunc(views, func(view *rpc.View) bool { return findMember(view.GetMembers(), node) != nil })
}

func (g *group) proposeView(members []*rpc.Member) {
	if members != nil {
		begin := &rpc.BeginView{PreviousView: g.state.View.GetNumber(), Members: members}
		g.request(operationKey{kind: operationBeginView}, &rpc.Operation{
			Kind: &rpc.Operation_BeginView{BeginView: begin},
		})
	}
}
