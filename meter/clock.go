package meter

// A reading that is taken under a wrong clock has the number of another interval. A step of the wall clock shows that
// the clock was wrong either before or after it, so the reading stays unencrypted until a fog node's time decides.
// See journal/bug-mislabelled-reading.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// clockSavesPerInterval bounds the part of a step back that a restart hides.
const clockSavesPerInterval = 4

// The wall clock and the monotonic timer may differ by maxClockJitter and 5% of the elapsed time without a step.
const maxClockJitter, timerDriftDivisor = 2 * time.Second, 20

// A kindClock record is clockState.stepSum and the wall time, followed by the dropped readings.
const clockPrefixSize = 16

var errMislabelled = errors.New("the reading was taken under a clock that was wrong by over half an interval")

// clockState follows the steps of the wall clock. It is stored only while a reading has a clockLabel.
type clockState struct {
	// stepSum is the sum of all steps. The time for which the meter was off counts as one.
	stepSum time.Duration
	// last is the last observation, or before the first the stored wall time.
	last      Time
	isStarted bool
	saveDueAt time.Duration
	// storedOrigin is refusalState.ackedOrigin as the earlier starts have left it, or zero: see provendue.go.
	storedOrigin time.Time
	// dropped holds the readings that handleFogTime has dropped: see mislabelled.go.
	// recheckAt is the earliest time at which they need the fog's time again.
	dropped   []pendingReport
	recheckAt time.Duration
}

// clockLabel describes the clock that has numbered an unencrypted reading.
type clockLabel struct {
	stepSum time.Duration
	// precedesStart means that the reading was recorded before this start.
	precedesStart bool
	// mayBeAhead is false if an earlier final ack showed that the clock was not ahead.
	mayBeAhead bool
}

// makeRecord returns the kindReport record of an unencrypted reading: stepSum, then a 1 unless mayBeAhead.
func (l *clockLabel) makeRecord(interval uint32) Entry {
	value := binary.BigEndian.AppendUint64(make([]byte, reportPrefixSize), uint64(l.stepSum))
	if !l.mayBeAhead {
		value = append(value, 1)
	}
	return Entry{Key: kindReport.makeKey(uint64(interval)), Value: value}
}

// makeClockLabel returns nil unless the wall clock shows about the close of interval. Any other
// reading has been numbered by the clock of its source.
func (m *Meter) makeClockLabel(now Time, reading Reading) *clockLabel {
	age := now.Wall.Sub(m.deployment.Timing.CloseTime(reading.Interval))
	if reading.HasOwnTimestamp || age.Abs() > m.getClockTolerance()/2 {
		return nil
	}
	return &clockLabel{stepSum: m.clock.stepSum, mayBeAhead: !m.isProvenDue(now, reading.Interval)}
}

// getClockTolerance returns the error from which most of a reading belongs to another interval.
func (m *Meter) getClockTolerance() time.Duration {
	return max(m.deployment.Timing.Interval/2, minFutureTolerance)
}

// observeClock adds a step since the last call to m.clock, and stores that if it is due.
func (m *Meter) observeClock(now Time) error {
	c, hadDropped := &m.clock, len(m.clock.dropped) > 0
	step, maxDrift := now.Wall.Round(0).Sub(c.last.Wall), m.deployment.Timing.Cutoff
	if c.isStarted {
		elapsed := now.Monotonic - c.last.Monotonic
		step, maxDrift = step-elapsed, min(maxDrift, maxClockJitter+elapsed/timerDriftDivisor)
	} else if !c.storedOrigin.IsZero() {
		c.storedOrigin = c.storedOrigin.Add(-now.Monotonic)
	}
	var labels []Entry
	if !c.last.Wall.IsZero() && step.Abs() > maxDrift {
		c.stepSum, c.saveDueAt = c.stepSum+step, 0
		if !c.isStarted && step > 0 && step <= maxRetention {
			labels = m.discountDowntime(step)
		}
		if !c.isStarted && (step < 0 || step > m.getClockTolerance()) {
			c.dropped = nil // An unknown part of this step is downtime.
		}
	}
	c.last, c.isStarted = now, true
	needsRecord := slices.ContainsFunc(m.pending, func(report pendingReport) bool { return report.label != nil }) ||
		m.mayRestoreReading() || hadDropped && c.saveDueAt == 0
	if !needsRecord || !m.expireOrArmTimer(now, c.saveDueAt) {
		return nil
	}
	return m.commitChanges(append(m.appendTimeBound(labels), m.makeClockRecord())...)
}

