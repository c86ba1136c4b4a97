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
	g := a.neighborhoods[message.Neighborhood]
	if g != nil && message.GetSync() != nil && !g.Mesh.HasReplica(p.Node) {
		a.recordUnassignedSender()
	}
	if g == nil || !a.isPermitted(g, p, message) {
		a.refuseMessage(p, message)
		return nil
	}
	return g
}

// isPermitted reports whether p may send message about g.
func (a *Assignment) isPermitted(g *Neighborhood, p *peer.Peer, message *rpc.GroupMessage) bool {
	m, sync := g.Mesh, message.GetSync()
	switch {
	case sync == nil:
		return m.HasReplica(p.Node) || g.IsLedBy(p) || message.GetSyncReply() != nil && g.HasFormerReplica(p)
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

// HandleReplication passes an admitted message to the replication of g.
func (g *Neighborhood) HandleReplication(p *peer.Peer, message *rpc.GroupMessage) {
	if err := g.HandleMessage(g.Host.Timer.Now, p, message); err != nil {
		g.Logger.Error("invalid replication message", "peer", p.Node, "error", err)
	}
	if message.GetSyncReply() != nil {
		g.Host.ScheduleFlush(0)
		g.handleChange()
	}
}

// SeeksFormerReplica reports whether this node leads, and has no connection to the former replica p. If p is
// unregistered, it sends nothing until it gets an envelope.
func (m *Mesh) SeeksFormerReplica(p *peer.Peer) bool {
	return m.IsLeading() && !p.IsConnected() &&
		slices.ContainsFunc(m.Neighborhoods, func(g *Neighborhood) bool { return g.HasFormerReplica(p) })
}
