package replica

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// peer is another fog node with which this node shares a neighborhood.
type peer struct {
	node    uint32
	address string
	// heartbeat is the peer's last envelope, without its messages.
	heartbeat *rpc.Envelope
	// expiresAt is the time at which the peer counts as failed.
	expiresAt time.Duration
	// reachable means that envelopes flow in both directions.
	reachable bool
	// joinAt is the earliest time at which a working view admits the peer.
	joinAt       time.Duration
	failureCount int

	// isFollower means that the peer participates in a group that this node leads.
	// It is recomputed by every tick.
	isFollower bool

	outbox []*rpc.GroupMessage
	sendAt time.Duration
}

func (p *peer) getIncarnation() uint64 { return p.heartbeat.GetIncarnation() }

// expedite makes the next Step send an envelope to the peer.
func (p *peer) expedite() { p.sendAt = 0 }

// isReachable is false for a nil peer.
func (p *peer) isReachable() bool { return p != nil && p.reachable }

func (p *peer) canLead() bool {
	return p.isReachable() && !p.heartbeat.CenterUnreachable && !p.heartbeat.DiskStalled
}

// findPeer returns the peer with the given node number, or nil.
func (n *Node) findPeer(node uint32) *peer {
	index, found := slices.BinarySearchFunc(n.peers, node, func(p *peer, node uint32) int {
		return cmp.Compare(p.node, node)
	})
	if !found {
		return nil
	}
	return n.peers[index]
}

// HasPeer reports whether node shares a neighborhood with this node. Only
// HandleExchange changes the result.
func (n *Node) HasPeer(node uint32) bool { return n.findPeer(node) != nil }

// HandleEnvelope processes an envelope from the authenticated node sender.
func (n *Node) HandleEnvelope(sender uint32, envelope *rpc.Envelope) {
	p := n.findPeer(sender)
	if p == nil || envelope.Incarnation < p.getIncarnation() {
		return
	}
	if envelope.Incarnation > p.getIncarnation() {
		n.setReachable(p, false)
		p.joinAt, p.failureCount, p.sendAt = 0, 0, 0
	} else if n.now >= p.expiresAt {
		p.expedite()
	}
	if !slices.Equal(envelope.Reachable, p.heartbeat.GetReachable()) ||
		envelope.CenterUnreachable != p.heartbeat.GetCenterUnreachable() {
		n.scheduleTick(n.now)
	}
	p.heartbeat = &rpc.Envelope{
		Incarnation: envelope.Incarnation, Reachable: envelope.Reachable,
		CenterUnreachable: envelope.CenterUnreachable, DiskStalled: envelope.DiskStalled,
		MeterLinkDown:     envelope.MeterLinkDown,
		MeterLinkUnstable: envelope.MeterLinkUnstable,
	}
	period := min(time.Duration(envelope.NextWithinMs)*time.Millisecond, n.tuning.idleHeartbeat)
	p.expiresAt = n.now + period + n.tuning.failureTimeout - n.tuning.heartbeat
	// Messages for an earlier incarnation must not apply: a delayed session would
	// put a view's marker on a disk that lacks the view's records.
	if n.setReachable(p, envelope.ReceiverIncarnation == n.incarnation); !p.reachable {
		return
	}
	for _, message := range envelope.Messages {
		if g := n.groupsByID[message.Neighborhood]; g != nil {
			g.handleMessage(p, message)
		}
	}
}

// HandleDisconnect records that the connection from sender has closed, which
// reveals a crashed process sooner than a timeout does.
func (n *Node) HandleDisconnect(sender uint32) {
	if p := n.findPeer(sender); p != nil {
		p.expiresAt = n.now
		n.setReachable(p, false)
	}
}

func (n *Node) updatePeers() {
	for _, p := range n.peers {
		p.isFollower = false
		if p.reachable && n.isDue(p.expiresAt) {
			n.setReachable(p, false)
		}
	}
}

