package repair

import (
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// roundsPerInterval puts several rounds into the shortest deployment.Timing.IdlePeriod.
const roundsPerInterval = 32

// Controller is the state of one center node. Every node observes and plans, so that a new leader need not wait, and
// each can report the status. It is safe for concurrent use.
type Controller struct {
	mutex sync.Mutex
	observer
	// blocked is from the last round.
	blocked []*rpc.Mesh
	// leaderDelays are the last of another node that leads, or nil.
	leaderDelays         *rpc.RepairDelays
	leaderDelaysExpireAt time.Duration
}

// NewController returns a controller that reads the center's time and the fog nodes' requests from c.
func NewController(timing deployment.Timing, c *clock.Clock) *Controller {
	return &Controller{observer: observer{timing: timing, clock: c, lastDoubt: doubtStart}}
}

// GetPeriod returns the time between two calls of RunRound.
func (c *Controller) GetPeriod() time.Duration { return c.timing.Interval / roundsPerInterval }

// RunRound returns the command that the Raft leader proposes, or nil. The caller omits it while its node has no quorum,
// or is behind.
func (c *Controller) RunRound(state *ledger.State) *ledgerpb.Command {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	c.observeNodes(state, now)
	if c.blocked = nil; c.findDoubt() != noDoubt {
		return nil
	}
	var moves []Move
	if moves, c.blocked = Plan(c.buildSnapshot(state, now)); len(moves) == 0 {
		return nil
	}
	command := &ledgerpb.Repair{}
	for _, move := range moves {
		command.Moves = append(command.Moves, &ledgerpb.Repair_Move{Previous: move.Previous, Replicas: move.Replicas})
	}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Repair{Repair: command}}
}

// buildSnapshot returns an empty snapshot if no node has failed and no mesh is away from its home replicas.
func (c *Controller) buildSnapshot(state *ledger.State, now time.Time) (snapshot Snapshot) {
	hasWork := false
	for number, record := range state.FogNodes() {
		node := Node{
			Number: number, FailureDomain: record.Definition.FailureDomain, State: c.getNodeState(number),
			IsSuspended: state.IsRepairSuspended(number, now),
		}
		snapshot.Nodes, hasWork = append(snapshot.Nodes, node), hasWork || node.State == Failed
	}
	for _, mesh := range state.Meshes() {
		hasWork = hasWork || len(mesh.Definition.HomeReplicas) > 0
	}
	if !hasWork {
		return Snapshot{}
	}
	for _, mesh := range state.Meshes() {
		if m := c.describeMesh(state, mesh, now); m.MeterCount > 0 {
			snapshot.Meshes = append(snapshot.Meshes, m)
		}
	}
	return snapshot
}

func (c *Controller) describeMesh(state *ledger.State, mesh *ledgerpb.Mesh, now time.Time) Mesh {
	definition, timing := mesh.Definition, mesh.Definition.ApplyTiming(c.timing)
	interval := timing.IntervalAt(now)
	// The last quarter of the idle period is left to the replicas and the meters, for their downloads.
	idleStart, idleEnd := timing.IdlePeriod()
	idleTime := now.Sub(timing.StartTime(interval)) - idleStart
	m := Mesh{
		Definition: definition, KnownReplicas: definition.Replicas,
		ListRendezvousNodes: func(definition *rpc.Mesh) []uint32 {
			return state.ListRendezvousNodes(definition, func(node uint32) bool { return c.getNodeState(node) >= Live })
		},
		HasReportedSinceChange: true, IsIdle: idleTime >= 0 && idleTime < (idleEnd-idleStart)*3/4,
	}
	if members := state.ListCurrentMembers(mesh); len(members) > 0 && c.getNodeState(members[0]) >= Live {
		m.Members = members
	}
	for _, group := range state.ListMeshGroups(definition.Number) {
		if !group.HasIntervals() || group.LimitToOpen(group.State.SettledBefore+1) <= group.State.SettledBefore {
			continue // Every total of the neighborhood is final.
		}
		if group.PassedBefore > interval+1 {
			// The center's time is behind, so the former replicas would drop their reports too early.
			return Mesh{}
		}
		m.MeterCount += max(group.GetLatestRoster().MemberCount, 1)
		m.HasReported = m.HasReported || group.PassedBefore > 0
		sinces := group.ListReplicaSince()
		for index, since := range sinces {
			// An interval in the future comes from a wrong clock.
			if since > interval+1 {
				sinces[index] = 0
			} else if !rpc.IsReplicaKnown(since, group.PassedBefore, interval) {
				m.KnownReplicas = rpc.SubtractNodes(m.KnownReplicas, group.Replicas[index:index+1])
			}
		}
		m.HasReportedSinceChange = m.HasReportedSinceChange && group.PassedBefore > slices.Max(sinces)
	}
	return m
}
