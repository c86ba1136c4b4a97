package rpc

import (
	"cmp"
	"slices"
)

// SharedCollectorPrefix is that of a collector whose meters have several prefixes.
const SharedCollectorPrefix = "::/0"

// minNamedMeterCount is the privacy floor. The figures of a smaller collector could show which home is dark.
const minNamedMeterCount = 5

// The values of CollectorStatus.State.
const (
	CollectorOnTime   = "on_time"
	CollectorClose    = "close"
	CollectorWithheld = "withheld"
	CollectorLate     = "late"
)

// ComputeDeadlineRatio returns CompletionMs as a fraction of DeadlineMs.
func (c *CollectorStatus) ComputeDeadlineRatio() float64 {
	return float64(c.CompletionMs) / float64(c.DeadlineMs)
}

// MergeSmallCollectors returns collectors without those whose meters are too few to be shown under their prefix. It
// adds them to one with SharedCollectorPrefix, or if they are too few together, to the smallest other. It may modify
// the elements, and calls merge to add one to another.
func MergeSmallCollectors[T interface{ GetMeasurement() *CollectorMeasurement }](
	collectors []T, merge func(sum, added T),
) (merged []T) {
	var small []T
	for _, c := range collectors {
		if m := c.GetMeasurement(); m.Prefix == SharedCollectorPrefix ||
			m.MeterCount < minNamedMeterCount && m.Prefix != "nat" {
			small = append(small, c)
		} else {
			merged = append(merged, c)
		}
	}
	if len(small) == 0 {
		return merged
	}
	shared := small[0]
	shared.GetMeasurement().Prefix = SharedCollectorPrefix
	for _, c := range small[1:] {
		merge(shared, c)
	}
	if len(merged) == 0 || shared.GetMeasurement().MeterCount >= minNamedMeterCount {
		return append(merged, shared)
	}
	merge(slices.MinFunc(merged, func(a, b T) int {
		return cmp.Compare(a.GetMeasurement().MeterCount, b.GetMeasurement().MeterCount)
	}), shared)
	return merged
}

// GetMeasurement returns c, also for a type that embeds it.
func (c *CollectorMeasurement) GetMeasurement() *CollectorMeasurement { return c }

// Add makes c cover the meters of other too.
func (c *CollectorMeasurement) Add(other *CollectorMeasurement) {
	c.MeterCount += other.MeterCount
	c.ReportCount += other.ReportCount
	c.ReportsPerSecond += other.ReportsPerSecond
	c.RoundTripMs, c.CompletionMs = max(c.RoundTripMs, other.RoundTripMs), max(c.CompletionMs, other.CompletionMs)
	c.IsLimited, c.IsIncomplete = c.IsLimited || other.IsLimited, c.IsIncomplete || other.IsIncomplete
	c.HasUnpublishedTotal = c.HasUnpublishedTotal || other.HasUnpublishedTotal
}
