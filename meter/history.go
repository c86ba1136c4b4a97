package meter

// The history keeps every recorded reading until it is evicted.
//
// Invariants:
//   - An interval enters the history at most once, ever, in the same commit as
//     its kindReport record. Only restoreDroppedReadings creates that record again,
//     for a reading that was never encrypted, and restoreRefusedReports, with the same
//     bytes. So a meter produces one report per interval across all epochs and neighborhoods.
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
	// HasOwnTimestamp means that Interval does not come from the clock of Time.Wall,
	// so that a step of that clock casts no doubt on it.
	HasOwnTimestamp bool
}

// Record persists a reading and reports it. Recording the same value again has
// no effect. Record refuses a reading with ErrOutOfRange, ErrConflict,
// ErrDuration, ErrNoSupply, ErrFuture or ErrEvicted, and never alters one.
func (m *Meter) Record(now Time, reading Reading, out *Output) error {
	if err := m.CheckReading(reading); err != nil {
		return err
	}
	if _, isRecorded := m.findReading(reading.Interval); isRecorded {
		return nil
	}
	if err := m.checkNotFuture(now, reading.Interval); err != nil {
		return err
	}
	m.uptime.advance(now)
	if err := m.checkValidity(reading.Interval); err != nil {
		for _, n := range m.neighborhoods {
			m.expediteSync(n) // the clock is right if the meter has missed whole epochs
		}
		return errors.Join(err, m.performDueWork(now, out))
	}
	if err := m.observeClock(now); err != nil {
		return err
	}
	if err := m.addPendingReport(now, reading, m.makeHistoryRecords(reading)...); err != nil {
		return err
	}
	m.readingCount++
	if err := m.evictReadings(now, out); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

func (m *Meter) makeHistoryRecords(reading Reading) []Entry {
	pageID := uint64(reading.Interval / readingsPerPage)
	page := m.storage.Get(kindReadings.makeKey(pageID))
	entry := binary.BigEndian.AppendUint32([]byte{byte(reading.Interval % readingsPerPage)}, uint32(reading.Wh))
	records := []Entry{{Key: kindReadings.makeKey(pageID), Value: slices.Concat(page, entry)}, m.makeUptimeRecord()}
	if page == nil {
		records = append(records, makeIntegerRecord(kindPageUptime, pageID, uint32(m.countUptimeIntervals())))
	}
	return records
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
	if isRecorded && earlierWh != reading.Wh {
		// Errors reach logs, so they never contain a valid reading.
		return fmt.Errorf("%w: interval %d has another value", ErrConflict, reading.Interval)
	}
	if m.isEvicted(reading.Interval) {
		return fmt.Errorf("%w: interval is %d", ErrEvicted, reading.Interval)
	}
	return nil
}

// checkValidity refuses an interval that is one retention period beyond every roster, and beyond the time that the
// meter's uptime shows. Any other reading waits for the next roster.
func (m *Meter) checkValidity(interval uint32) error {
	for e := range m.iterateEpochs {
		if int64(interval) < m.getErasureHorizon(e)+2*m.getRetention() {
			return nil
		}
	}
	if expiry := m.findLatestExpiry(); expiry != 0 && int64(interval) >= int64(expiry)+m.getRetention() {
		return fmt.Errorf("%w: interval is %d, but the latest roster expires at interval %d: check the clock",
			ErrFuture, interval, expiry)
	}
	return nil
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
