package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// probing decides when a leader probes its meters, and which.
type probing struct {
	lastRoundAt, nextRoundAt time.Duration
	// controls are the probes that accompany unicast requests until controlsExpireAt.
	controls         []*bool
	controlsExpireAt time.Duration
	// controlledCount is the number of requests that have shared them.
	controlledCount int
	// cursor rotates through the neighborhoods and their meters.
	cursor int
}

// getProbeTime returns the time of the next round: when requests go unanswered, when a
// decision needs evidence that the link works, or when the meters' time is in question.
func (l *leader) getProbeTime() time.Duration {
	at := never
	if since, found := l.monitor.GetUnansweredSince(); found {
		at = since + l.monitor.GetTimeout()
	}
	for _, t := range l.totals {
		if t.isCollecting {
			at = min(at, t.GetProbeTime(l.getConditions(t)))
		}
	}
	switch sampledAt, found := l.meterClock.GetSampleTime(); {
	case l.isBehindMeters() || !l.origin.Equal(l.node.clock.origin):
		at = min(at, sampledAt+l.timing.RadioTimeout())
	case len(l.totals) > 0 && (!found || l.node.now > sampledAt+4*l.timing.Interval):
		// By then meters behind a NAT can be reached too.
		at = min(at, l.getCloseTime(l.totals[len(l.totals)-1].interval)+l.timing.Burst()/4)
	}
	return max(at, l.probing.nextRoundAt)
}

// probeMeters sends a round of probes if one is due. After an unanswered round it uses the
// next replica as the gateway, because the fault may be in this node's own link.
func (l *leader) probeMeters() {
	now, p := l.node.now, &l.probing
	if now < l.getProbeTime() {
		return
	}
	// Probes do not wait for airtime, and an idle link can answer faster than its nominal rate
	// carries a round. Rounds at that timeout would book the mesh for longer than they last.
	roundCost := 2 * link.ClockSampleCount * l.scheduler.GetCost(wire.Overhead+wire.ProbeReplySize)
	delay := max(l.monitor.GetTimeout(), 2*l.scheduler.GetAirtime(roundCost))
	if since, found := l.monitor.GetUnansweredSince(); found && since <= p.lastRoundAt {
		l.rotateGateway()
		delay = max(delay, min((now-since)/16, l.timing.MaxBackoff()/4))
	}
	l.sendProbes(link.ClockSampleCount)
	l.monitor.AddRequest(now) // without any meter to probe, the link counts as down too
	p.lastRoundAt, p.nextRoundAt = now, now+delay
}

// selectDefaultGateway returns this node, unless it has only just become a replica. Meters drop
// the datagrams of a node that is not in their route, and would seem absent.
func (l *leader) selectDefaultGateway() uint32 {
	// On a slow mesh, about 1% of the meters need more than RouteDelayIntervals.
	const sufficientAge = 4 * deployment.RouteDelayIntervals
	gateway := l.node.Node
	for _, p := range l.mesh.peers {
		if p.IsReachable() && l.getRouteAge(gateway) < min(l.getRouteAge(p.Node), sufficientAge) {
			gateway = p.Node
		}
	}
	return gateway
}

// getRouteAge returns the number of intervals for which replica has been in every route of the mesh.
func (l *leader) getRouteAge(replica uint32) uint32 {
	index, since := slices.Index(l.mesh.state.Mesh.Replicas, replica), uint32(0)
	for _, g := range l.mesh.groups {
		// An interval in the future comes from a wrong clock.
		if index < len(g.replicaSince) && g.replicaSince[index] <= l.openInterval+1 {
			since = max(since, g.replicaSince[index])
		}
	}
	return l.openInterval - min(since, l.openInterval)
}

func (l *leader) rotateGateway() {
	replicas := l.mesh.state.Mesh.Replicas
	for offset := range replicas {
		node := replicas[(slices.Index(replicas, l.gateway)+1+offset)%len(replicas)]
		if node == l.node.Node || l.node.findPeer(node).IsReachable() {
			l.setGateway(node)
			return
		}
	}
}

