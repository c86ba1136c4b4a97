package meterinput

// A line without closed_at_s is stamped by its arrival. After a stall of this process, the lines that have waited
// arrive at once, and each is stamped one duration after the line before it. No stamp comes from the line's label,
// which it is meant to check.
//
// That is a lower bound, which is too early if the source has skipped an interval. Consecutive labels show that it has
// not. After any other label the lines wait until their durations add up to the stall, and are refused if they do not.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/meter"
)

// closeJitterDivisor gives the part of an interval by which the lines' delays after their closes may differ.
const closeJitterDivisor = 10

var errUnknownClose = fmt.Errorf("%w, and it has waited in a pause of this process in which the source skipped or "+
	"repeated an interval", errNoStamp)

// lineStamps is the state from which the next line without closed_at_s is stamped.
type lineStamps struct {
	// previousClose is the stamp of the last new line, and previousInterval is the label of the last one that did not
	// wait, or 0.
	previousClose    time.Duration
	previousInterval uint32
	// hasRepeat means that a line since then had no new label: the source has resent it, or its clock has gone back.
	hasRepeat bool
	waiting   []meter.Reading
}

// stampLine records reading, which has no stamp, now or once its stamp is certain.
func (l *lineFeeder) stampLine(reading meter.Reading) error {
	if slices.ContainsFunc(l.waiting, func(other meter.Reading) bool {
		return other.Interval == reading.Interval && other.Wh == reading.Wh
	}) {
		return nil // The source has resent a waiting line, which must not count as another duration.
	}
	now, stall := l.readClocks(), time.Since(l.idleAt)
	isRepeat, earliest := l.client.HasReading(reading.Interval), l.previousClose+reading.Duration
	if stall <= l.getTolerance()/2 {
		if reading.ClosedAt = now.Monotonic; !isRepeat {
			if err := l.settleWaitingLines(l.fillsStall(earliest, now)); err != nil {
				return err
			} else if l.isTimely(reading, now) {
				l.lineStamps = lineStamps{previousClose: reading.ClosedAt, previousInterval: reading.Interval}
			}
		}
		return l.recordStampedLine(reading, false)
	}
	isNext := l.previousInterval != 0 && reading.Interval == l.previousInterval+1
	if !isNext && (isRepeat || reading.Interval <= l.previousInterval) {
		if l.hasRepeat = true; isRepeat {
			return l.client.CheckReading(reading)
		}
		return errUnknownClose
	}
	stallStart := now.Monotonic - stall
	if l.previousClose == 0 || !isNext && earliest < stallStart {
		earliest = l.findNextClose(stallStart, now)
	}
	reading.ClosedAt = min(max(earliest, stallStart), now.Monotonic)
	l.previousClose = reading.ClosedAt
	isCertain := isNext && !l.hasRepeat && len(l.waiting) == 0 || l.fillsStall(reading.ClosedAt, now)
	if !isCertain && uint32(len(l.waiting)) < l.timing.CountRetainedIntervals() {
		l.waiting = append(l.waiting, reading)
		return nil
	} else if !isCertain {
		return errUnknownClose
	} else if err := l.settleWaitingLines(true); err != nil {
		return err
	}
	l.lineStamps = lineStamps{previousClose: reading.ClosedAt, previousInterval: reading.Interval}
	return l.recordStampedLine(reading, false)
}

// fillsStall reports whether no whole interval fits between the earliest stamp of a line and its arrival at now.
func (l *lineFeeder) fillsStall(earliest time.Duration, now meter.Time) bool {
	return now.Monotonic-earliest < l.timing.Interval-l.timing.Interval/closeJitterDivisor
}

// findNextClose returns the first close of any interval after the raw timer's value start.
func (l *lineFeeder) findNextClose(start time.Duration, now meter.Time) time.Duration {
	present, found := l.client.EstimateCenterTime()
	if !found {
		present = now.Wall
	}
	instant := present.Add(start - now.Monotonic)
	return start + l.timing.CloseTime(l.timing.IntervalAt(instant)).Sub(instant)
}

// settleWaitingLines records the waiting lines if their stamps are certain, and otherwise refuses them.
func (l *lineFeeder) settleWaitingLines(isCertain bool) (stopErr error) {
	for _, reading := range l.waiting {
		err := errUnknownClose
		if isCertain {
			err = l.recordStampedLine(reading, false)
		}
		stopErr = errors.Join(stopErr, l.reportError(l.formatPosition(reading.Interval), addRemedy(err)))
	}
	l.waiting = nil
	return stopErr
}
