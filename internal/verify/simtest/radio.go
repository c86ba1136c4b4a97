package simtest

// This file is the meter link: a mesh's shared airtime, its multicast and its NAT.

import (
	"hash/crc32"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/meter"
)

// MeshLink describes the meter link of every mesh. The zero value has no limit.
type MeshLink struct {
	BitsPerSecond, FrameOverheadBytes int
	// MulticastCost is the airtime of a multicast datagram, in unicast datagrams. It
	// is 0 without multicast.
	MulticastCost int
	// NATTimeout, if not 0, is the time for which a meter can receive from a fog node
	// after it has sent to it.
	NATTimeout time.Duration
}

var multicastGroup = netip.MustParseAddrPort("[ff03::1]:4000")

// buildRadio returns what an operator would know of the link.
func (l MeshLink) buildRadio() *rpc.Radio {
	settings := &rpc.Radio{
		BitsPerSecond: uint32(l.BitsPerSecond), FrameOverheadBytes: uint32(l.FrameOverheadBytes),
		MulticastCost: uint32(l.MulticastCost), Nat: l.NATTimeout > 0,
	}
	if l.MulticastCost > 0 {
		settings.MulticastGroup = multicastGroup.String()
	}
	return settings
}

// mesh is the neighborhoods of one substation.
type mesh struct {
	// definition is what the center has accepted.
	definition *rpc.Mesh
	channel    radio.Channel
}

// trafficClass separates the uses of airtime.
type trafficClass struct {
	datagramType wire.Type
	isMulticast  bool
}

// traffic counts one class of datagrams on all meshes.
type traffic struct {
	// carriedAirtime includes firstAirtime. droppedAirtime is what a full queue refused.
	carriedAirtime, firstAirtime, droppedAirtime time.Duration
	// The first copy of a datagram to reach a running process counts as first.
	offeredCount, offeredBytes, firstCount, firstBytes int
}

// transmission is a datagram that a mesh has accepted.
type transmission struct {
	traffic          *traffic
	data             []byte
	airtime, endTime time.Duration
}

// reserveAirtime returns nil if the queue of the neighborhood's mesh is full.
func (s *simulation) reserveAirtime(header wire.Header, data []byte, isMulticast bool) *transmission {
	class := trafficClass{header.Type, isMulticast}
	if s.network.traffic[class] == nil {
		s.network.traffic[class] = &traffic{}
	}
	sent := &transmission{traffic: s.network.traffic[class], data: data, endTime: s.now}
	sent.traffic.offeredCount++
	sent.traffic.offeredBytes += len(data)
	if s.Mesh.BitsPerSecond == 0 {
		return sent
	}
	bitsPerSecond := s.Mesh.BitsPerSecond
	if s.now < s.network.halvedUntil {
		bitsPerSecond /= 2
	}
	sent.airtime = radio.ComputeAirtime(len(data)+s.Mesh.FrameOverheadBytes, float64(bitsPerSecond))
	if isMulticast {
		sent.airtime *= time.Duration(s.Mesh.MulticastCost)
	}
	channel := &s.operator.neighborhoods[header.Neighborhood].mesh.channel
	endTime, ok := channel.ReserveAirtime(s.now, sent.airtime)
	if !ok {
		s.tracef("the full queue of the mesh drops that datagram")
		sent.traffic.droppedAirtime += sent.airtime
		return nil
	}
	sent.traffic.carriedAirtime += sent.airtime
	sent.endTime = endTime
	return sent
}

// countDelivery counts a unicast datagram from or to m, unless it is a repeat.
func (m *meterNode) countDelivery(sent *transmission) {
	if checksum := crc32.ChecksumIEEE(wire.StripTag(sent.data)); !m.deliveredChecksums[checksum] {
		m.deliveredChecksums[checksum] = true
		sent.traffic.firstAirtime += sent.airtime
		sent.traffic.firstCount++
		sent.traffic.firstBytes += len(sent.data)
	}
}

func (m *meterNode) isDark() bool { return m.sim.now < m.darkUntil }

func (m *meterNode) sendUplink(datagram meter.Datagram) {
	s, fog, source := m.sim, m.sim.fogs[datagram.Node], m.address
	header := s.observeDatagram(&m.process, &fog.process, m, datagram.Data)
	if intercept := s.network.interceptDatagram; intercept != nil {
		intercept(m, &datagram)
	}
	if m.isDark() {
		return
	}
	sent := s.reserveAirtime(header, datagram.Data, false)
	if sent == nil {
		return
	}
	if m.propagateDatagram(sent, &m.process, &fog.process, func() {
		m.countDelivery(sent)
		fog.handleInput(func() { fog.machine.HandleDatagram(source, datagram.Data) })
	}) {
		m.bindingExpiries[fog.number] = sent.endTime + s.Mesh.NATTimeout
	}
}

func (f *fogNode) sendDownlink(destination netip.AddrPort, data []byte) {
	if destination == multicastGroup {
		f.sendMulticast(data)
		return
	}
	s, m := f.sim, f.sim.findMeter(destination)
	header := s.observeDatagram(&f.process, &m.process, m, data)
	if s.isPartitioned(f.endpoint, meterEndpoint) {
		return
	}
	if sent := s.reserveAirtime(header, data, false); sent != nil {
		m.propagateDatagram(sent, &f.process, &m.process, func() {
			if destination == m.address && m.isReachableFrom(f) {
				m.countDelivery(sent)
				m.receiveDatagram(data)
			}
		})
	}
}

func (f *fogNode) sendMulticast(data []byte) {
	s := f.sim
	header := s.observeMulticast(f, data)
	if s.isPartitioned(f.endpoint, meterEndpoint) {
		return
	}
	sent := s.reserveAirtime(header, data, true)
	if sent == nil {
		return
	}
	for _, m := range s.operator.neighborhoods[header.Neighborhood].meters {
		m.propagateDatagram(sent, &f.process, &m.process, func() {
			if m.isReachableFrom(f) {
				m.receiveDatagram(data)
			}
		})
	}
}

func (m *meterNode) isReachableFrom(f *fogNode) bool {
	return !m.isDark() && (m.sim.Mesh.NATTimeout == 0 || m.sim.now < m.bindingExpiries[f.number])
}

// propagateDatagram returns false if the radio loses or delays the datagram.
func (m *meterNode) propagateDatagram(sent *transmission, sender, receiver *process, deliver func()) bool {
	isImpaired := m.sim.sendMessageAt(sent.endTime, sender, receiver, deliver)
	if isImpaired {
		m.sim.tracef("the radio of %s loses or delays that datagram", m.name)
		m.markImpaired(m.lastLossAt) // one loss alone must not make a meter absent
		m.lastLossAt = m.sim.now
	}
	return !isImpaired
}
