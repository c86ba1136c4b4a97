package node

import (
	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// mesh connects this node's replica of a mesh to its role in that mesh.
type mesh struct {
	*replica.Mesh
	follower   *leadership.Follower
	keepalives address.Keepalives
	// leader is nil unless the mesh has a term.
	leader *leader
}

// advance does whatever the mesh's state calls for.
func (m *mesh) advance() {
	openInterval := m.Timing.IntervalAt(m.Center.GetTime())
	if m.Advance(openInterval); m.leader != nil {
		m.leader.advance()
	} else {
		m.follower.Advance()
	}
	m.UpdateHeartbeatPeriod(openInterval, m.isCollecting())
}

// completeRequest adds the leader's report, or the follower's question about it.
func (m *mesh) completeRequest(request *rpc.ExchangeRequest) {
	if m.AddRendezvousQuery(request); m.leader != nil {
		m.leader.incumbent.AddReport(request)
	} else {
		m.follower.AddWatch(request)
	}
}

// applyMeshState starts a new leader after every change, because a leader's state depends on the mesh's settings.
func (n *Node) applyMeshState(m *mesh, state *rpc.MeshState, neighborhoods []*replica.Neighborhood) {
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
	m.leader = n.newLeader(m)
}

// resign ends this node's collection, and its replication of all neighborhoods but retained.
func (m *mesh) resign(retained []*replica.Neighborhood) {
	if m.leader != nil {
		m.EndTerm(m.leader.getStatus(), retained)
		m.leader = nil
	}
}

func (m *mesh) isCollecting() bool { return m.leader != nil && m.leader.mesh.IsCollecting() }

// handleKeepalive records u, and passes it to the leader.
func (m *mesh) handleKeepalive(u gateway.Uplink) {
	m.keepalives.Add(u)
	if l := m.leader; l == nil {
		gateway.RelayWithHeartbeat(u)
	} else if !l.mesh.Term.IsStale { // Otherwise leader.applyTermEvents applies it.
		l.router.ApplyKeepalive(l.mesh.GetMeter(u.Meter))
	}
}
