package replica

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// group is this node's part in one neighborhood's replica group.
type group struct {
	node         *Node
	neighborhood uint32
	logger       *slog.Logger
	records      *store.Group

	// config and state are nil until the center has answered.
	config              *neighborhoodConfig
	latestConfigVersion uint64
	state               *rpc.GroupState
	// emptyConfigVersion is the last config version that had no roster yet.
	emptyConfigVersion uint64
	// configHorizon is the highest ack horizon seen while config was current.
	configHorizon uint32
	// stateReadAt is the time of the center's last answer for this group.
	stateReadAt time.Duration
	// participants lists the replicas, then the nodes that only a view names.
	participants []uint32
	// requests maps an operation to the earliest time at which it may be repeated.
	requests map[operationKey]time.Duration

	// adoptedView is the highest view that this node knows of. The node confirms
	// nothing for a lower one: its records may already have been merged.
	adoptedView   uint64
	adoptedLeader uint32
	// leader is nil unless this node leads adoptedView.
	leader   *leader
	follower follower
	election election
	// collections holds the closed, unsettled intervals in ascending order.
	collections []*collection
	// outageDuration is the time for which isInService has been false.
	outageDuration time.Duration

	dirty      bool
	awaitsDisk bool
	closed     bool
}

func newGroup(n *Node, neighborhood uint32) *group {
	return &group{
		node: n, neighborhood: neighborhood, logger: n.Logger.With("neighborhood", neighborhood),
		records: n.state.Group(neighborhood), requests: map[operationKey]time.Duration{},
		election: election{suspectedAt: never, relayedAt: never},
	}
}

// close ends the node's participation.
func (g *group) close() { g.closed, g.leader, g.follower = true, nil, follower{} }

// markDirty makes the next Step call advance.
func (g *group) markDirty() {
	if !g.dirty {
		g.dirty = true
		g.node.dirtyGroups = append(g.node.dirtyGroups, g)
	}
}

// advance does whatever the group's state calls for. elapsed is the time since
// the previous tick, or 0 between ticks.
func (g *group) advance(elapsed time.Duration) {
	if g.closed || g.emptyConfigVersion >= g.latestConfigVersion {
		return
	}
	maps.DeleteFunc(g.requests, func(_ operationKey, retryAt time.Duration) bool { return retryAt <= g.node.now })
	if !g.hasCurrentConfig() {
		g.request(operationKey{kind: operationGetConfig}, &rpc.Operation{
			Kind: &rpc.Operation_GetConfig{GetConfig: &rpc.GetConfig{}},
		})
	}
	if g.config == nil {
		return
	}
	if g.isStateStale() {
		g.refreshState()
	}
	g.updateCollections(elapsed)
	if len(g.collections) > 0 || !g.isViewActive() {
		g.node.activity.busy = true
	}
	if g.leader != nil {
		g.leader.advance()
	} else {
		g.monitorLeader()
	}
}

func (g *group) isStateStale() bool {
	n := g.node
	// Even a quiet group reads its state: if the response to a BeginView was lost,
	// no node knows that the view has been fenced.
	maxAge := n.timing.Deadline / 4
	if g.leader == nil && !g.isViewActive() {
		maxAge = n.tuning.failureTimeout
	}
	return g.state.View.GetNumber() < g.adoptedView || n.now-g.stateReadAt > maxAge
}

func (g *group) refreshState() {
	g.request(operationKey{kind: operationGetState}, &rpc.Operation{
		Kind: &rpc.Operation_GetState{GetState: &rpc.GetState{}},
	})
}

func (g *group) applyState(state *rpc.GroupState) {
	n := g.node
	g.stateReadAt = n.now
	if g.state != nil && state.Revision <= g.state.Revision {
		return
	}
	if state.SettledBefore > g.state.GetSettledBefore() {
		g.election.leaderChangeCount = 0
	}
	if state.SettledBefore > g.state.GetSettledBefore() || len(state.Settled) > len(g.state.GetSettled())+1 {
		g.election.backlogSettledAt = n.now
	}
	g.state = state
	g.participants = slices.Clone(state.Replicas)
	for _, view := range append(g.listViewsInDoubt(), state.View, state.LastActiveView) {
		for _, member := range view.GetMembers() {
			if !slices.Contains(g.participants, member.Node) {
				g.participants = append(g.participants, member.Node)
			}
		}
	}
	g.deleteObsoleteRecords()
	if view := state.View; view.GetNumber() > g.adoptedView {
		g.adoptView(view.Number, view.Members[0].Node)
		// state is no older than the view's beginning, so it lists every interval
		// that an earlier view froze, and no earlier view can freeze another.
		if view.Members[0].Node == n.Node && view.Members[0].Incarnation == n.incarnation {
			g.leader = newLeader(g, view, g.leader)
		} else {
			g.leader = nil
		}
	}
}

