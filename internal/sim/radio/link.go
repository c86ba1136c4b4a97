// Package radio models the link between meters and their fog nodes: an unlimited link, a single
// channel or a multi-hop mesh, each with or without a NAT. The simulator of real processes and
// the deterministic simulation both use it.
package radio

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/multihop"
)

// Link is the meters of one collector, or of one single channel. They are numbered from 0.
// It starts without a limit, until SetLimited. It is not safe for concurrent use.
type Link struct {
	// onParentChange is optional, and is called only for a meter that can relay.
	onParentChange func(meter int)
	// Channel may be replaced by that of another link, on which the rest of the same mesh runs.
	Channel *Channel

	config     Config
	clock      events.Clock
	random     *rand.Rand
	isLimited  bool
	rateFactor float64
	// hops is nil without Config.Multihop.
	hops        *multihop.Mesh
	meterCount  int
	isNonRelay  map[int]bool
	natBindings map[int][]natBinding
}

type natBinding struct {
	server netip.AddrPort
	expiry time.Duration
}

// Transmission is what a link knows of a datagram when it is sent.
type Transmission struct {
	// Airtime is that of one attempt on one hop. It is 0 without a limit.
	Airtime time.Duration
	// IsRefused means that the queue of a single channel is full, and IsLost that Config.Loss has
	// struck. A multi-hop mesh drops datagrams later, and counts them in GetStats.
	IsRefused, IsLost bool
}

// newLink returns a link whose random draws follow from seed.
func newLink(config Config, meterCount int, clock events.Clock, seed uint64) *Link {
	l := &Link{
		config: config, clock: clock, random: rand.New(rand.NewPCG(seed, 2)), rateFactor: 1,
		Channel: &Channel{}, isNonRelay: map[int]bool{}, natBindings: map[int][]natBinding{},
	}
	if settings := config.Multihop; settings != nil {
		l.config = Config{NATTimeout: config.NATTimeout, Multihop: settings}
		l.hops = multihop.New(multihop.Config{
			MeterCount: meterCount, BitsPerSecond: 1000 * settings.PHYKbps, IsInterleaved: settings.Interleaved,
			HasFixedRepair: settings.Repair == RepairFixed, Radius: settings.Radius,
			OnParentChange: l.notifyParentChange,
		}, fastClock{clock, max(settings.Speedup, 1)}, seed)
	}
	for range meterCount {
		l.registerMeter()
	}
	return l
}

// addMeter installs one more meter, and returns its number.
func (l *Link) addMeter() int {
	if l.hops != nil {
		l.hops.AddMeter()
	}
	return l.registerMeter()
}

func (l *Link) registerMeter() int {
	// The firmware follows from the number alone, so that a run can start from the key setup of another seed.
	if l.hops != nil && rand.New(rand.NewPCG(uint64(l.meterCount), 3)).Float64() < l.config.Multihop.NonRelayFraction {
		l.isNonRelay[l.meterCount] = true
	}
	l.meterCount++
	return l.meterCount - 1
}

// SetLimited applies the single channel or the multi-hop mesh from now on.
func (l *Link) SetLimited() { l.isLimited = true }

// SetLoss replaces Config.Loss of a link without hops.
func (l *Link) SetLoss(loss float64) { l.config.Loss = loss }

// SetRateFactor leaves the link a fraction of its nominal rate.
func (l *Link) SetRateFactor(factor float64) {
	if l.rateFactor = factor; l.hops != nil {
		l.hops.SetRateFactor(factor)
	}
}

// SetDark stops or resumes a meter's forwarding of other meters' datagrams. The caller
// suppresses the meter's own.
func (l *Link) SetDark(meter int, isDark bool) {
	if l.hops != nil {
		l.hops.SetDark(meter+1, isDark)
	}
}

// GetDistance returns the distance between two meters of a multi-hop mesh, relative to the range of a radio.
func (l *Link) GetDistance(meter, other int) float64 { return l.hops.GetDistance(meter+1, other+1) }

// GetStats returns the counts of a multi-hop mesh.
func (l *Link) GetStats() multihop.Stats {
	if l.hops == nil {
		return multihop.Stats{}
	}
	return l.hops.Stats
}

// TakeStats is GetStats, and resets the counts.
func (l *Link) TakeStats() (stats multihop.Stats) {
	if l.hops != nil {
		stats, l.hops.Stats = l.hops.Stats, stats
	}
	return stats
}

// CanRelay reports whether a meter's network stack names its parent, and passes link-local datagrams.
func (l *Link) CanRelay(meter int) bool {
	return l.hops != nil && l.config.Multihop.Relays && !l.isNonRelay[meter]
}

// GetParent returns the parent of a meter that can relay, or false if that is the border router.
func (l *Link) GetParent(meter int) (parent int, ok bool) {
	node := l.hops.GetParent(meter + 1)
	return node - 1, node != multihop.Root
}

func (l *Link) notifyParentChange(node int) {
	if l.onParentChange != nil && l.CanRelay(node-1) {
		l.onParentChange(node - 1)
	}
}

