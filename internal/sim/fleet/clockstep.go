package fleet

// Key setup runs hours before the first interval, and then all clocks step forward. A meter
// trusts its roster only for one interval after it has heard from the fog, which a real one
// would have done during those hours. This file keeps the step from costing a sync at the first close.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// adjustSetupTime returns the time at which m receives a datagram. It adds whole intervals to that
// of a sync reply in key setup. A request needs the true time, because its answer states it.
func (m *simulatedMeter) adjustSetupTime(now meter.Time, datagramType wire.Type) meter.Time {
	f := m.shard.fleet
	timing := f.Deployment.Timing
	switch skippedCount := int64(f.FirstInterval) - 1 - int64(timing.IntervalAt(now.Wall)); {
	case skippedCount <= 0:
	case datagramType == wire.TypeSyncReply:
		now.Wall = now.Wall.Add(time.Duration(skippedCount * int64(timing.Interval)))
	case datagramType == wire.TypeReportRequest:
		m.needsRestart = true
	}
	return now
}

// startReadings follows the step, at which the timers of all meters expire. The links therefore get
// their limits only with the first readings.
func (s *shard) startReadings() {
	for _, m := range s.meters {
		if m.needsRestart {
			s.scheduleNow(m.bootMeter)
		} else {
			s.scheduleNow(m.tickMachine)
		}
	}
	s.events.Push(s.fleet.getCloseTime(0)-s.fleet.Scenario.ClockSkew, func() {
		for _, c := range s.collectors {
			c.SetLimited()
		}
	})
	s.scheduleInterval(0)
}
