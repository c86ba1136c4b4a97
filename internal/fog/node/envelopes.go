package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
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

// emitEnvelopes sends the due heartbeats and, after a flush, the queued messages.
func (n *Node) emitEnvelopes(isFlushed bool) {
	if n.host.Peers.AnnounceHealth(n.host.Center.IsUnreachable()) {
		n.host.Logger.Info("reachability changed", "peers", n.host.Peers.Announced.Reachable, "center",
			!n.host.Center.IsUnreachable())
	}
	// A heartbeat that is due before the next flush shares the wake-up of this one.
	dueBefore := n.host.Timer.Now
	if isFlushed && n.host.FlushAt != wakeup.Never {
		dueBefore = n.host.FlushAt - 1
	}
	for _, p := range n.host.Peers.All {
		period, durableBatch := n.getHeartbeatPeriod(p), n.host.Log.GetDurableBatch(p.Node)
		isDue := p.SendAt <= dueBefore || p.SendAt > n.host.Timer.Now+period+n.host.Delays.Heartbeat ||
			isFlushed && p.HasMessages() ||
			p.Heartbeat.GetAwaitsDisk() && durableBatch != p.ConfirmedBatch
		for ; isDue; isDue = p.HasMessages() {
			envelope := p.TakeEnvelope(n.host.Timer.Now, n.assignment.GetPeerIncarnation(), period)
			envelope.CenterUnreachable, envelope.Reachable =
				n.host.Peers.Announced.IsCenterUnreachable, n.host.Peers.Announced.Reachable
			envelope.DurableBatch, p.ConfirmedBatch = durableBatch, durableBatch
			n.addLeaderStatus(p, envelope)
			if envelope.ReceiverIncarnation == 0 {
				envelope.Certificates = n.assignment.ListCertificates(p)
			}
			n.output.Envelopes = append(n.output.Envelopes, Envelope{
				Node: p.Node, Address: p.Address, Message: envelope,
			})
		}
		n.host.Timer.WakeBy(p.SendAt)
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

// getHeartbeatPeriod returns the time within which p is promised the next envelope. It is
// short only while a shared mesh is collecting, and an idle period ends at the next close.
func (n *Node) getHeartbeatPeriod(p *peer.Peer) time.Duration {
	period := n.host.Delays.IdlePeriod
	for _, m := range n.meshes {
		if m.HasReplica(p.Node) || m.SeeksFormerReplica(p) {
			period = min(period, m.heartbeatPeriod)
		}
	}
	return period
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