func (l *leader) setGateway(node uint32) {
	if node != l.gateway {
		l.conditions.GatewaySince = l.node.now
		l.node.center.requestPoll() // the same fault may have cut this node off from the center
	}
	l.gateway, l.probing.controlsExpireAt = node, 0
	l.scheduler.ResetBaseDelay()
}

// requestControls returns the controls of a batch of requestCount unicast requests. Small batches
// share them if they are sent at once or, on a slow mesh, within one timeout.
func (l *leader) requestControls(requestCount int) []*bool {
	p := &l.probing
	p.controlledCount += requestCount
	if l.node.now >= p.controlsExpireAt || !l.isScheduled && p.controlledCount > maxUnicastBatchSize {
		p.controls, p.controlledCount, p.controlsExpireAt = nil, requestCount, l.node.now+1
		if l.isScheduled {
			p.controlsExpireAt = l.node.now + l.monitor.GetTimeout()
		}
		for _, probe := range l.sendProbes(collection.ControlCount) {
			p.controls = append(p.controls, &probe.IsAnswered)
		}
	}
	return p.controls
}

// sendProbes sends up to count probes.
func (l *leader) sendProbes(count int) (probes []*link.Probe) {
	for range count {
		probe := l.monitor.StartProbe(l.node.now, l.selectAnyMeter)
		if probe == nil {
			break
		}
		m, found := l.node.groups[probe.Meter.Neighborhood].findSlot(probe.Meter.Epoch, int(probe.Meter.Slot))
		if !found {
			continue
		}
		if to, found := l.selectPath(m); found {
			l.sendProbe(m, to, probe)
			probes = append(probes, probe)
		}
	}
	return probes
}

func (l *leader) sendProbe(m meter, to path, probe *link.Probe) {
	l.transmit(scheduler.ClassControl, m, to, m.makeHeader(wire.TypeProbe), wire.Probe{Nonce: probe.Nonce}.Append(nil))
	l.book(scheduler.ClassControl, l.scheduler.GetCost(wire.Overhead+wire.ProbeReplySize))
}

// selectAnyMeter returns a meter whose address is known. Consecutive calls select other
// neighborhoods and distant slots, because a dark street occupies adjacent ones.
func (l *leader) selectAnyMeter() (_ link.Meter, found bool) {
	const primeStride = 8419
	groups := l.mesh.groups
	for range groups {
		l.probing.cursor++
		g, round := groups[l.probing.cursor%len(groups)], l.probing.cursor/len(groups)
		if g.config == nil {
			continue
		}
		for _, e := range slices.Backward(g.config.epochs) {
			slotCount := len(e.roster.Members)
			for offset := range slotCount {
				m := meter{g, e, (round%slotCount*primeStride + offset) % slotCount}
				if m.getStoredAddress().IsValid() {
					return m.getID(), true
				}
			}
		}
	}
	return link.Meter{}, false
}

func (l *leader) handleProbeReply(u uplink, reply wire.ProbeReply) (_ Disposition, isRequested bool) {
	now := l.node.now
	delay, ok := l.monitor.FinishProbe(now, u.getID(), reply.Nonce)
	if !ok {
		return Replayed, false
	}
	l.monitor.AddRoundTrip(delay)
	// The round may have begun before the round trip was measured.
	l.probing.nextRoundAt = min(l.probing.nextRoundAt, l.probing.lastRoundAt+l.monitor.GetTimeout())
	if u.from.gateway != l.gateway && u.from.gateway == l.selectDefaultGateway() {
		l.setGateway(u.from.gateway) // its link was only slow, and relaying costs several times as much
	}
	l.meterClock.AddSample(now-delay/2, reply.Time)
	return Accepted, true
}
