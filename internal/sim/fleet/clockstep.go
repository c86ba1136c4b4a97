package fleet

// Key setup runs hours before the first interval, and then all clocks step forward. A meter
// trusts its roster only for one interval after it has heard from the fog, which a real one
// would have done after each reading, last in the first interval. This file stands in for that contact.
// See journal/bug-simulated-confirmation-ends-early.md.

import (
	"cmp"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// receiveFromFog adds whole intervals to the wall time at which a meter in key setup receives a
// sync reply or a request, and takes them out of the time that its answer states.
func (m *simulatedMeter) receiveFromFog(now meter.Time, datagram []byte, output *meter.Output) error {
	f := m.shard.fleet
	timing := f.Deployment.Timing
	header, _, _ := wire.Split(datagram)
	skippedCount := int64(f.FirstInterval) - int64(timing.IntervalAt(now.Wall))
	if skippedCount <= 0 || header.Type != wire.TypeSyncReply && header.Type != wire.TypeReportRequest {
		return m.machine.Receive(now, datagram, output)
	}
	skipped := time.Duration(skippedCount * int64(timing.Interval))
	now.Wall = now.Wall.Add(skipped)
	err := m.machine.Receive(now, datagram, output)
	for index := range output.Datagrams {
		err = cmp.Or(err, m.shiftAnswerTime(&output.Datagrams[index], -skipped))
	}
	return err
}

func (m *simulatedMeter) shiftAnswerTime(datagram *meter.Datagram, shift time.Duration) error {
	header, body, _ := wire.Split(datagram.Data)
	if header.Type != wire.TypeAnswer {
		return nil
	}
	answer, err := wire.ParseAnswer(body, m.neighborhood.getPayloadSize(header))
	if err != nil || answer.Time.IsZero() {
		return err
	}
	linkKey, _, err := m.deriveTagKeys(datagram.Data)
	answer.Time = answer.Time.Add(shift)
	datagram.Data = wire.AppendTag(answer.Append(wire.AppendHeader(nil, header)), &linkKey)
	return err
}

// startReadings follows the step, at which the timers of all meters expire. The links therefore get
// their limits only with the first readings.
func (s *shard) startReadings() {
	s.events.Push(s.fleet.getCloseTime(0)-s.fleet.Scenario.ClockSkew, func() {
		for _, c := range s.collectors {
			c.SetLimited()
		}
		s.advanceRadio()
		s.usesEventTime = s.fleet.Scenario.Radio.Multihop != nil
	})
	s.scheduleInterval(0)
}