func (n *Node) setReachable(p *peer, reachable bool) {
	if p.reachable == reachable {
		return
	}
	n.Logger.Info("peer reachability changed", "peer", p.node, "reachable", reachable)
	if p.reachable = reachable; !reachable {
		p.outbox = nil
		n.delayJoin(p)
	}
	n.scheduleTick(n.now)
	n.announceStatus()
}

// delayJoin keeps a peer that fails repeatedly out of views for a growing time.
func (n *Node) delayJoin(p *peer) {
	if n.now < p.joinAt {
		return
	}
	if n.now-p.joinAt > n.timing.Deadline {
		p.failureCount = 0
	}
	p.joinAt = n.now + computeBackoff(n.tuning.failureTimeout, p.failureCount, n.timing.Deadline)
	p.failureCount++
}

// announceStatus makes the next Step send a heartbeat to every peer.
func (n *Node) announceStatus() {
	for _, p := range n.peers {
		p.expedite()
	}
}

// getHeartbeatPeriod returns the time within which a peer is promised the next envelope.
func (n *Node) getHeartbeatPeriod(isAwaited bool) time.Duration {
	switch {
	case !n.activity.busy:
		return n.tuning.idleHeartbeat
	case isAwaited:
		return n.tuning.heartbeat
	}
	return min(n.tuning.stallTimeout, n.tuning.idleHeartbeat)
}

// health is the part of a heartbeat whose change is announced at once.
type health struct{ centerUnreachable, diskStalled, meterLinkDown, meterLinkUnstable bool }

// emitEnvelopes sends queued messages and due heartbeats, and returns the time
// of the next heartbeat.
func (n *Node) emitEnvelopes() time.Duration {
	if current := (health{
		n.isCenterUnreachable(), n.isDiskStalled(), n.isLosingDatagrams(), n.isLinkUnstable(),
	}); current != n.health {
		n.health = current
		n.announceStatus()
	}
	// A heartbeat that is nearly due shares this wake-up.
	shortestPeriod := n.getHeartbeatPeriod(true)
	nextAt, dueBefore, cycleEnded := never, n.now+shortestPeriod/10, n.endCycle()
	if cycleEnded {
		dueBefore += n.tuning.linger
	} else if n.batching.flushAt == never && !n.batching.awaitsEnvelopes {
		dueBefore += shortestPeriod / 3
	}
	for _, p := range n.peers {
		// A total waits for a failed leader's detection. Only acks wait for a follower's,
		// and it then has confirmations to send.
		period := n.getHeartbeatPeriod(p.isFollower || len(p.outbox) > 0)
		isDue := p.sendAt < dueBefore || p.sendAt > n.now+period || cycleEnded && len(p.outbox) > 0
		for ; isDue; isDue = len(p.outbox) > 0 {
			envelope := n.newHeartbeat(p, period)
			count := 0
			for size := 0; count < len(p.outbox) && size < maxEnvelopeSize; count++ {
				size += p.outbox[count].SizeVT()
			}
			envelope.Messages, p.outbox = p.outbox[:count:count], p.outbox[count:]
			n.output.Envelopes = append(n.output.Envelopes, Envelope{
				Node: p.node, Address: p.address, Message: envelope,
			})
			p.sendAt = n.now + period
		}
		nextAt = min(nextAt, p.sendAt)
	}
	return nextAt
}

func (n *Node) newHeartbeat(receiver *peer, period time.Duration) *rpc.Envelope {
	envelope := &rpc.Envelope{
		Incarnation:       n.incarnation,
		NextWithinMs:      uint32(period.Milliseconds()),
		CenterUnreachable: n.health.centerUnreachable,
		DiskStalled:       n.health.diskStalled,
		MeterLinkDown:     n.health.meterLinkDown,
		MeterLinkUnstable: n.health.meterLinkUnstable,
	}
	if n.now < receiver.expiresAt {
		envelope.ReceiverIncarnation = receiver.getIncarnation()
	}
	for _, p := range n.peers {
		if p.reachable {
			envelope.Reachable = append(envelope.Reachable, p.node)
		}
	}
	return envelope
}
