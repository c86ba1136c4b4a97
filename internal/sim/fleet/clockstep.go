package fleet

// Key setup runs hours before the first interval, and then all clocks step forward. A meter
// trusts its roster only for one interval after it has heard from the fog, which a real one
// would have done after each reading, last in the first interval. This file stands in for that contact,
// with an echo request from the replica that served the manifest, which takes no airtime.
// See journal/bugs/tests/simulated-confirmation-ends-early.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// prepareSkippedContact sets m.skippedContact if datagram brings a manifest before the first interval.
func (m *simulatedMeter) prepareSkippedContact(now meter.Time, datagram []byte) {
	f := m.shard.fleet
	header, body, _ := wire.Split(datagram)
	if header.Type != wire.TypeSyncReply || f.Deployment.Timing.IntervalAt(now.Wall) >= f.FirstInterval {
		return
	}
	generation, isManifest := rostersync.ParseGeneration(body)
	if !isManifest {
		return
	}
	// A replica that has joined since the start has no known key. The meter then syncs after its first reading.
	if linkKey, _, err := m.deriveTagKeys(datagram); err == nil {
		header = wire.Header{Type: wire.TypeReportRequest, Neighborhood: header.Neighborhood}
		request := wire.ReportRequest{Sequence: 1, Interval: f.FirstInterval, Generation: generation}
		m.skippedContact = wire.AppendTag(request.Append(wire.AppendHeader(nil, header)), &linkKey)
	}
}

// deliverSkippedContact discards the meter's answer, which no fog node has asked for.
func (m *simulatedMeter) deliverSkippedContact() {
	if m.skippedContact == nil {
		return
	}
	m.stepMachine(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
		err := machine.Receive(now, m.skippedContact, output)
		output.Datagrams = slices.DeleteFunc(output.Datagrams, func(datagram meter.Datagram) bool {
			header, _, _ := wire.Split(datagram.Data)
			return header.Type == wire.TypeAnswer && header.Epoch == 0
		})
		return err
	})
	m.skippedContact = nil
}

// startReadings follows the step, at which the timers of all meters expire. The links therefore get
// their limits only with the first readings.
func (s *shard) startReadings() {
	closeTime, skew := s.fleet.getCloseTime(0), s.fleet.Scenario.ClockSkew
	s.events.Push(min(closeTime-s.fleet.Deployment.Timing.Interval+skew, closeTime-skew), func() {
		for _, m := range s.meters {
			m.deliverSkippedContact()
		}
	})
	s.events.Push(closeTime-skew, func() {
		for _, c := range s.collectors {
			c.SetLimited()
		}
		s.advanceRadio()
		s.usesEventTime = s.fleet.Scenario.Radio.Multihop != nil
	})
	s.scheduleInterval(0)
}
