package collection

// When meters send unasked. Nothing slows those datagrams, and a mesh that gets more of them than it
// can carry delivers a tenth of that. So they carry the reports only on a link with ample capacity.
// On any other the fog asks from the close on, and a meter sends unasked only if it was not reached
// in time, which is also what makes its network stack repair a broken route.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/tune"
)

// headroom is the factor by which the link must exceed the mean rate of unasked reports.
const headroom = 3

// A meter that waits to be asked sends from fallbackStartTicks to fallbackEndTicks after the close.
// A route takes up to 53 s more to heal.
var fallbackStartTicks, fallbackEndTicks = time.Duration(tune.F("FS", 1)), time.Duration(tune.F("FE", 45))

// GetRoundTime returns the time that the link needs for one report of each meter. While the link has
// never been congested, that is unknown, and assumed to fit the burst.
func (c *Collector) GetRoundTime() time.Duration {
	limit, rate := c.mesh.Timing.Burst()/headroom, c.GetRate()
	if rate == 0 {
		return limit
	}
	if c.window.Rate.IsLimit() {
		limit = max(c.mesh.Timing.Interval/2, c.mesh.Timing.Deadline)
	}
	return min(time.Duration(float64(c.MeterCount)/rate*float64(time.Second)), limit)
}

// getSpread returns the times after the close between which the meters send unasked.
func (c *Collector) getSpread() (start, end time.Duration) {
	timing, roundTime := c.mesh.Timing, c.GetRoundTime()
	if headroom*roundTime <= timing.Burst() || c.mesh.HasNAT {
		return 0, max(min(headroom*roundTime, timing.Burst()), roundTime)
	}
	return fallbackStartTicks * timing.Tick(), fallbackEndTicks * timing.Tick()
}

// GetSchedule returns the round time of the meter's collector, and the meter's time in its spread.
func (meter *Meter) GetSchedule() (roundTime, sendDelay time.Duration) {
	c := meter.collector
	if c == nil {
		return 0, 0
	}
	start, end := c.getSpread()
	return c.GetRoundTime(), start + (end-start)*time.Duration(meter.rank)/time.Duration(max(c.MeterCount, int(meter.rank)+1))
}

// isRequestOnly reports whether some meter of the epoch waits to be asked.
func (e *Epoch) isRequestOnly() bool {
	for _, c := range e.collectors {
		if start, _ := c.getSpread(); start > 0 {
			return true
		}
	}
	return false
}

// getSpreadEnd returns the time after the close by which every meter has sent once.
func (m *Mesh) getSpreadEnd() time.Duration {
	latest := m.Timing.Burst()
	for _, c := range m.collectors {
		_, end := c.getSpread()
		latest = max(latest, end)
	}
	return latest
}
