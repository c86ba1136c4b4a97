package fleet

// This file carries datagrams between the meters and their shard's socket, over package radio.

import (
	"bytes"
	"fmt"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/meter"
)

// advanceRadio runs the links up to the present. Each of their events has its exact time, so a
// shard that lags delays deliveries, and does not change what happens on the air.
func (s *shard) advanceRadio() { s.radio.RunUntil(s.readClock()) }

// readClock returns the monotonic time of the shard's meters.
func (s *shard) readClock() time.Duration {
	if s.usesEventTime {
		return s.radio.Now()
	}
	return s.fleet.readClock()
}

// advanceToNextEvent is advanceRadio between two events. With usesEventTime it stops at the next one's due time.
func (s *shard) advanceToNextEvent() {
	end := s.fleet.readClock()
	for s.usesEventTime {
		if end = min(end, s.events.GetNextDue()); s.radio.GetNextDue() >= end {
			break
		}
		s.radio.RunUntil(s.radio.GetNextDue())
	}
	s.radio.RunUntil(end)
}

// receiveInbound delays routeInbound, with usesEventTime, until the meters' time has reached the present.
func (s *shard) receiveInbound(source netip.AddrPort, buffer []byte) {
	datagram := bytes.Clone(buffer)
	if s.usesEventTime {
		s.events.Push(s.fleet.readClock(), func() { s.routeInbound(source, datagram) })
	} else {
		s.routeInbound(source, datagram)
	}
}

// scheduleNow lets a link's event call a meter, which may itself be sending at that moment.
func (s *shard) scheduleNow(run func()) { s.events.Push(s.radio.Now(), run) }

// routeInbound sends a fog node's datagram to the meter that its header names.
func (s *shard) routeInbound(source netip.AddrPort, datagram []byte) {
	header, _, err := wire.Split(datagram)
	m := s.findMeter(header)
	if err != nil || m == nil {
		return
	}
	m.transmitDatagram(datagram, radio.NewDownlinkPath(int(m.linkNumber), source), func() bool {
		return m.scheduleInput(func(_ *meter.Meter, now meter.Time, output *meter.Output) error {
			m.prepareSkippedContact(now, datagram)
			return m.machine.Receive(now, datagram, output)
		})
	})
}

// findMeter returns the meter that header names, or nil if it is not running in s.
func (s *shard) findMeter(header wire.Header) *simulatedMeter {
	if header.Type == wire.TypeSyncReply {
		header.Epoch = 0 // The field has capabilities, and header.Slot is a syncID.
	}
	if n := s.fleet.neighborhoods[header.Neighborhood]; n != nil {
		if slots := (*n.slots.Load())[header.Epoch]; int(header.Slot) < len(slots) {
			if m := slots[header.Slot]; m.shard == s && m.linkNumber >= 0 {
				return m
			}
		}
	}
	return nil
}

// scheduleInput returns false if m is dark.
func (m *simulatedMeter) scheduleInput(input meterInput) bool {
	if m.isDark() {
		return false
	}
	m.shard.scheduleNow(func() { m.stepMachine(input) })
	return true
}

// markReportsSent records the first transmission of each of m's own reports in datagram.
func (m *simulatedMeter) markReportsSent(datagram []byte) {
	for reporter, report := range m.listReporters(datagram) {
		if index := m.findReading(report.Interval); reporter == m && index >= 0 && m.readings[index].firstSentMs == 0 {
			m.readings[index].firstSentMs = time.Now().UnixMilli()
		}
	}
}

func (m *simulatedMeter) sendDatagram(datagram meter.Datagram) {
	if datagram.IsReport {
		m.markReportsSent(datagram.Data)
	}
	data, copyCount := m.applyTransmitFaults(datagram.Data)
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
	m.transmitDatagram(data, radio.NewUplinkPath(int(m.linkNumber), datagram.Address), func() bool {
		s.socket.Send(datagram.Address, data)
		if !s.fleet.isNodeReachable(datagram.Node) {
			return false
		}
		if s.hasDelayedFaults {
			for reporter := range m.listReporters(data) {
				reporter.startDelayedFaults()
			}
		}
		return true
	})
}

func (m *simulatedMeter) sendToNeighbor(address netip.AddrPort, data []byte) {
	source := radio.GetNeighborAddress(int(m.linkNumber))
	deliver := func(neighbor *simulatedMeter) bool {
		return neighbor.scheduleInput(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.ReceiveFrom(now, source, data, output)
		})
	}
	if address.Addr().IsMulticast() {
		m.shard.advanceRadio()
		sent := m.collector.Multicast(int(m.linkNumber), len(data), func(other *simulatedMeter) { deliver(other) })
		if class := m.countTraffic(data); sent.Airtime > 0 {
			m.collector.airtime.addTransmission(class, sent)
		}
		return
	}
	neighbor, path, err := m.collector.FindNeighborPath(int(m.linkNumber), address)
	if err != nil {
		m.shard.fleet.Fail(fmt.Errorf("meter %s: %w", m.id, err))
		return
	}
	m.transmitDatagram(data, path, func() bool { return deliver(neighbor) })
}

// transmitDatagram sends a datagram to or from m on path, and counts it. deliver is called
// for each copy that arrives, and returns false if the receiver is down.
func (m *simulatedMeter) transmitDatagram(datagram []byte, path radio.Path, deliver func() bool) {
	m.shard.advanceRadio()
	class := m.countTraffic(datagram)
	sent := m.collector.Send(path, len(datagram), func(airtime time.Duration) {
		if deliver() && airtime > 0 {
			m.countDelivery(class, datagram, airtime)
		}
	})
	if sent.Airtime > 0 {
		m.collector.airtime.addTransmission(class, sent)
	}
}
