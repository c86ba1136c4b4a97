package meter

// The history keeps every recorded reading until it is evicted.
//
// Invariants:
//   - An interval enters the history at most once, ever, in the same commit as
//     its kindReport record. Nothing else creates that record, so a meter
//     produces one report per interval across all epochs and neighborhoods.
//   - Eviction is by count and never by clock. The commit that evicts an
//     interval raises firstRetainedReading above it.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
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
	// timer that time synchronization cannot influence and that runs through
	// reboots. If it came from the wall clock, an operator could step every
	// other meter's clock through an interval, and read one home in the total.
	Duration time.Duration
}

// Record persists a reading and reports it. Recording the same value again has
// no effect. Record refuses a reading with ErrOutOfRange, ErrConflict,
// ErrDuration, ErrFuture or ErrEvicted, and never alters one.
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
	pageKey := kindReadings.makeKey(uint64(reading.Interval / readingsPerPage))
	entry := binary.BigEndian.AppendUint32([]byte{byte(reading.Interval % readingsPerPage)}, uint32(reading.Wh))
	page := Entry{Key: pageKey, Value: slices.Concat(m.storage.Get(pageKey), entry)}
	if err := m.addPendingReport(now, reading, page); err != nil {
		return err
	}
	m.readingCount++
	if err := m.evictReadings(out); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// CheckReading returns the error with which Record would refuse reading once its
// interval has closed. It changes nothing.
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
		return fmt.Errorf("%w: duration is %s, expected %s to %s",
			ErrDuration, reading.Duration, length-tolerance, length+tolerance)
	}
	if isRecorded && earlierWh != reading.Wh {
		// Errors reach logs, so they never contain a valid reading.
		return fmt.Errorf("%w: interval %d has another value", ErrConflict, reading.Interval)
	}
	return checkRetained(reading.Interval, m.firstRetainedReading)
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

// evictReadings deletes the oldest pages while RetainedIntervals readings remain.
func (m *Meter) evictReadings(out *Output) error {
	if m.readingCount <= deployment.RetainedIntervals {
		return nil
	}
	for _, pageID := range listIDs(m.storage, kindReadings) {
		pageKey := kindReadings.makeKey(pageID)
		remainingCount := m.readingCount - len(m.storage.Get(pageKey))/readingEntrySize
		if remainingCount < deployment.RetainedIntervals {
			break
		}
		m.readingCount, m.firstRetainedReading = remainingCount, uint32(pageID+1)*readingsPerPage
		for len(m.pending) > 0 && m.pending[0].interval < m.firstRetainedReading {
			if err := m.settleReport(0, EventDropped, ErrEvicted, out); err != nil {
				return err
			}
		}
		mark := makeIntegerRecord(kindEvictionMark, uint64(kindReadings), m.firstRetainedReading)
		if err := m.commitChanges(mark, Entry{Key: pageKey}); err != nil {
			return err
		}
	}
	return m.evictEpochs()
}

func (m *Meter) loadHistory() error {
	for _, pageID := range listIDs(m.storage, kindReadings) {
		size := len(m.storage.Get(kindReadings.makeKey(pageID)))
		if size%readingEntrySize != 0 {
			return describeCorruption(kindReadings, pageID, errors.New("truncated entry"))
		}
		m.readingCount += size / readingEntrySize
	}
	return loadIntegerRecord(m.storage, kindEvictionMark, uint64(kindReadings), &m.firstRetainedReading)
}

// findLatestReading returns the highest recorded interval, or 0.
func (m *Meter) findLatestReading() (interval uint32) {
	pageIDs := listIDs(m.storage, kindReadings)
	if len(pageIDs) == 0 {
		return 0
	}
	pageID := pageIDs[len(pageIDs)-1]
	for entry := range slices.Chunk(m.storage.Get(kindReadings.makeKey(pageID)), readingEntrySize) {
		interval = max(interval, uint32(pageID)*readingsPerPage+uint32(entry[0]))
	}
	return interval
}
