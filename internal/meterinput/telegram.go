package meterinput

// The telegrams' own clock only numbers the intervals. The length and the outage of each are
// measured on this device's raw timer, between the same two telegrams as its energy.

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/meter"
)

// maxTelegramGap is three periods of DSMR 4. It bounds the time from a close to its
// telegram, and a longer silence is an outage, because a meter without supply sends nothing.
const maxTelegramGap = 30 * time.Second

// maxLoggedOutage keeps the sum of a log's placeholder entries from overflowing.
const maxLoggedOutage = 24 * time.Hour

// arrival is a telegram and the raw timer's value when it was read.
type arrival struct {
	dsmr.Telegram
	readAt time.Duration
	// totalOutage is the outage from the first telegram to this one, and silenceCount
	// the number of gaps above maxTelegramGap.
	totalOutage  time.Duration
	silenceCount int
}

// accumulateOutage sets the totals of a from those of the previous telegram.
func (a *arrival) accumulateOutage(previous *arrival) {
	var outage time.Duration
	gap := a.readAt - previous.readAt
	if a.silenceCount = previous.silenceCount; gap > maxTelegramGap {
		a.silenceCount++
	}
	if gap > maxTelegramGap || a.FailureCount != previous.FailureCount || a.IsDisconnected || previous.IsDisconnected {
		outage = gap
	}
	// The log is by the adjustable clock, so it can only lengthen the outage.
	for _, failure := range a.Failures {
		if !slices.Contains(previous.Failures, failure) {
			outage = max(outage, min(failure.Duration, maxLoggedOutage))
		}
	}
	a.totalOutage = previous.totalOutage + outage
}

// telegramSampler ends each interval at the first accepted telegram after its close.
type telegramSampler struct {
	timing  meter.Timing
	checker registerChecker
	power   powerChecker
	// latest is the last telegram, and candidate is the same if checker has accepted it.
	latest, candidate *arrival
	// confirmedTime is that of the last confirmed telegram, and is zero after a discontinuity. An interval that had
	// begun by the first telegram after one has no start, because its first energy is unknown.
	confirmedTime time.Time
	// start is the telegram that ended the latest interval, or nil.
	start *arrival
	// discontinuity is why no difference from start is a reading, or nil.
	discontinuity error
}

// addTelegram returns the reading that the telegram before next ends, if any. With an error,
// a reading has only its Interval. An error without a reading concerns next.
func (t *telegramSampler) addTelegram(next *arrival) (reading *meter.Reading, err error) {
	if t.latest != nil {
		next.accumulateOutage(t.latest)
	}
	if t.candidate != nil && t.checker.isConfirmed(t.candidate, next) {
		reading, err = t.addConfirmedTelegram(t.candidate)
	}
	isAccepted, discontinuity := t.checker.checkTelegram(t.latest, next)
	if discontinuity != nil {
		t.confirmedTime, t.discontinuity, t.power = time.Time{}, discontinuity, powerChecker{}
	}
	if t.latest, t.candidate = next, next; !isAccepted {
		t.candidate, err = nil, errFaultyRegister // No candidate was confirmed, so reading is nil.
	}
	return reading, err
}

// addConfirmedTelegram returns the reading that confirmed ends, with the results of addTelegram.
func (t *telegramSampler) addConfirmedTelegram(confirmed *arrival) (reading *meter.Reading, err error) {
	isStale, discontinuity := t.power.checkTelegram(confirmed, t.timing.Interval)
	if t.discontinuity = cmp.Or(t.discontinuity, discontinuity); isStale {
		return nil, errStaleRegisters
	}
	if !t.confirmedTime.IsZero() && t.isFirstAfterClose(t.confirmedTime, confirmed.Time) {
		reading, err = t.closeInterval(confirmed)
	}
	t.confirmedTime = confirmed.Time
	return reading, err
}

// isFirstAfterClose is false when a clock that was stepped back passes the latest close again.
func (t *telegramSampler) isFirstAfterClose(previous, current time.Time) bool {
	interval := t.timing.IntervalAt(current)
	closeTime := t.timing.StartTime(interval)
	return previous.Before(closeTime) && current.Sub(closeTime) <= min(maxTelegramGap, t.timing.Interval/2) &&
		(t.start == nil || t.timing.IntervalAt(t.start.Time) != interval)
}

// closeInterval makes end the start of the next interval, so that no energy counts in two readings.
func (t *telegramSampler) closeInterval(end *arrival) (*meter.Reading, error) {
	start, discontinuity := t.start, t.discontinuity
	t.start, t.discontinuity = end, nil
	reading := &meter.Reading{Interval: t.timing.IntervalAt(end.Time) - 1}
	switch {
	case start == nil:
		return nil, nil
	case discontinuity != nil:
		return reading, discontinuity
	case t.timing.IntervalAt(start.Time) != reading.Interval:
		return reading, errNoStart
	}
	reading.Wh, reading.Duration = end.ComputeNetWh()-start.ComputeNetWh(), end.readAt-start.readAt
	reading.Outage, reading.ClosedAt = min(end.totalOutage-start.totalOutage, reading.Duration), end.readAt
	return reading, nil
}
