package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// advance does whatever the mesh's state calls for.
func (m *mesh) advance() {
	n := m.node
	openInterval := m.Timing.IntervalAt(n.host.Center.GetTime())
	m.Advance(openInterval)
	closeAt := m.Timing.CloseTime(openInterval).Sub(n.host.Center.GetOrigin())
	if m.leader != nil {
		m.leader.advance()
	} else {
		m.follower.Advance()
	}
	// A total waits for the detection of a failed leader, and hardly ever for a follower's.
	switch {
	case m.isCollecting():
		m.heartbeatPeriod = n.host.Delays.Heartbeat
		n.host.ScheduleFlush(n.host.Delays.Heartbeat)
	case m.leader == nil && !m.LeaderStatus.GetIdle():
		m.heartbeatPeriod = 2 * n.host.Delays.StallTimeout
	default:
		m.heartbeatPeriod = min(max(closeAt-n.host.Timer.Now, 0), n.host.Center.AlignDelay(n.host.Delays.IdlePeriod)) +
			n.host.Delays.Heartbeat
	}
}

// mesh connects this node's replica of a mesh to its role in that mesh.
type mesh struct {
	*replica.Mesh
	node     *Node
	follower *leadership.Follower
	// leader is nil unless the mesh has a term.
	leader *leader
	// heartbeatPeriod is what the mesh needs of this node's envelopes, as of the last advance.
	heartbeatPeriod time.Duration
}

// applyState starts a new leader after every change, because a leader's state depends on the mesh's settings.
func (m *mesh) applyState(state *rpc.MeshState, neighborhoods []*replica.Neighborhood) {
	change := m.SetState(state, neighborhoods)
	if change == replica.Unchanged {
		return
	}
	if m.follower.HandleChange(change); change == replica.Reconfigured {
		m.resign(neighborhoods)
	} else {
		m.resign(nil)
	}
	if m.Reconfigure(neighborhoods); !m.IsRecordedLeader() {
		return
	}
	if change == replica.LeaderChanged {
		m.Counters.Leaderships++
		m.Logger.Info("leading", "mesh", m.Number, "fence", state.Fence)
	}
	m.leader = newLeader(m)
}

// resign ends this node's collection, and its replication of all neighborhoods but retained.
func (m *mesh) resign(retained []*replica.Neighborhood) {
	if m.leader != nil {
		m.EndTerm(m.leader.getStatus(), retained)
		m.leader = nil
	}
}
