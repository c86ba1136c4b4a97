package leadership

// A follower without a route to the leader cannot pass datagrams on. It records their senders instead, which shows
// whether it could serve the meters that the leader lacks.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// sufficientHeardCount of a total's missing meters show that the link is why the leader lacks them.
	sufficientHeardCount = 8
	// probeRoundCount is the number of probes that each missing meter gets for one interval.
	probeRoundCount = 2
	probesPerTick   = 2
)

// heardMeters holds the time of each meter's last datagram.
type heardMeters map[link.Meter]time.Duration

func (h heardMeters) isHeard(s *rpc.Shortfall, slot int, since time.Duration) bool {
	heardAt, found := h[link.Meter{Neighborhood: s.Neighborhood, Epoch: uint16(s.Epoch), Slot: uint16(slot)}]
	return found && heardAt >= since
}

// countMissing returns the number of missing meters of s, and how many of those have been heard from since on.
func (h heardMeters) countMissing(s *rpc.Shortfall, since time.Duration) (missingCount, heardCount int) {
	for slot := range slotset.Set(s.MissingSlots).All() {
		if missingCount++; h.isHeard(s, slot, since) {
			heardCount++
		}
	}
	return missingCount, heardCount
}

// getCloseTime returns the monotonic time at which interval closes.
func getCloseTime(mesh *replica.Mesh, interval uint32) time.Duration {
	return mesh.Timing.CloseTime(interval).Sub(mesh.Center.GetOrigin())
}

// prober sends echoes to the meters that the leader lacks. Without a NAT they would try another replica only up to two
// deadlines after the close. Behind one they do so at once, and no echo would reach them.
type prober struct {
	mesh    *replica.Mesh
	gateway *gateway.Gateway
	// sentCount is the number of probes for interval. The next is due at sendAt.
	interval  uint32
	sentCount int
	sendAt    time.Duration
}

// sendProbes sends the next probe, if that is due.
func (p *prober) sendProbes(shortfalls []*rpc.Shortfall) {
	if len(shortfalls) == 0 || p.mesh.HasNAT() {
		return
	}
	if shortfalls[0].Interval != p.interval {
		p.interval, p.sentCount = shortfalls[0].Interval, 0
	}
	if p.mesh.Timer.WaitUntil(p.sendAt) {
		return
	}
	targets := p.listTargets(shortfalls)
	p.sendAt = p.mesh.Timer.Now + p.mesh.Timing.Tick()/probesPerTick
	if p.sentCount >= probeRoundCount*len(targets) {
		return
	}
	// Consecutive probes go to distant slots, because a street without power has adjacent ones.
	const primeStride = 8419
	meter := targets[p.sentCount*primeStride%len(targets)]
	p.sentCount++
	echo := wire.ReportRequest{
		Sequence: uint32(p.sentCount), Interval: p.interval, Generation: meter.Neighborhood.GetGeneration(p.interval),
	}
	path := gateway.Path{Address: meter.GetStoredAddress().AddrPort, Gateway: p.mesh.Node}
	p.gateway.Send(meter, path, meter.MakeHeader(wire.TypeReportRequest), echo.Append(nil))
	p.mesh.Timer.WakeBy(p.sendAt)
}

// listTargets returns the missing meters whose address this replica has.
func (p *prober) listTargets(shortfalls []*rpc.Shortfall) (targets []replica.Meter) {
	for _, n := range p.mesh.Neighborhoods {
		for _, s := range shortfalls {
			if s.Neighborhood != n.Number || !n.HasCurrentConfig() {
				continue
			}
			for slot := range slotset.Set(s.MissingSlots).All() {
				if meter, found := n.FindSlot(uint16(s.Epoch), slot); found && meter.GetStoredAddress().IsValid() {
					targets = append(targets, meter)
				}
			}
		}
	}
	return targets
}
