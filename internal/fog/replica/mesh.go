package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Mesh is this node's view of the replicas of one substation's meters.
type Mesh struct {
	*Host
	Number uint32
	State  *rpc.MeshState
	Timing deployment.Timing
	// Neighborhoods is in ascending order. Replicas holds the other replicas, in the order of State.
	Neighborhoods []*Neighborhood
	Replicas      []*peer.Peer
	// FenceChangedAt is the time at which this node saw State.Fence change, or 0 if it has known no other fence.
	FenceChangedAt time.Duration
	// InformedAt is the time at which the center first said that a majority knows State.Fence, or wakeup.Never.
	InformedAt time.Duration
	// NATSetAt is the time at which this node saw HasNAT become true, or 0 if it has known no other setting.
	NATSetAt time.Duration
	// LeaderStatus is the last that a leader sent, at LeaderStatusAt. The next leader starts from it.
	LeaderStatus   *rpc.LeaderStatus
	LeaderStatusAt time.Duration

	statusSender uint32
	// rendezvousDueAt is the time from which the rendezvous nodes are outdated.
	rendezvousDueAt time.Duration
	// heartbeatPeriod is as of the last UpdateHeartbeatPeriod.
	heartbeatPeriod time.Duration
	// term is nil unless the center names this node, at this incarnation, as the leader.
	term       *Term
	operations centerclient.Operations
}

func newMesh(h *Host, number uint32) *Mesh {
	return &Mesh{
		Host: h, Number: number, InformedAt: wakeup.Never, LeaderStatusAt: h.Timer.Now,
		operations: h.Center.NewOperations(),
	}
}

// Change is the difference between two states of a mesh.
type Change uint8

// The changes.
const (
	// Unchanged allows for other followers in State.Members.
	Unchanged Change = iota
	// Reconfigured has other settings, replicas or neighborhoods under the same leader.
	Reconfigured
	// LeaderChanged has another fence, or no longer names this node.
	LeaderChanged
)

// SetState adopts state. Unless the result is Unchanged, the caller ends its term and then calls Reconfigure.
func (m *Mesh) SetState(state *rpc.MeshState, neighborhoods []*Neighborhood) Change {
	previous := m.State
	m.State = state
	if previous != nil && state.Fence != previous.Fence {
		m.InformedAt, m.FenceChangedAt = wakeup.Never, m.Timer.Now
	}
	if previous != nil && m.HasNAT() && !previous.Mesh.GetRadio().GetNat() {
		m.NATSetAt = m.Timer.Now
	}
	switch {
	case state.Fence != previous.GetFence() || m.IsLeading() && !m.IsRecordedLeader():
		return LeaderChanged
	case !proto.Equal(state.Mesh, previous.GetMesh()) || !slices.Equal(neighborhoods, m.Neighborhoods):
		return Reconfigured
	}
	return Unchanged
}

// Reconfigure applies the timing, the fence and the replicas of State.
func (m *Mesh) Reconfigure(neighborhoods []*Neighborhood) {
	m.Timing = m.State.Mesh.ApplyTiming(m.Deployment.Timing)
	m.Neighborhoods, m.Replicas = neighborhoods, nil
	for _, n := range neighborhoods {
		n.RaiseFence(m.State.Fence)
	}
	for _, node := range m.State.Mesh.GetReplicas() {
		if p := m.Peers.Find(node); p != nil {
			m.Replicas = append(m.Replicas, p)
		}
	}
}

// Advance sends the due operations of the mesh and its neighborhoods. openInterval is that of the center's clock.
func (m *Mesh) Advance(openInterval uint32) {
	m.operations.ExpireRetries()
	for _, n := range m.Neighborhoods {
		n.updateFilter(openInterval)
		n.advance()
	}
}

// HasNAT reports whether the meters can be reached only soon after they have sent.
func (m *Mesh) HasNAT() bool { return m.State.Mesh.GetRadio().GetNat() }

// HasReplica reports whether node, which may be this one, is a replica of the mesh.
func (m *Mesh) HasReplica(node uint32) bool { return slices.Contains(m.State.Mesh.GetReplicas(), node) }

