package meter

// The meter erases an epoch's secrets and readings one retention period after its end.
// The time comes from the authority's signed IssuedInterval and from the meter's own
// uptime. The wall clock can add at most half a retention period, so no clock value
// delays an erasure, or causes one while its epoch is in force.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	maxRetention = 7 * 24 * time.Hour
	// idleIntervals is the period after which a meter without any input saves its uptime.
	idleIntervals = 2
)

// uptime is the time for which the meter has run, over all its starts.
type uptime struct {
	total, saved time.Duration
	// monotonic is the Time.Monotonic of total, unless isStarted is false.
	monotonic time.Duration
	isStarted bool
}

func (u *uptime) advance(now Time) {
	if u.isStarted {
		u.total += max(now.Monotonic-u.monotonic, 0)
	}
	u.monotonic, u.isStarted = now.Monotonic, true
}

func (m *Meter) loadUptime() error {
	var seconds uint32
	err := loadIntegerRecord(m.storage, kindUptime, 0, &seconds)
	m.uptime.total = time.Duration(seconds) * time.Second
	m.uptime.saved = m.uptime.total
	return err
}

// makeUptimeRecord returns the record that the caller must commit.
func (m *Meter) makeUptimeRecord() Entry {
	m.uptime.saved = m.uptime.total
	return makeIntegerRecord(kindUptime, 0, uint32(m.uptime.total/time.Second))
}

func (m *Meter) countUptimeIntervals() int64 {
	return int64(m.uptime.total / m.deployment.Timing.Interval)
}

// getRetention returns the number of intervals for which a pending total can still be completed.
func (m *Meter) getRetention() int64 { return countRetainedIntervals(&m.deployment.Timing) }

func countRetainedIntervals(timing *Timing) int64 {
	return min(deployment.RetainedIntervals, int64(maxRetention/timing.Interval))
}

// epochTimer holds two intervals, each of which plus the uptime estimates the current one.
type epochTimer struct {
	// signedOrigin comes from signed times alone, and gives a lower bound.
	signedOrigin uint32
	// origin also allows for the time that a roster took to arrive, by the wall clock.
	origin uint32
}

// advanceEpochTimers tells every epoch that header has been issued, and returns the
// records to commit. That also accounts for time during which the meter had no power.
// A new epoch takes no time from older ones, so that a fast timer's error cannot accumulate.
func (m *Meter) advanceEpochTimers(now Time, header *verifiedHeader) []Entry {
	m.uptime.advance(now)
	issued := int64(header.IssuedInterval)
	current := min(max(int64(m.deployment.Timing.IntervalAt(now.Wall)), issued), issued+m.getRetention()/2)
	changes := []Entry{m.makeUptimeRecord()}
	for e := range m.iterateEpochs {
		timer := epochTimer{
			signedOrigin: uint32(max(issued-m.countUptimeIntervals(), int64(e.timer.signedOrigin))),
			origin:       uint32(max(current-m.countUptimeIntervals(), int64(e.timer.origin))),
		}
		if timer != e.timer {
			e.timer = timer
			changes = append(changes, makeIntegerRecord(kindEpochTimer, e.getID(), timer.signedOrigin, timer.origin))
		}
	}
	return changes
}

// getErasureHorizon returns the interval that, by the timer of e, began one retention period ago.
func (m *Meter) getErasureHorizon(e *epoch) int64 {
	return int64(e.timer.origin) + m.countUptimeIntervals() - m.getRetention()
}

// hasPassed reports whether interval end has certainly begun.
// No timer counts beyond its own epoch, so a faulty one cannot make the meter refuse later epochs.
func (m *Meter) hasPassed(end uint32) bool {
	for e := range m.iterateEpochs {
		if end <= e.header.ExpiryInterval && int64(end) <= int64(e.timer.signedOrigin)+m.countUptimeIntervals() {
			return true
		}
	}
	return false
}

