package fleet

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// GetMulticastPort returns the UDP port of this host that stands for the multicast group of a mesh.
func (f *Fleet) GetMulticastPort(meshNumber uint32) uint16 {
	return f.shards[int(meshNumber)%len(f.shards)].getPort()
}

// routeInbound sends a fog node's datagram to the meters that its header names.
func (s *shard) routeInbound(source netip.AddrPort, datagram []byte) {
	header, _, err := wire.Split(datagram)
	n := s.fleet.neighborhoods[header.Neighborhood]
	if err != nil || n == nil {
		return
	}
	slots := (*n.slots.Load())[header.Epoch]
	switch {
	case header.Slot == wire.MulticastSlot && s.fleet.Scenario.Radio.MulticastCost > 0:
		s.transmitMulticast(n, source, datagram)
	case int(header.Slot) < len(slots) && slots[header.Slot].shard == s:
		m := slots[header.Slot]
		m.transmitUnicast(&s.events, datagram, m.isReachableFrom(source), func() {
			m.receiveDatagram(source, datagram)
		})
	}
}

// transmitUnicast sends a datagram to or from m. hasReceiver is false if its
// destination is known to be down, which affects only how its airtime is classified.
func (m *simulatedMeter) transmitUnicast(queue *eventQueue, datagram []byte, hasReceiver bool, deliver func()) {
	s, channel := m.shard, m.neighborhood.mesh
	class := s.countTraffic(datagram)
	sent, ok := channel.reserveAirtime(s.fleet.readClock(), len(datagram), 1)
	if !ok {
		return
	}
	isDelivered := s.propagateDatagram(queue, sent.endTime, deliver) && hasReceiver
	if sent.airtime > 0 {
		m.accountAirtime(class, datagram, sent.airtime, isDelivered)
	}
}

// transmitMulticast charges the mesh once. Each meter then loses and delays its copy independently.
func (s *shard) transmitMulticast(n *neighborhood, source netip.AddrPort, datagram []byte) {
	class := s.countTraffic(datagram)
	sent, ok := n.mesh.reserveAirtime(s.fleet.readClock(), len(datagram), s.fleet.Scenario.Radio.MulticastCost)
	if !ok {
		return
	}
	if sent.airtime > 0 {
		n.mesh.addCarriedAirtime(class, sent.airtime, 0)
	}
	enqueueForMeters((*n.slots.Load())[0], func(m *simulatedMeter) {
		m.shard.propagateDatagram(&m.shard.events, sent.endTime, func() { m.receiveDatagram(source, datagram) })
	})
}

// propagateDatagram adds deliver to queue zero, one or two times, due the radio's
// delay after sendTime. It returns false if the datagram is lost.
func (s *shard) propagateDatagram(queue *eventQueue, sendTime time.Duration, deliver func()) bool {
	radio := &s.fleet.Scenario.Radio
	if s.random.Float64() < radio.Loss {
		return false
	}
	copyCount := 1
	if s.random.Float64() < radio.Duplicate {
		copyCount = 2
	}
	for range copyCount {
		queue.pushEvent(sendTime+radio.Delay+time.Duration(s.random.Int64N(int64(radio.Jitter)+1)), deliver)
	}
	return true
}

// refreshBinding records a datagram that has passed the radio, and so has reached the NAT.
func (m *simulatedMeter) refreshBinding(destination netip.AddrPort, sendTime time.Duration) {
	timeout := m.shard.fleet.Scenario.Radio.NATTimeout
	if timeout == 0 {
		return
	}
	if m.bindingExpiries == nil {
		m.bindingExpiries = map[netip.AddrPort]time.Duration{}
	}
	m.bindingExpiries[destination] = max(m.bindingExpiries[destination], sendTime+timeout)
}

func (m *simulatedMeter) isReachableFrom(source netip.AddrPort) bool {
	f := m.shard.fleet
	return !m.isDark() && (f.Scenario.Radio.NATTimeout == 0 || f.readClock() < m.bindingExpiries[source])
}
