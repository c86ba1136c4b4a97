package replica

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// linkMonitor tells meters that have dropped out from a meter link that is down.
// Missing reports look the same in both cases, but only a dropout may withhold a
// total. So while a total is below the privacy floor, the node needs fresh
// datagrams from some meter, of any neighborhood, and probes for them.
type linkMonitor struct {
	// silence is the time spent below the floor since the last fresh datagram.
	silence time.Duration
	// probeCount is the number of probe rounds during silence.
	probeCount int
	// nonce is that of the last probe round. It never repeats.
	nonce uint64
	// cursor rotates through the neighborhoods and their meters.
	cursor int

	// unstableUntil is the time until which peers are told of missed probes.
	unstableUntil time.Duration
	// overloadedUntil is the time until which the last HandleOverload is in effect.
	overloadedUntil time.Duration
	// lastRelayAt is the last time at which another replica relayed a report.
	lastRelayAt time.Duration

	// The time and sender of the last fresh datagram.
	lastContactAt time.Duration
	lastGroup     *group
	lastMeter     meterID
	lastAddress   netip.AddrPort
}

func (n *Node) isLinkDown() bool { return n.link.silence > n.getMaxSilence() }

// HandleOverload records that datagrams arrive faster than the node reads them, so
// that the socket may drop some.
func (n *Node) HandleOverload() {
	n.stats.Overloads++
	n.link.overloadedUntil = n.now + n.tuning.failureTimeout/2
}

// isLosingDatagrams reports whether a report sent to this node now may be lost
// through no fault of its meter.
func (n *Node) isLosingDatagrams() bool { return n.isLinkDown() || n.now < n.link.overloadedUntil }

func (n *Node) getMaxSilence() time.Duration { return 3 * n.timing.RadioTimeout() }

// isGatewaySuspect reports whether a share request should first go through another
// replica than node. A wrong guess costs one relay, and a missed failure a timeout.
func (n *Node) isGatewaySuspect(node uint32) bool {
	if node == n.Node {
		// Nothing has arrived since the first attempt of the last relayed report.
		return n.isLinkDown() || n.link.lastRelayAt-n.link.lastContactAt > n.timing.FirstRetryDelay()*3/4
	}
	p := n.findPeer(node)
	return p.isReachable() && (p.heartbeat.MeterLinkDown || p.heartbeat.CenterUnreachable)
}

// hasMissedProbes reports whether two rounds of probes are unanswered.
func (n *Node) hasMissedProbes() bool { return n.link.silence > 2*n.timing.RadioTimeout() }

func (n *Node) isLinkUnstable() bool { return n.hasMissedProbes() || n.now < n.link.unstableUntil }

// discountSilence subtracts the service that was counted during a silence with
// missed probes, unless a majority of the replicas has stable links. Otherwise links
// whose outages each end before isLinkDown would count as always up, and their
// totals would be withheld.
func (n *Node) discountSilence() {
	if !n.hasMissedProbes() {
		return
	}
	n.link.unstableUntil = n.now + n.timing.Deadline
	isStable := func(node uint32) bool {
		p := n.findPeer(node)
		return p.isReachable() && !p.heartbeat.MeterLinkUnstable
	}
	counted := min(n.link.silence, n.getMaxSilence())
	for _, g := range n.groups {
		for _, c := range g.collections {
			if !g.hasMajority(isStable) {
				c.service.discount(counted)
			}
		}
	}
}

// recordContact records a datagram that cannot have been a replay.
func (g *group) recordContact(meter meterID, address netip.AddrPort) {
	g.node.discountSilence()
	m := &g.node.link
	m.lastContactAt = g.node.now
	m.silence, m.probeCount, m.lastGroup, m.lastMeter, m.lastAddress = 0, 0, g, meter, address
}

func (g *group) handleProbeReply(meter meterID, source netip.AddrPort, body []byte) Disposition {
	const validRoundCount = 4
	probe, err := wire.ParseProbe(body)
	if err != nil {
		return Malformed
	}
	if g.node.link.nonce-probe.Nonce >= validRoundCount {
		return Replayed
	}
	g.recordContact(meter, source)
	return Accepted
}

func (n *Node) monitorLink(elapsed time.Duration) {
	m := &n.link
	if !n.activity.belowFloor {
		return
	}
	// The first probe follows a silence of RadioTimeout, and the others follow at
	// half of that.
	if m.silence += elapsed; m.silence < time.Duration(m.probeCount+2)*n.timing.RadioTimeout()/2 {
		return
	}
	m.nonce = max(m.nonce+1, n.incarnation<<32)
	body := wire.Probe{Nonce: m.nonce}.Append(nil)
	m.probeCount++
	if g := m.lastGroup; g != nil && !g.closed {
		if g.sendToMeter(m.lastMeter, path{address: m.lastAddress, gateway: n.Node}, wire.TypeProbe,
			body); m.probeCount == 1 {
			return
		}
	}
	for range escalatedProbeCount {
		m.cursor++
		n.groups[m.cursor%len(n.groups)].probeMeter(m.cursor/len(n.groups), body)
	}
}

// probeMeter probes one meter whose address is known. Consecutive values of
// cursor select distant slots, because a dark street occupies adjacent ones.
func (g *group) probeMeter(cursor int, body []byte) {
	const primeStride = 8419
	if g.config == nil {
		return
	}
	for index := range g.config.epochs {
		e := g.config.epochs[(cursor+index)%len(g.config.epochs)]
		slotCount := len(e.roster.Members)
		for offset := range slotCount {
			meter := meterID{epoch: e.roster.Epoch, slot: uint16((cursor%slotCount*primeStride + offset) % slotCount)}
			if to, found := g.findPath(meter); found {
				g.sendToMeter(meter, path{address: to.address, gateway: g.node.Node}, wire.TypeProbe, body)
				return
			}
		}
	}
}