func (g *group) adoptView(view uint64, leaderNode uint32) {
	g.election.recordView(g, leaderNode)
	g.adoptedView, g.adoptedLeader, g.follower = view, leaderNode, follower{}
	g.markDirty()
}

// listViewsInDoubt returns the views whose members may hold acked reports that
// the last active view lacks.
func (g *group) listViewsInDoubt() []*rpc.View {
	var views []*rpc.View
	for _, doubt := range g.state.Doubts {
		views = append(views, doubt.View)
	}
	return views
}

func (g *group) deleteObsoleteRecords() {
	g.records.DeleteTables(func(key store.TableKey) bool {
		if key.Kind == store.KindReport {
			return g.isSettled(key.Interval)
		}
		return g.config != nil && key.Epoch < g.config.epochs[0].roster.Epoch
	})
}

// addMarker records that the store holds the merged records of view. It keeps
// each marker for which the center may still ask.
func (g *group) addMarker(view uint64) {
	g.records.AddMarker(view, func(marker uint64) bool {
		return marker < g.state.View.GetNumber() && marker != g.state.LastActiveView.GetNumber() &&
			!slices.ContainsFunc(g.state.Doubts, func(doubt *rpc.Doubt) bool {
				return doubt.View.GetNumber() == marker
			})
	})
	g.node.batching.flushAt = g.node.now
}

func (g *group) isViewActive() bool {
	return g.adoptedView != 0 && g.state.GetLastActiveView().GetNumber() == g.adoptedView
}

func (g *group) isSettled(interval uint32) bool {
	_, found := slices.BinarySearch(g.state.GetSettled(), interval)
	return found || interval < g.state.GetSettledBefore()
}

// isFrozen reports whether the included set of interval is final.
func (g *group) isFrozen(interval uint32) bool {
	return g.isSettled(interval) || slices.Contains(g.state.Frozen, interval)
}

func (g *group) isInDoubt(interval uint32) bool {
	return !g.isFrozen(interval) &&
		slices.ContainsFunc(g.state.Doubts, func(doubt *rpc.Doubt) bool { return interval <= doubt.AckHorizon })
}

// hasMajority reports whether isCounted holds for a majority of the replicas.
func (g *group) hasMajority(isCounted func(node uint32) bool) bool {
	count := 0
	for _, node := range g.state.Replicas {
		if isCounted(node) {
			count++
		}
	}
	return 2*count > len(g.state.Replicas)
}

// send queues message for p. What only an ack waits for is sent with the next cycle.
func (g *group) send(p *peer, message *rpc.GroupMessage) {
	if !p.isReachable() {
		return
	}
	message.Neighborhood = g.neighborhood
	p.outbox = append(p.outbox, message)
	switch message.Kind.(type) {
	case *rpc.GroupMessage_Sync, *rpc.GroupMessage_SyncReply, *rpc.GroupMessage_Reject:
		p.expedite()
	case *rpc.GroupMessage_Downlink:
		g.node.scheduleFlush()
	}
}

func (g *group) handleMessage(p *peer, message *rpc.GroupMessage) {
	if !slices.Contains(g.participants, p.node) {
		g.node.stats.RefusedMessages++
		g.refreshState()
		return
	}
	switch kind := message.Kind.(type) {
	case *rpc.GroupMessage_Sync:
		g.handleSync(p, kind.Sync)
	case *rpc.GroupMessage_Append:
		g.handleAppend(p, kind.Append)
	case *rpc.GroupMessage_Downlink:
		g.handleDownlink(kind.Downlink)
	default:
		if g.leader != nil {
			g.leader.handleMessage(p, message)
		}
	}
}

// findMember returns the entry of node in members, or nil.
func findMember(members []*rpc.Member, node uint32) *rpc.Member {
	for _, member := range members {
		if member.Node == node {
			return member
		}
	}
	return nil
}
