package meter

// The history keeps every recorded reading until it is evicted.
//
// Invariants:
//   - An interval enters the history at most once, ever, in the same commit as
//     its kindReport record. Only releaseReadings creates that record again, with the
//     same bytes. So a meter produces one report per interval across all epochs and neighborhoods.
//   - An evicted interval is refused for ever: see eviction.go.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	// DefaultMaxReadingWh is the default of Config.MaxReadingWh: 1 MW for 15 minutes.
	DefaultMaxReadingWh = 250_000
	// MaxReadingWh is the highest value of Config.MaxReadingWh.
	MaxReadingWh = scheme.MaxReadingWh
)

const (
	// A kindReadings page is a list of entries: interval%readingsPerPage in one
	// byte, then the reading in four.
	readingsPerPage  = 32
	readingEntrySize = 5

	// A reading's duration may differ from Timing.Interval by one part in
	// durationToleranceDivisor.
	durationToleranceDivisor = 10

	// minFutureTolerance covers clock skew in deployments with short intervals.
	minFutureTolerance = 10 * time.Second
)

// Reading is the net energy of one interval.
type Reading struct {
	// Interval counts intervals since the Unix epoch.
	Interval uint32
	// Wh is import minus export. No energy may count in two readings: use one
	// accumulator that is reset at each close. Otherwise a clock that is stepped
	// back makes two totals differ by one home only.
	Wh int64
	// Duration is the time over which Wh accumulated, measured on a monotonic
	// timer that time synchronization cannot influence. An interval in which that
	// timer restarts, as ReadRawTimer does at a reboot, has no reading.
	// If it came from the wall clock, an operator could step every
	// other meter's clock through an interval, and read one home in the total.
	Duration time.Duration
	// Outage is the part of Duration in which the home had no supply, by a blackout or
	// a remote disconnection. Readings of a blackout are known to be 0, so their total
	// would be the reading of a home whose clock reaches that interval at another time.
	Outage time.Duration
	// ClosedAt is the Time.Monotonic at which the accumulation ended. For a Client it is a value of ReadRawTimer.
	// Zero stands for the time at which Time.Wall showed the close of Interval, if it has not stepped since.
	// Set it if another clock numbers the readings, or if they are recorded long after their close.
	ClosedAt time.Duration
}

// Record persists a reading, and reports it once the center's time confirms its interval. Recording the same value
// again has no effect. Record refuses a reading with ErrOutOfRange, ErrConflict,
// ErrDuration, ErrNoSupply, ErrFuture or ErrEvicted, and never alters one.
func (m *Meter) Record(now Time, reading Reading, out *Output) error {
	if err := m.CheckReading(reading); err != nil {
		return err
	}
	if _, isRecorded := m.findReading(reading.Interval); isRecorded {
		return nil
	}
	if reading.ClosedAt == 0 {
		if err := m.checkNotFuture(now, reading.Interval); err != nil {
			return err
		}
		reading.ClosedAt = now.convertToMonotonic(m.deployment.Timing.CloseTime(reading.Interval))
	} else if lead := reading.ClosedAt - now.Monotonic; lead > m.gate.getTolerance() {
		return fmt.Errorf("%w: ClosedAt is %s after the present time of the timer", ErrFuture, lead)
	}
	if age := now.Monotonic - reading.ClosedAt; age > m.gate.getCoverage() { // No later anchor could verify it.
		return fmt.Errorf("%w: it closed %s ago", ErrEvicted, age.Round(time.Second))
	}
	m.uptime.advance(now)
	// After a repeat, neither the state nor the output may depend on whether its value is the same.
	if isRepeat, err := m.passGate(now, reading, out); isRepeat || err != nil {
		return err
	}
	if err := m.evictReadings(now, out); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// admitReadings uses up the intervals of verified readings, in one commit with changes. A single reading is encrypted
// in that commit if its epoch is confirmed. A backlog is left to encryptWaitingReadings, which pauses.
func (m *Meter) admitReadings(now Time, readings []heldReading, changes []Entry) error {
	reports := make([]pendingReport, len(readings))
	var page Entry
	for index, h := range readings {
		if reports[index].interval = h.interval; len(readings) == 1 {
			reports[index].epoch = m.findConfirmedEpoch(h.interval)
		}
		record, err := m.makeReportRecord(reports[index].epoch, h.interval, int64(h.wh))
		if err != nil && len(changes) > 0 { // The gate has removed a reading that only the storage still has.
			m.stopErr = err
		}
		if err != nil {
			return err
		}
		if pageID := uint64(h.interval / readingsPerPage); page.Key != kindReadings.makeKey(pageID) {
			if page.Value != nil {
				changes = append(changes, page)
			}
			if page = (Entry{Key: kindReadings.makeKey(pageID)}); m.storage.Get(page.Key) == nil {
				changes = append(changes, makeIntegerRecord(kindPageUptime, pageID, uint32(m.countUptimeIntervals())))
			}
			page.Value = m.storage.Get(page.Key)
		}
		entry := binary.BigEndian.AppendUint32([]byte{byte(h.interval % readingsPerPage)}, uint32(h.wh))
		page.Value = slices.Concat(page.Value, entry)
		changes = append(changes, record, h.makeStampRecord())
	}
	if page.Value != nil {
		changes = append(changes, page)
	}
	if err := m.commitChanges(append(changes, m.makeUptimeRecord())...); err != nil {
		return err
	}
	m.readingCount += len(readings)
	for _, report := range reports {
		m.insertPendingReport(now, report)
	}
	return nil
}

// HasReading reports whether a reading of interval is in the history, or is held.
func (m *Meter) HasReading(interval uint32) bool {
	_, isRecorded := m.findReading(interval)
	return isRecorded || m.gate.findReading(interval) != nil
}

// CheckReading returns the error with which Record would refuse reading once its
// interval has closed and has a roster. It changes nothing.
func (m *Meter) CheckReading(reading Reading) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	length := m.deployment.Timing.Interval
	if reading.Wh < -m.maxReadingWh || reading.Wh > m.maxReadingWh {
		return fmt.Errorf("%w: expected %d to %d Wh", ErrOutOfRange, -m.maxReadingWh, m.maxReadingWh)
	}
	earlierWh, isRecorded := m.findReading(reading.Interval)
	if tolerance := length / durationToleranceDivisor; !isRecorded &&
		(reading.Duration < length-tolerance || reading.Duration > length+tolerance) {
		// A source's misplaced field can put a reading into the duration or the outage, so errors omit both.
		return fmt.Errorf("%w: duration is not between %s and %s", ErrDuration, length-tolerance, length+tolerance)
	}
	if !isRecorded && (reading.Outage < 0 || reading.Outage > reading.Duration/2) {
		return fmt.Errorf("%w: outage is not between 0 and half of the duration", ErrNoSupply)
	}
	if isRecorded {
		return checkRepeated(reading, earlierWh)
	}
	if m.isEvicted(reading.Interval) {
		return fmt.Errorf("%w: interval is %d", ErrEvicted, reading.Interval)
	}
	return nil
}

