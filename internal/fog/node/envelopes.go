package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// HandleEnvelope processes an envelope from the authenticated node sender, and takes
// ownership of it.
func (n *Node) HandleEnvelope(sender uint32, envelope *rpc.Envelope) {
	p := n.assignment.FindSender(sender, envelope)
	if p == nil {
		return
	}
	messages, ok := p.Receive(n.host.Timer.Now, n.assignment.GetPeerIncarnation(), envelope)
	if !ok {
		return
	}
	if !n.host.Center.IsRegistered() {
		for _, message := range messages {
			n.assignment.ServeUnregistered(p, message)
		}
		return
	}
	for _, status := range envelope.Meshes {
		if m := n.findMesh(status.Mesh); m != nil && m.HasReplica(sender) {
			m.HandleStatus(sender, status)
		}
	}
	for _, message := range messages {
		n.handleMessage(p, message)
	}
	n.host.Log.MarkStored(sender, envelope.Incarnation, envelope.Batch)
	n.host.ScheduleWrite(envelope.AwaitsDisk)
}

// HandleTraffic records that the last bytes from sender arrived age ago. On a slow backhaul, one
// envelope can take longer than the time between two heartbeats.
func (n *Node) HandleTraffic(sender uint32, age time.Duration) {
	if p := n.host.Peers.Find(sender); p != nil {
		p.HandleTraffic(n.host.Timer.Now - age)
	}
}

// HandleDisconnect records that the connection from sender has closed, which
// reveals a crashed process sooner than a timeout does.
func (n *Node) HandleDisconnect(sender uint32) {
	if p := n.host.Peers.Find(sender); p != nil {
		p.Disconnect()
	}
}

func (n *Node) addLeaderStatus(p *peer.Peer, envelope *rpc.Envelope) {
	for _, m := range n.meshes {
		if m.leader != nil && m.HasReplica(p.Node) {
			envelope.Meshes = append(envelope.Meshes, m.leader.getStatus())
			envelope.AwaitsDisk = envelope.AwaitsDisk || m.leader.awaitsDisks()
		}
	}
	if n.hasLeader(func(*leader) bool { return true }) && !p.HasMessages() {
		envelope.Batch = n.host.Log.GetBatch()
	}
}

// HasPeer reports whether the assignment names node. Only HandleExchange
// changes the result.
func (n *Node) HasPeer(node uint32) bool { return n.host.Peers.Find(node) != nil }

func (n *Node) handleMessage(p *peer.Peer, message *rpc.GroupMessage) {
	if n.assignment.ServeFormerNeighborhood(p, message) ||
		n.assignment.FindNeighborhood(message.Neighborhood) == nil && n.gateway.HandleUnassigned(p, message) {
		return
	}
	switch neighborhood := n.assignment.AdmitMessage(p, message); {
	case neighborhood == nil:
	case message.GetUplink() != nil:
		n.handleRelayedUplink(neighborhood, p, message.GetUplink())
	case !n.gateway.HandleMessage(neighborhood, p, message):
		neighborhood.HandleReplication(p, message)
	}
}