// discountDowntime keeps downtime from cancelling the correction of a clock that was ahead, before or after it.
// It returns the changed records.
func (m *Meter) discountDowntime(downtime time.Duration) (records []Entry) {
	for _, report := range m.pending {
		if label := report.label; label != nil && label.mayBeAhead {
			label.stepSum += downtime
			records = append(records, label.makeRecord(report.interval))
		}
	}
	return records
}

// makeClockRecord returns the record that the caller must commit.
func (m *Meter) makeClockRecord() Entry {
	c := &m.clock
	c.saveDueAt = c.last.Monotonic + m.deployment.Timing.Interval/clockSavesPerInterval
	m.scheduleWakeup(c.saveDueAt)
	value := binary.BigEndian.AppendUint64(nil, uint64(c.stepSum))
	value = binary.BigEndian.AppendUint64(value, uint64(c.last.Wall.UnixMilli()))
	return Entry{Key: kindClock.makeKey(0), Value: m.appendDroppedReadings(value)}
}

func (m *Meter) loadClock() error {
	value := m.storage.Get(kindClock.makeKey(0))
	if err := m.loadTimeBound(); err != nil || value == nil {
		return err
	} else if len(value) < clockPrefixSize || (len(value)-clockPrefixSize)%droppedEntrySize != 0 {
		return describeCorruption(kindClock, 0,
			fmt.Errorf("%d bytes, expected %d plus a multiple of %d", len(value), clockPrefixSize, droppedEntrySize))
	}
	m.clock.stepSum = time.Duration(binary.BigEndian.Uint64(value))
	m.clock.last.Wall = time.UnixMilli(int64(binary.BigEndian.Uint64(value[8:])))
	m.loadDroppedReadings(value[clockPrefixSize:])
	return nil
}

// isMislabelled reports whether the interval of report is wrong, if the true time is the wall clock plus skew.
func (m *Meter) isMislabelled(report *pendingReport, skew time.Duration) bool {
	if report.label == nil {
		return false
	}
	lag, tolerance := m.clock.stepSum-report.label.stepSum+skew, m.getClockTolerance()
	return lag < -tolerance || lag > tolerance && !report.label.precedesStart
}

// needsFogTime reports whether the wall clock contradicts a pending reading, or agrees with a dropped one.
func (m *Meter) needsFogTime(now Time) bool {
	return m.isRecheckDue(now) ||
		slices.ContainsFunc(m.pending, func(report pendingReport) bool { return m.isMislabelled(&report, 0) })
}

// handleFogTime drops the readings that both the wall clock and the fog's time contradict, releases
// those that only the wall clock does, and restores the dropped ones that neither does. If the two also
// contradict each other, the other meters' time can release a reading.
func (m *Meter) handleFogTime(now Time, section []byte, out *Output) error {
	times, err := rostersync.ParseTime(section)
	if err == nil {
		err = m.observeClock(now)
	}
	c, skew, droppedCount := &m.clock, times.Center.Sub(now.Wall), len(m.clock.dropped)
	// isOutvoted needs an exact lag. That of a reading from before the start includes the downtime.
	isOutvoted := func(report *pendingReport) bool {
		return skew.Abs() > m.getClockTolerance() && !times.Meters.IsZero() && !report.label.precedesStart &&
			!m.isMislabelled(report, times.Meters.Sub(now.Wall))
	}
	for index := len(m.pending) - 1; index >= 0 && err == nil; index-- {
		switch report := &m.pending[index]; {
		case !m.isMislabelled(report, 0):
		case m.isMislabelled(report, skew) && !isOutvoted(report):
			c.dropped = append(c.dropped, *report)
			err = m.settleReport(index, EventDropped, errMislabelled, out)
		default:
			report.label = nil
		}
	}
	if err == nil && len(c.dropped) > droppedCount {
		err = m.commitChanges(m.makeClockRecord())
	}
	if err != nil {
		return err
	}
	return m.restoreDroppedReadings(now, skew)
}
