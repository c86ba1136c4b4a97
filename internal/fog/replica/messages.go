package replica

// A node follows only the leader that the center names. A node that starts without the center has no incarnation and
// no assignment, but may be the only one with a receipted report. It gives its records to certified leaders, and takes
// no other part in a mesh.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// GetPeerIncarnation returns the incarnation for this node's envelopes.
func (a *Assignment) GetPeerIncarnation() uint64 {
	if a.host.Center.IsRegistered() {
		return a.host.Center.GetIncarnation()
	}
	if a.provisionalIncarnation == 0 {
		a.provisionalIncarnation = peer.MakeProvisionalIncarnation(a.host.Center.GetWallOrigin())
	}
	return a.provisionalIncarnation
}

// FindSender returns the peer that has sent envelope, or nil if neither the assignment nor a certificate names sender.
func (a *Assignment) FindSender(sender uint32, envelope *rpc.Envelope) *peer.Peer {
	if p := a.host.Peers.Find(sender); p != nil {
		return p
	}
	a.recordUnassignedSender()
	return a.addCertifiedPeer(sender, envelope.Certificates)
}

func (a *Assignment) recordUnassignedSender() {
	a.unassignedAt = a.host.Timer.Now
	a.host.Center.RequestPoll()
}

// ServeUnregistered handles a message to a node without an incarnation.
func (a *Assignment) ServeUnregistered(p *peer.Peer, message *rpc.GroupMessage) {
	if a.IsSyncCertified(p, message) {
		a.host.Log.NewGroup(message.Neighborhood).ReplyToSync(p, message.GetSync())
	} else {
		a.refuseMessage(p, message)
	}
}

// ServeFormerNeighborhood reports whether message is a Sync from a current replica of a former neighborhood, and
// then answers it.
func (a *Assignment) ServeFormerNeighborhood(p *peer.Peer, message *rpc.GroupMessage) bool {
	former, sync := a.formerNeighborhoods[message.Neighborhood], message.GetSync()
	if former == nil || sync == nil {
		return false
	}
	isReplica := slices.Contains(former.Replicas, p.Node) ||
		a.isNewerThanAssignment(sync.Certificate) && a.IsSyncCertified(p, message)
	if !isReplica {
		return false
	}
	a.host.Log.NewGroup(message.Neighborhood).ReplyToSync(p, sync)
	return true
}

// AdmitMessage returns the neighborhood of message, or refuses message and returns nil.
func (a *Assignment) AdmitMessage(p *peer.Peer, message *rpc.GroupMessage) *Neighborhood {
	n := a.neighborhoods[message.Neighborhood]
	if n != nil && message.GetSync() != nil && !n.Mesh.HasReplica(p.Node) {
		a.recordUnassignedSender()
	}
	if n == nil || !a.isPermitted(n, p, message) {
		a.refuseMessage(p, message)
		return nil
	}
	return n
}

// isPermitted reports whether p may send message about n.
func (a *Assignment) isPermitted(n *Neighborhood, p *peer.Peer, message *rpc.GroupMessage) bool {
	m, sync := n.Mesh, message.GetSync()
	switch {
	case sync == nil:
		return m.HasReplica(p.Node) || n.IsLedBy(p) || message.GetSyncReply() != nil && n.HasFormerReplica(p)
	case sync.Fence > m.State.Fence:
		return a.IsSyncCertified(p, message)
	}
	recorded := m.GetRecordedLeader()
	return sync.Fence == m.State.Fence && recorded != nil && recorded.Node == p.Node
}

// refuseMessage drops a message that the assignment does not permit. The next assignment resets the session.
func (a *Assignment) refuseMessage(p *peer.Peer, message *rpc.GroupMessage) {
	a.host.Counters.RefusedMessages++
	a.host.Peers.RecordRefusal(p)
	a.host.Center.RequestPoll()
	if message.GetAppend() != nil {
		p.ResetSession()
	} else if message.GetSync() != nil {
		replication.RefuseSync(p, message.Neighborhood)
	}
}

// HandleReplication passes an admitted message to the replication of n.
func (n *Neighborhood) HandleReplication(p *peer.Peer, message *rpc.GroupMessage) {
	if err := n.HandleMessage(n.Host.Timer.Now, p, message); err != nil {
		n.Logger.Error("invalid replication message", "peer", p.Node, "error", err)
	}
	if message.GetSyncReply() != nil {
		n.Host.ScheduleFlush(0)
		n.handleChange()
	}
}

// seeksFormerReplica reports whether this node leads, and has no connection to the former replica p. If p is
// unregistered, it sends nothing until it gets an envelope.
func (m *Mesh) seeksFormerReplica(p *peer.Peer) bool {
	return m.IsLeading() && !p.IsConnected() &&
		slices.ContainsFunc(m.Neighborhoods, func(n *Neighborhood) bool { return n.HasFormerReplica(p) })
}
