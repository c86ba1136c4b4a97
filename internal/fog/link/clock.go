package link

import (
	"slices"
	"time"
)

// ClockSampleCount is the number of probe replies whose median is the meters' time.
const ClockSampleCount = 5

// MeterClock follows the meters' time on the node's monotonic clock, so that no step of a
// server's wall clock moves it. An origin is the time on some wall clock at monotonic
// time 0. The zero MeterClock has no samples.
type MeterClock struct {
	origins   []time.Time
	median    time.Time
	sampledAt time.Duration
}

// AddSample records that a meter's clock showed stated at the monotonic time at.
func (c *MeterClock) AddSample(at time.Duration, stated time.Time) {
	c.origins = append(c.origins[max(len(c.origins)+1-ClockSampleCount, 0):], stated.Add(-at))
	c.median = slices.SortedFunc(slices.Values(c.origins), time.Time.Compare)[(len(c.origins)-1)/2]
	c.sampledAt = at
}

// GetSampleTime returns the time of the last sample.
func (c *MeterClock) GetSampleTime() (at time.Duration, found bool) {
	return c.sampledAt, len(c.origins) > 0
}

// GetTime returns the meters' time at the monotonic time now.
func (c *MeterClock) GetTime(now time.Duration) (stated time.Time, found bool) {
	stated = c.median.Add(now)
	return stated, len(c.origins) > 0
}

// IsAheadOf reports whether the meters are more than tolerance ahead of origin.
func (c *MeterClock) IsAheadOf(origin time.Time, tolerance time.Duration) bool {
	return len(c.origins) > 0 && c.median.Sub(origin) > tolerance
}

// LimitOrigin returns origin or, if that is more than tolerance ahead of the meters, theirs.
func (c *MeterClock) LimitOrigin(origin time.Time, tolerance time.Duration) time.Time {
	if len(c.origins) > 0 && origin.Sub(c.median) > tolerance {
		return c.median
	}
	return origin
}