// IsReplicaNew reports whether meters may not know the replica at index yet. As a leader, it could send them nothing
// through relays, because those datagrams have its own tag, and it lacks the former mesh key of their reports.
func (m *Mesh) IsReplicaNew(index int) bool {
	interval := m.Timing.IntervalAt(m.Center.GetTime())
	return slices.ContainsFunc(m.Neighborhoods, func(n *Neighborhood) bool {
		// An interval in the future comes from a wrong clock.
		return len(n.ReplicaSince) > index && n.ReplicaSince[index] <= interval+1 &&
			interval < n.ReplicaSince[index]+deployment.RouteDelayIntervals
	})
}

// ListLeaderCandidates returns the replicas in their order of preference, but the new ones last.
func (m *Mesh) ListLeaderCandidates() []uint32 {
	var known, added []uint32
	for index, node := range m.State.Mesh.GetReplicas() {
		if m.IsReplicaNew(index) {
			added = append(added, node)
		} else {
			known = append(known, node)
		}
	}
	return append(known, added...)
}

// GetReportSize returns the bytes of the stored reports.
func (m *Mesh) GetReportSize() (size int) {
	for _, n := range m.Neighborhoods {
		size += n.Records.ReportSize()
	}
	return size
}

// ReachesMajority reports whether this node and its reachable peers are a majority of the replicas.
func (m *Mesh) ReachesMajority() bool { return m.IsMajority((*peer.Peer).IsReachable) }

// IsMajority reports whether this node and the peers for which isCounted holds are a majority of the replicas.
func (m *Mesh) IsMajority(isCounted func(*peer.Peer) bool) bool {
	count := 1
	for _, p := range m.Replicas {
		if isCounted(p) {
			count++
		}
	}
	return 2*count > len(m.State.Mesh.Replicas)
}

// GetRecordedLeader returns the leader that the center names, or nil.
func (m *Mesh) GetRecordedLeader() *rpc.Member {
	if len(m.State.Members) == 0 {
		return nil
	}
	return m.State.Members[0]
}

// IsRecordedLeader reports whether the center names this node, at this incarnation, as the leader.
func (m *Mesh) IsRecordedLeader() bool { return m.isSelf(m.GetRecordedLeader()) }

// HasNewerLeader reports whether a reachable peer still claims a fence that the center has yet to confirm to this node.
func (m *Mesh) HasNewerLeader() bool {
	if m.LeaderStatus.GetFence() <= m.State.Fence {
		return false
	}
	p := m.Peers.Find(m.statusSender)
	return p.IsReachable() && slices.Contains(p.Heartbeat.Meshes, m.LeaderStatus)
}

// FindLeader returns the peer that leads, or nil. A node that is cut off from the center learns of a
// new leader only from its heartbeats.
func (m *Mesh) FindLeader() *peer.Peer {
	if m.HasNewerLeader() {
		return m.Peers.Find(m.statusSender)
	} else if recorded := m.GetRecordedLeader(); recorded != nil {
		return m.Peers.Find(recorded.Node)
	}
	return nil
}

// HandleStatus records the status in an envelope from the replica sender. A newer fence than State's causes a poll.
func (m *Mesh) HandleStatus(sender uint32, status *rpc.LeaderStatus) {
	if status.Fence > m.State.Fence {
		m.Center.RequestPoll()
	}
	if status.Fence >= m.State.Fence {
		m.LeaderStatus, m.LeaderStatusAt, m.statusSender = status, m.Timer.Now, sender
	}
}

// IsJoined reports whether this node leads, or has the records of the leader.
func (m *Mesh) IsJoined() bool {
	if m.IsLeading() {
		return true
	}
	return m.LeaderStatus.GetFence() == m.State.Fence && slices.ContainsFunc(m.LeaderStatus.GetMembers(), m.isSelf)
}

// RequestLead asks the center to name this node as the leader, and synced as its members.
func (m *Mesh) RequestLead(synced []*rpc.Member) {
	m.operations.Request(centerclient.Key{Kind: centerclient.Lead}, func() *rpc.Operation {
		members := append([]*rpc.Member{{Node: m.Node, Incarnation: m.Center.GetIncarnation()}}, synced...)
		lead := &rpc.Lead{Mesh: m.Number, Fence: m.State.Fence, Members: members}
		return &rpc.Operation{Kind: &rpc.Operation_Lead{Lead: lead}}
	}, func(*rpc.Result) {})
}

// GetClockTolerance returns the error of a meter's clock from which most of a reading belongs to another interval.
func (m *Mesh) GetClockTolerance() time.Duration {
	const minTolerance = 10 * time.Second // It covers clock skew in deployments with short intervals.
	return max(m.Timing.Interval/2, minTolerance)
}