// eraseExpired erases the epochs and readings that are due, and keeps the uptime durable.
func (m *Meter) eraseExpired(now Time, out *Output) error {
	m.uptime.advance(now)
	for e := m.findExpiredEpoch(); e != nil; e = m.findExpiredEpoch() {
		if err := m.eraseEpoch(e, out); err != nil {
			return err
		}
	}
	if err := m.replaceExpiredNextKey(); err != nil {
		return err
	}
	period := idleIntervals * m.deployment.Timing.Interval
	if m.uptime.total-m.uptime.saved >= period {
		if err := m.commitChanges(m.makeUptimeRecord()); err != nil {
			return err
		}
		if err := m.evictReadings(now, out); err != nil {
			return err
		}
	}
	m.scheduleWakeup(now.Monotonic + m.uptime.saved + period - m.uptime.total)
	return nil
}

func (m *Meter) findExpiredEpoch() *epoch {
	for e := range m.iterateEpochs {
		isDue := int64(min(e.getEnd(), e.header.ExpiryInterval)) <= m.getErasureHorizon(e)
		if isDue && (e.hasSlot() || !m.needsHeader(e)) {
			return e
		}
	}
	return nil
}

// needsHeader reports whether e is the meter's last link to a neighborhood from which
// it awaits an enrollment.
func (m *Meter) needsHeader(e *epoch) bool {
	return e == e.neighborhood.getLatestEpoch() && !slices.ContainsFunc(m.neighborhoods, func(n *neighborhood) bool {
		return n != e.neighborhood && n.hasOpenEnrollment()
	})
}

func (m *Meter) eraseEpoch(e *epoch, out *Output) error {
	if err := m.dropReports(func(report pendingReport) bool { return report.epoch == e }, out); err != nil {
		return err
	}
	end := min(e.getEnd(), e.header.ExpiryInterval)
	if err := m.dropHeldReadings(func(h *heldReading) bool { return h.interval < end }, out); err != nil {
		return err
	}
	// A stolen key can sign an epoch and a time that are years ahead. Intervals that the meter
	// has yet to measure must stay usable after its revocation.
	if end = min(end, m.findReadingsEnd()); end > 0 {
		if err := m.eraseReadings(intervalRange{end: end}, out); err != nil {
			return err
		}
	}
	n, needsHeader := e.neighborhood, m.needsHeader(e)
	var changes []Entry
	for _, kind := range epochKinds {
		if !needsHeader || kind != kindHeader && kind != kindEpochTimer {
			changes = append(changes, Entry{Key: kind.makeKey(e.getID()), Purge: true})
		}
	}
	changes = append(changes, m.makeUnusedLateKeyDeletions(e)...)
	if e.hasSlot() {
		out.addEvent(EventErased, e.header.FirstInterval, nil)
		changes = append(changes, m.makeNextKeyExpiryRecord())
	}
	m.discardCandidates(n) // they may hold the spare key of e
	*e = epoch{neighborhood: n, header: e.header, slot: noSlot, timer: e.timer}
	if needsHeader {
		m.restartSync(n)
	} else if n.epochs = slices.DeleteFunc(n.epochs, func(other *epoch) bool {
		return other == e
	}); len(n.epochs) == 0 {
		changes = append(changes, m.removeNeighborhood(slices.Index(m.neighborhoods, n))...)
	} else if n.sync != nil {
		m.restartSync(n) // its candidate may hold the key of e
	}
	return m.commitChanges(changes...)
}

// findReadingsEnd returns the interval after the highest of a stored reading, or 0.
func (m *Meter) findReadingsEnd() (end uint32) {
	for _, pageID := range listIDs(m.storage, kindReadings) {
		for entry := range slices.Chunk(m.storage.Get(kindReadings.makeKey(pageID)), readingEntrySize) {
			end = max(end, getPageRange(pageID).first+uint32(entry[0])+1)
		}
	}
	return end
}
