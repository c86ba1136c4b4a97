package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// HandleEnvelope processes an envelope from the authenticated node sender, and takes
// ownership of it.
func (n *Node) HandleEnvelope(sender uint32, envelope *rpc.Envelope) {
	p := n.findPeer(sender)
	if p == nil {
		n.unassignedAt = n.timer.Now
		n.center.RequestPoll()
		if p = n.addCertifiedPeer(sender, envelope.Certificates); p == nil {
			return
		}
	}
	messages, ok := p.Receive(n.timer.Now, n.getPeerIncarnation(), envelope)
	if !ok {
		return
	}
	if !n.center.IsRegistered() {
		for _, message := range messages {
			n.serveUnregistered(p, message)
		}
		return
	}
	for _, status := range envelope.Meshes {
		if m := n.findMesh(status.Mesh); m != nil && m.hasReplica(sender) {
			m.handleStatus(sender, status)
		}
	}
	for _, message := range messages {
		n.handleMessage(p, message)
	}
	n.log.MarkStored(sender, envelope.Incarnation, envelope.Batch)
	n.scheduleWrite(envelope.AwaitsDisk)
}

func (n *Node) handleMessage(p *peer.Peer, message *rpc.GroupMessage) {
	if n.serveFormerGroup(p, message) {
		return
	}
	g := n.groups[message.Neighborhood]
	if g == nil && n.serveRelayGroup(p, message) {
		return
	}
	if g != nil && message.GetSync() != nil && !g.mesh.hasReplica(p.Node) {
		n.unassignedAt = n.timer.Now
		n.center.RequestPoll()
	}
	if g == nil || !g.acceptsMessage(p, message) {
		n.refuseMessage(p, message)
		return
	}
	switch kind := message.Kind.(type) {
	case *rpc.GroupMessage_Uplink:
		g.handleRelayedUplink(p, kind.Uplink)
	case *rpc.GroupMessage_Downlink:
		g.handleRelayedDownlink(kind.Downlink)
	case *rpc.GroupMessage_MemberKeysRequest:
		g.sendMemberKeys(p, kind.MemberKeysRequest)
	case *rpc.GroupMessage_MemberKeys:
		g.handleMemberKeys(p, kind.MemberKeys)
	default:
		if err := g.HandleMessage(n.timer.Now, p, message); err != nil {
			g.logger.Error("invalid replication message", "peer", p.Node, "error", err)
		}
		if message.GetSyncReply() != nil {
			n.scheduleFlush(0)
			g.handleChange()
		}
	}
}

// HandleTraffic records that the last bytes from sender arrived age ago. On a slow backhaul, one
// envelope can take longer than the time between two heartbeats.
func (n *Node) HandleTraffic(sender uint32, age time.Duration) {
	if p := n.findPeer(sender); p != nil {
		p.HandleTraffic(n.timer.Now - age)
	}
}

// HandleDisconnect records that the connection from sender has closed, which
// reveals a crashed process sooner than a timeout does.
func (n *Node) HandleDisconnect(sender uint32) {
	if p := n.findPeer(sender); p != nil {
		p.Disconnect()
	}
}

func (n *Node) expirePeers() {
	for _, p := range n.peers {
		if p.IsConnected() && n.timer.Now >= p.GetExpiry() {
			p.Disconnect()
		} else if p.IsConnected() {
			n.timer.WakeBy(p.GetExpiry())
		}
	}
}

type health struct {
	isCenterUnreachable bool
	reachable           []uint32
}

// announceHealth makes an envelope to every peer due if the node's health has changed.
func (n *Node) announceHealth() {
	reachable := make([]uint32, 0, 16)
	for _, p := range n.peers {
		if p.IsReachable() {
			reachable = append(reachable, p.Node)
		}
	}
	isCenterUnreachable := n.center.IsUnreachable()
	if isCenterUnreachable == n.announced.isCenterUnreachable && slices.Equal(reachable, n.announced.reachable) {
		return
	}
	n.announced = health{isCenterUnreachable, slices.Clone(reachable)}
	n.Logger.Info("reachability changed", "peers", n.announced.reachable, "center", !isCenterUnreachable)
	for _, p := range n.peers {
		p.Expedite()
	}
}

// emitEnvelopes sends the due heartbeats and, after a flush, the queued messages.
func (n *Node) emitEnvelopes(isFlushed bool) {
	n.announceHealth()
	// A heartbeat that is due before the next flush shares the wake-up of this one.
	dueBefore := n.timer.Now
	if isFlushed && n.flushAt != wakeup.Never {
		dueBefore = n.flushAt - 1
	}
	for _, p := range n.peers {
		period, durableBatch := n.getHeartbeatPeriod(p), n.log.GetDurableBatch(p.Node)
		isDue := p.SendAt <= dueBefore || p.SendAt > n.timer.Now+period+n.delays.Heartbeat ||
			isFlushed && p.HasMessages() ||
			p.Heartbeat.GetAwaitsDisk() && durableBatch != p.ConfirmedBatch
		for ; isDue; isDue = p.HasMessages() {
			envelope := p.TakeEnvelope(n.timer.Now, n.getPeerIncarnation(), period)
			envelope.CenterUnreachable, envelope.Reachable = n.announced.isCenterUnreachable, n.announced.reachable
			envelope.DurableBatch, p.ConfirmedBatch = durableBatch, durableBatch
			n.addLeaderStatus(p, envelope)
			if envelope.ReceiverIncarnation == 0 {
				envelope.Certificates = n.listCertificates(p)
			}
			n.output.Envelopes = append(n.output.Envelopes, Envelope{
				Node: p.Node, Address: p.Address, Message: envelope,
			})
		}
		n.timer.WakeBy(p.SendAt)
	}
}

func (n *Node) addLeaderStatus(p *peer.Peer, envelope *rpc.Envelope) {
	for _, m := range n.meshes {
		if m.leader != nil && m.hasReplica(p.Node) {
			envelope.Meshes = append(envelope.Meshes, m.leader.getStatus())
			envelope.AwaitsDisk = envelope.AwaitsDisk || m.leader.awaitsDisks()
		}
	}
	if n.hasLeader(func(*leader) bool { return true }) && !p.HasMessages() {
		envelope.Batch = n.log.GetBatch()
	}
}

// getHeartbeatPeriod returns the time within which p is promised the next envelope. It is
// short only while a shared mesh is collecting, and an idle period ends at the next close.
func (n *Node) getHeartbeatPeriod(p *peer.Peer) time.Duration {
	period := n.delays.IdlePeriod
	for _, m := range n.meshes {
		if m.hasReplica(p.Node) || m.seeksFormerReplica(p) {
			period = min(period, m.heartbeatPeriod)
		}
	}
	return period
}
