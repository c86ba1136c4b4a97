package meterinput

import (
	"slices"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	// minStep is above the error of reading the two clocks one after the other.
	minStep      = time.Millisecond
	maxStepCount = 1024
)

// clockMonitor logs the steps of the wall clock against the monotonic clock. A
// source that delimits its intervals by that wall clock measured too short an
// interval if the clock stepped forward through it. The first sample is a step
// from the zero time, because the clock may have skipped any time before it.
type clockMonitor struct {
	// reference is the last sample that revealed a step. Steps below minStep
	// accumulate against it.
	reference meter.Time
	lastWall  time.Time
	steps     []clockStep
}

// clockStep is a range of wall time that the clock skipped or repeated.
type clockStep struct {
	from, to time.Time
}

func (c *clockMonitor) addSample(now meter.Time) {
	expected := c.reference.Wall.Add(now.Monotonic - c.reference.Monotonic)
	if c.lastWall = now.Wall; now.Wall.Sub(expected).Abs() < minStep {
		return
	}
	c.reference, c.steps = now, append(c.steps, clockStep{from: expected, to: now.Wall})
	if len(c.steps) > maxStepCount {
		// Treat all time spanned by the two oldest steps as skipped, so that a
		// flood of small steps cannot hide a large one.
		bounds := []time.Time{c.steps[0].from, c.steps[0].to, c.steps[1].from, c.steps[1].to}
		merged := clockStep{
			from: slices.MinFunc(bounds, time.Time.Compare), to: slices.MaxFunc(bounds, time.Time.Compare),
		}
		c.steps = slices.Replace(c.steps, 0, 2, merged)
	}
}

// measureDuration returns the monotonic time for which the wall clock was
// observed between start and end.
func (c *clockMonitor) measureDuration(start, end time.Time) time.Duration {
	length := end.Sub(start)
	clampOffset := func(instant time.Time) time.Duration { return min(max(instant.Sub(start), 0), length) }
	duration := clampOffset(c.lastWall)
	for _, step := range c.steps {
		duration -= clampOffset(step.to) - clampOffset(step.from)
	}
	return duration
}
