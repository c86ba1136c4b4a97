package fleet

// This file carries datagrams between the meters and their shard's socket, over package radio.

import (
	"fmt"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/meter"
)

// advanceRadio runs the links up to the present. Each of their events has its exact time, so a
// shard that lags delays deliveries, and does not change what happens on the air.
func (s *shard) advanceRadio() { s.radio.RunUntil(s.fleet.readClock()) }

// scheduleNow lets a link's event call a meter, which may itself be sending at that moment.
func (s *shard) scheduleNow(run func()) { s.events.Push(s.radio.Now(), run) }

// routeInbound sends a fog node's datagram to the meter that its header names.
func (s *shard) routeInbound(source netip.AddrPort, datagram []byte) {
	header, _, err := wire.Split(datagram)
	n := s.fleet.neighborhoods[header.Neighborhood]
	if err != nil || n == nil {
		return
	}
	slots := (*n.slots.Load())[header.Epoch]
	if int(header.Slot) >= len(slots) || slots[header.Slot].shard != s || slots[header.Slot].linkNumber < 0 {
		return
	}
	m := slots[header.Slot]
	m.transmitDatagram(datagram, func(arrive func()) radio.Transmission {
		return m.collector.SendDown(int(m.linkNumber), source, len(datagram), arrive)
	}, func() bool {
		return m.scheduleInput(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.Receive(now, datagram, output)
		})
	})
}

// scheduleInput returns false if m is dark.
func (m *simulatedMeter) scheduleInput(input meterInput) bool {
	if m.isDark() {
		return false
	}
	m.shard.scheduleNow(func() { m.stepMachine(input) })
	return true
}

func (m *simulatedMeter) sendDatagram(datagram meter.Datagram) {
	if index := m.findReading(datagram.Interval); datagram.IsReport && index >= 0 &&
		m.readings[index].firstSentMs == 0 {
		m.readings[index].firstSentMs = time.Now().UnixMilli()
	}
	data, copyCount := m.applyTransmitFaults(datagram)
	for range copyCount {
		if datagram.IsLinkLocal {
			m.sendToNeighbor(datagram.Address, data)
		} else {
			m.sendToFog(datagram, data)
		}
	}
}

func (m *simulatedMeter) sendToFog(datagram meter.Datagram, data []byte) {
	s := m.shard
	m.transmitDatagram(data, func(arrive func()) radio.Transmission {
		return m.collector.SendUp(int(m.linkNumber), datagram.Address, len(data), arrive)
	}, func() bool {
		s.socket.Send(datagram.Address, data)
		if !s.fleet.isNodeReachable(datagram.Node) {
			return false
		}
		if datagram.IsReport {
			m.startDelayedFaults()
		}
		return true
	})
}

func (m *simulatedMeter) sendToNeighbor(address netip.AddrPort, data []byte) {
	number, ok := m.collector.FindNeighbor(address)
	if !ok {
		m.shard.fleet.Fail(fmt.Errorf("meter %s sends a link-local datagram to the unknown %s", m.id, address))
		return
	}
	neighbor, source := m.collector.meters[number], radio.GetNeighborAddress(int(m.linkNumber))
	m.transmitDatagram(data, func(arrive func()) radio.Transmission {
		return m.collector.SendToNeighbor(int(m.linkNumber), number, len(data), arrive)
	}, func() bool {
		return neighbor.scheduleInput(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.ReceiveFrom(now, source, data, output)
		})
	})
}

// transmitDatagram sends a datagram to or from m with send, and counts it. deliver is called
// for each copy that arrives, and returns false if the receiver is down.
func (m *simulatedMeter) transmitDatagram(
	datagram []byte, send func(arrive func()) radio.Transmission, deliver func() bool,
) {
	m.shard.advanceRadio()
	class := m.shard.countTraffic(datagram)
	var sent radio.Transmission
	sent = send(func() {
		if deliver() && sent.Airtime > 0 {
			m.countDelivery(class, datagram, sent.Airtime)
		}
	})
	if sent.Airtime > 0 {
		m.collector.airtime.addTransmission(class, sent)
	}
}
