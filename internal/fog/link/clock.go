// Package link holds what a leader knows of its meter link as a whole: whether it works, and
// the time on the meters' clocks. It does no I/O, and its times are monotonic.
package link

import (
	"slices"
	"time"
)

// ClockSampleCount is the number of meters whose median is the meters' time.
const ClockSampleCount = 5

// MeterClock follows the meters' time on the node's monotonic clock, so that no step of a
// server's wall clock moves it. An origin is the time on some wall clock at monotonic
// time 0. The zero MeterClock has no samples.
type MeterClock struct {
	samples   []clockSample
	median    time.Time
	sampledAt time.Duration
}

type clockSample struct {
	meter  Meter
	origin time.Time
	at     time.Duration
}

// Meter names a meter of the mesh.
type Meter struct {
	Neighborhood uint32
	Epoch, Slot  uint16
}

// AddSample records that the clock of meter showed stated at the monotonic time at. It replaces
// that meter's earlier sample, so that one wrong clock cannot become the median.
func (c *MeterClock) AddSample(meter Meter, at time.Duration, stated time.Time) {
	c.samples = slices.DeleteFunc(c.samples, func(sample clockSample) bool { return sample.meter == meter })
	c.samples = append(c.samples[max(len(c.samples)+1-ClockSampleCount, 0):], clockSample{meter, stated.Add(-at), at})
	sorted := slices.SortedFunc(slices.Values(c.samples), func(a, b clockSample) int {
		return a.origin.Compare(b.origin)
	})
	c.median, c.sampledAt = sorted[(len(sorted)-1)/2].origin, at
}

// GetSampleTime returns the time of the last sample.
func (c *MeterClock) GetSampleTime() (at time.Duration, found bool) {
	return c.sampledAt, len(c.samples) > 0
}

// HasAllSamples reports whether the median is that of ClockSampleCount meters.
func (c *MeterClock) HasAllSamples() bool { return len(c.samples) == ClockSampleCount }

// HasAllSamplesSince reports whether the median is that of ClockSampleCount samples, none of them before since.
func (c *MeterClock) HasAllSamplesSince(since time.Duration) bool {
	return c.HasAllSamples() && c.samples[0].at >= since
}

// GetTime returns the meters' time at the monotonic time now.
func (c *MeterClock) GetTime(now time.Duration) (stated time.Time, found bool) {
	stated = c.median.Add(now)
	return stated, len(c.samples) > 0
}

// IsAheadOf reports whether the meters are more than tolerance ahead of origin.
func (c *MeterClock) IsAheadOf(origin time.Time, tolerance time.Duration) bool {
	return len(c.samples) > 0 && c.median.Sub(origin) > tolerance
}

// LimitOrigin returns origin or, if that is more than tolerance ahead of the meters, theirs.
func (c *MeterClock) LimitOrigin(origin time.Time, tolerance time.Duration) time.Time {
	if len(c.samples) > 0 && origin.Sub(c.median) > tolerance {
		return c.median
	}
	return origin
}
