package meterinput

// The telegrams' own clock only numbers the intervals. The length and the outage of each are
// measured on this device's raw timer, between the same two telegrams as its energy.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// maxTelegramGap is three periods of DSMR 4. It bounds the time from a close to its
// telegram, and a longer silence is an outage, because a meter without supply sends nothing.
const maxTelegramGap = 30 * time.Second

// maxLoggedOutage keeps the sum of a log's placeholder entries from overflowing.
const maxLoggedOutage = 24 * time.Hour

// arrival is a telegram and the clocks when it was read.
type arrival struct {
	dsmr.Telegram
	clocks meter.Time
	// totalOutage is the outage from the first telegram to this one.
	totalOutage time.Duration
}

func (a *arrival) listChannels() (channels []energy.Channel) {
	for index, wh := range slices.Concat(a.ImportWh, a.ExportWh) {
		channels = append(channels, energy.Channel{Wh: float64(wh), IsExport: index >= len(a.ImportWh)})
	}
	return channels
}

// precedes reports whether next can be a later telegram of the same meter.
func (a *arrival) precedes(next *arrival) bool {
	return a.EquipmentID == next.EquipmentID && !next.Time.Before(a.Time) &&
		slices.EqualFunc(a.listChannels(), next.listChannels(), func(earlier, later energy.Channel) bool {
			return earlier.IsExport == later.IsExport && earlier.Wh <= later.Wh
		})
}

// measureOutage returns the time without supply that next reveals.
func (a *arrival) measureOutage(next *arrival) (outage time.Duration) {
	if gap := next.clocks.Monotonic - a.clocks.Monotonic; gap > maxTelegramGap ||
		next.FailureCount != a.FailureCount || a.IsDisconnected || next.IsDisconnected {
		outage = gap
	}
	// The log is by the adjustable clock, so it can only lengthen the outage.
	for _, failure := range next.Failures {
		if !slices.Contains(a.Failures, failure) {
			outage = max(outage, min(failure.Duration, maxLoggedOutage))
		}
	}
	return outage
}

// telegramSampler selects the first telegram after each close that both of its neighbors confirm.
type telegramSampler struct {
	format
	previous, candidate *arrival
	// start is the selected telegram of the latest close.
	start *arrival
	// firstTime is the earliest time of any telegram. An interval that had begun by then has no start.
	firstTime time.Time
}

// addTelegram returns the sample of the telegram before next, if that is selected.
func (t *telegramSampler) addTelegram(next *arrival) (s sample, isSelected bool) {
	previous, candidate := t.previous, t.candidate
	if t.previous, t.candidate = candidate, next; candidate != nil {
		next.totalOutage = candidate.totalOutage + candidate.measureOutage(next)
	}
	if candidate == nil || next.Time.Before(t.firstTime) {
		t.firstTime = next.Time
	}
	if previous == nil || !previous.precedes(candidate) || !candidate.precedes(next) {
		return s, false
	}
	interval := t.timing.IntervalAt(candidate.Time)
	closeTime := t.timing.StartTime(interval)
	s, err := t.newSample(closeTime)
	if err != nil || candidate.Time.Sub(closeTime) > min(maxTelegramGap, t.timing.Interval/2) ||
		t.firstTime.After(closeTime) || t.start != nil && t.timing.IntervalAt(t.start.Time) == interval {
		return s, false
	}
	// The meter refuses a duration of 0: no timer of this process saw the interval start.
	s.channels, s.Duration = candidate.listChannels(), 0
	if t.start != nil && t.start.EquipmentID == candidate.EquipmentID {
		s.Duration = candidate.clocks.Monotonic - t.start.clocks.Monotonic
		s.Outage = min(candidate.totalOutage-t.start.totalOutage, s.Duration)
	}
	t.start = candidate
	return s, true
}