// sendUp sends size bytes of UDP payload from a meter to server. It calls deliver in a
// later event, up to twice.
func (l *Link) sendUp(meter int, server netip.AddrPort, size int, deliver func()) Transmission {
	if l.config.NATTimeout > 0 {
		forward, expiry := deliver, l.clock.Now()+l.config.NATTimeout
		deliver = func() {
			l.refreshBinding(meter, natBinding{server, expiry})
			forward()
		}
	}
	if !l.usesHops() {
		return l.sendOnChannel(size, deliver)
	}
	l.hops.SendUp(meter+1, size, deliver)
	return Transmission{Airtime: l.computeHopAirtime(size, true)}
}

// sendDown is sendUp in the other direction. A datagram that the NAT drops still takes airtime.
func (l *Link) sendDown(meter int, server netip.AddrPort, size int, deliver func()) Transmission {
	if l.config.NATTimeout > 0 {
		forward := deliver
		deliver = func() {
			if l.isReachable(meter, server) {
				forward()
			}
		}
	}
	if !l.usesHops() {
		return l.sendOnChannel(size, deliver)
	}
	l.hops.SendDown(meter+1, size, deliver)
	return Transmission{Airtime: l.computeHopAirtime(size, true)}
}

// sendToNeighbor sends a link-local datagram. A neighbor that cannot relay discards it.
func (l *Link) sendToNeighbor(meter, neighbor, size int, deliver func()) Transmission {
	if !l.CanRelay(neighbor) {
		deliver = func() {}
	}
	if !l.usesHops() {
		return l.sendOnChannel(size, deliver)
	}
	l.hops.SendToNeighbor(meter+1, neighbor+1, size, deliver)
	return Transmission{Airtime: l.computeHopAirtime(size, false)}
}

// sendToAllNeighbors calls deliver for each relay that receives a link-local multicast datagram of meter.
func (l *Link) sendToAllNeighbors(meter, size int, deliver func(neighbor int)) Transmission {
	deliverToRelay := func(node int) {
		if l.CanRelay(node - 1) {
			deliver(node - 1)
		}
	}
	if !l.usesHops() {
		return l.sendOnChannel(size, func() {
			for _, node := range l.hops.ListNeighbors(meter + 1) {
				deliverToRelay(node)
			}
		})
	}
	l.hops.SendToAllNeighbors(meter+1, size, deliverToRelay)
	return Transmission{Airtime: l.computeHopAirtime(size, false)}
}

func (l *Link) computeHopAirtime(size int, isRouted bool) time.Duration {
	return l.hops.ComputeHopAirtime(size, isRouted) / time.Duration(max(l.config.Multihop.Speedup, 1))
}

func (l *Link) usesHops() bool { return l.hops != nil && l.isLimited }

// ComputeAirtime returns Transmission.Airtime for a routed datagram on a limited link.
func (l *Link) ComputeAirtime(size int) time.Duration {
	switch {
	case l.hops != nil:
		return l.computeHopAirtime(size, true)
	case l.config.BandwidthKbps == 0:
		return 0
	}
	return computeAirtime(size+l.config.FrameOverheadBytes, 1000*l.config.BandwidthKbps*l.rateFactor)
}

func (l *Link) sendOnChannel(size int, deliver func()) (sent Transmission) {
	c, endTime := &l.config, l.clock.Now()
	if l.isLimited && c.BandwidthKbps > 0 {
		sent.Airtime = l.ComputeAirtime(size)
		var ok bool
		if endTime, ok = l.Channel.reserveAirtime(endTime, sent.Airtime, cmp.Or(c.Queue, DefaultQueue)); !ok {
			sent.IsRefused = true
			return sent
		}
	}
	if sent.IsLost = l.random.Float64() < c.Loss; sent.IsLost {
		return sent
	}
	copyCount := 1
	if l.random.Float64() < c.Duplicate {
		copyCount = 2
	}
	for range copyCount {
		l.clock.ScheduleAt(endTime+c.Delay+time.Duration(l.random.Int64N(int64(c.Jitter)+1)), deliver)
	}
	return sent
}

// isReachable reports whether the NAT, if there is one, passes datagrams from server to a meter.
func (l *Link) isReachable(meter int, server netip.AddrPort) bool {
	return l.config.NATTimeout == 0 || slices.ContainsFunc(l.natBindings[meter], func(binding natBinding) bool {
		return binding.server == server && l.clock.Now() < binding.expiry
	})
}

// RemoveBindings makes the NAT forget a meter, as after a change of its address.
func (l *Link) RemoveBindings(meter int) { delete(l.natBindings, meter) }

func (l *Link) refreshBinding(meter int, refreshed natBinding) {
	bindings := l.natBindings[meter]
	for index := range bindings {
		if binding := &bindings[index]; binding.server == refreshed.server {
			binding.expiry = max(binding.expiry, refreshed.expiry)
			return
		}
	}
	l.natBindings[meter] = append(bindings, refreshed)
}
