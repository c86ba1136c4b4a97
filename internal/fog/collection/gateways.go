package collection

// A route can fail between one replica and the whole mesh, one collector or one meter. A gateway index selects the
// replica that sends: 0 is the leader's default, and higher ones cycle through the others. Each close resets them.

import "time"

// defaultGatewayAttempts is the number of consecutive timeouts after which a meter is asked through other replicas.
const defaultGatewayAttempts = 2

// collectorGateway is the state of a collector's search for a replica that reaches it.
type collectorGateway struct {
	index uint8
	// activeAt is the time of the last answer or change of index.
	activeAt time.Duration
	// bypassCount is the number of answers through other replicas since the last one through this, at confirmedAt.
	bypassCount int
	confirmedAt time.Duration
}

// rotateGateway selects the next replica, unless the current one has had less than two timeouts.
func (c *Collector) rotateGateway() {
	if now := c.mesh.now; now >= c.gateway.activeAt+2*c.GetTimeout() {
		c.gateway = collectorGateway{index: c.gateway.index + 1, activeAt: now}
	}
}

// probeFurtherGateways follows an echo through another gateway. With more than three replicas it also tries the next
// ones, so that a majority has failed before the collector counts as cut off.
func (c *Collector) probeFurtherGateways() {
	first := c.gateway.index
	for offset := 1; offset < c.mesh.ReplicaCount/2 && c.IsDown(); offset++ {
		c.gateway.index++
		c.sendEchoes(1)
	}
	c.gateway.index = first
}

// GetGatewayIndex returns the index of the replica that is expected to reach the meter.
func (meter *Meter) GetGatewayIndex() int {
	if c := meter.collector; c != nil && (!meter.hasOwnGateway || c.IsSilent()) {
		return int(c.gateway.index)
	}
	return int(meter.gatewayIndex)
}

// GetNextGatewayIndex returns the index of the replica that sends the next datagram to the meter.
func (meter *Meter) GetNextGatewayIndex() int {
	if meter.collector == nil || meter.collector.IsSilent() {
		return meter.GetGatewayIndex()
	}
	offset := max(meter.GetTimeoutCount()+1-defaultGatewayAttempts, 0)
	// A full link has time for few requests, so the replicas that have failed for the whole collector come last.
	c, count := meter.collector, meter.Epoch.mesh.ReplicaCount
	if failedCount := int(c.gateway.index); failedCount < count && !meter.hasOwnGateway && offset <= count &&
		c.HasQueued() {
		offset %= count - failedCount
	}
	return int(uint8(meter.GetGatewayIndex() + offset))
}

// confirmGateway follows the answer to a request that the replica with gatewayIndex has sent.
func (meter *Meter) confirmGateway(gatewayIndex uint8) {
	c := meter.collector
	if c.IsDown() && gatewayIndex-c.gateway.index < uint8(c.mesh.ReplicaCount/2) {
		c.gateway.index = gatewayIndex
	}
	meter.followAnswer(gatewayIndex)
	meter.gatewayIndex, meter.hasOwnGateway = gatewayIndex, gatewayIndex != c.gateway.index
	meter.liveness.ResetTimeouts()
	if !c.isBypassed(gatewayIndex) {
		c.gateway.activeAt = c.mesh.now
	}
}

// isBypassed reports whether an answer through gatewayIndex leaves the collector's own gateway in doubt, which has
// brought none for a timeout. The retries of a few meters would otherwise keep a failed one in use. Behind a NAT each
// meter's binding selects its gateway.
func (c *Collector) isBypassed(gatewayIndex uint8) bool {
	m, g := c.mesh, &c.gateway
	isOther := int(gatewayIndex)%max(m.ReplicaCount, 1) != int(g.index)%max(m.ReplicaCount, 1)
	return isOther && m.now >= g.confirmedAt+c.GetTimeout() && !c.IsDown() && !m.policy.NeedsBinding()
}

// followAnswer replaces a gateway that brings no answer while the retries through another do. Those answers keep the
// link from counting as down, and each meter would lose its first requests. A meter that returns after many timeouts,
// or already has its own gateway, shows nothing. See journal/bugs/collection/retries-hide-failed-gateway.md.
func (meter *Meter) followAnswer(gatewayIndex uint8) {
	const maxBypassCount = 4
	c := meter.collector
	g, now, count := &c.gateway, c.mesh.now, max(c.mesh.ReplicaCount, 1)
	switch {
	case int(gatewayIndex)%count == int(g.index)%count:
		g.bypassCount, g.confirmedAt = 0, now
	case meter.hasOwnGateway || meter.isUnresponsive():
	default:
		if g.bypassCount++; g.bypassCount >= maxBypassCount && now >= g.confirmedAt+2*c.GetTimeout() {
			g.index, g.bypassCount, g.confirmedAt = gatewayIndex, 0, now
		}
	}
}

func (m *Mesh) resetGateways() {
	for _, c := range m.collectors {
		c.gateway.index = 0
	}
	for _, e := range m.epochs {
		for _, meter := range e.meters {
			meter.hasOwnGateway = false
		}
	}
}