// checkRepeated returns an error unless reading has earlierWh. Errors reach logs, so they never contain a reading.
func checkRepeated(reading Reading, earlierWh int64) error {
	if reading.Wh != earlierWh {
		return fmt.Errorf("%w: interval %d has another value", ErrConflict, reading.Interval)
	}
	return nil
}

// isNearRoster is false for an interval that is one retention period beyond every roster, and beyond the time that
// the meter's uptime shows. The gate keeps such a reading, so that wrong clocks cannot use up intervals years ahead.
func (m *Meter) isNearRoster(interval uint32) bool {
	for e := range m.iterateEpochs {
		if int64(interval) < m.getErasureHorizon(e)+2*m.getRetention() {
			return true
		}
	}
	expiry := m.findLatestExpiry()
	return expiry == 0 || int64(interval) < int64(expiry)+m.getRetention()
}

func checkRetained(interval, firstRetained uint32) error {
	if interval < firstRetained {
		return fmt.Errorf("%w: interval is %d, expected at least %d", ErrEvicted, interval, firstRetained)
	}
	return nil
}

func (m *Meter) checkNotFuture(now Time, interval uint32) error {
	timing := m.deployment.Timing
	if limit := timing.IntervalAt(now.Wall.Add(max(timing.Interval, minFutureTolerance))); interval >= limit {
		return fmt.Errorf("%w: interval is %d, expected less than %d", ErrFuture, interval, limit)
	}
	return nil
}

func (m *Meter) findReading(interval uint32) (wh int64, found bool) {
	page := m.storage.Get(kindReadings.makeKey(uint64(interval / readingsPerPage)))
	for entry := range slices.Chunk(page, readingEntrySize) {
		if uint32(entry[0]) == interval%readingsPerPage {
			return int64(int32(binary.BigEndian.Uint32(entry[1:]))), true
		}
	}
	return 0, false
}

func (m *Meter) loadHistory() error {
	for _, pageID := range listIDs(m.storage, kindReadings) {
		page := m.storage.Get(kindReadings.makeKey(pageID))
		isValid := len(page) > 0 && len(page)%readingEntrySize == 0 && pageID <= math.MaxUint32/readingsPerPage
		for entry := range slices.Chunk(page, readingEntrySize) {
			isValid = isValid && getPageRange(pageID).contains(getPageRange(pageID).first+uint32(entry[0]))
		}
		if !isValid {
			return describeCorruption(kindReadings, pageID, errors.New("malformed page"))
		}
		m.readingCount += len(page) / readingEntrySize
	}
	return m.loadEvictedRanges()
}
