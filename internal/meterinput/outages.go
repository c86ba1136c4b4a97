package meterinput

import (
	"slices"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
)

// listOutages returns the intervals in which next shows that supply has returned since previous. That is nil for the
// first telegram of this process, which has usually lost its power with the home: only the log then shows the outage.
// A silence alone shows none, because an unplugged cable looks the same.
func (f format) listOutages(previous *arrival, next *dsmr.Telegram) (intervals []uint32) {
	current := f.timing.IntervalAt(next.Time)
	for _, failure := range next.Failures {
		interval := f.timing.IntervalAt(failure.End)
		isNew := previous == nil || !slices.Contains(previous.Failures, failure)
		// A placeholder entry has no duration, or a time that is decades away.
		if isNew && failure.Duration > 0 && current-interval <= f.timing.CountRetainedIntervals() {
			intervals = append(intervals, interval)
		}
	}
	if previous != nil &&
		(next.FailureCount > previous.FailureCount || previous.IsDisconnected && !next.IsDisconnected) {
		intervals = append(intervals, current)
	}
	return intervals
}
