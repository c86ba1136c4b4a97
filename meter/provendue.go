package meter

// Time never runs backward, so the lower bound that final acks give also holds after a restart, whatever the downtime.
// It proves that the clock of a reading was not ahead. See journal/bug-fast-boot-drops-backlog.md.

import "time"

// timeBoundID is that of the kindClock record with a lower bound on the time, in Unix seconds.
const timeBoundID = 1

// getTimeBound returns a lower bound on the time at monotonic, or zero. It follows the first observeClock.
func (m *Meter) getTimeBound(monotonic time.Duration) time.Time {
	origin := m.refusals.ackedOrigin
	if origin.IsZero() {
		origin = m.clock.storedOrigin
	}
	if origin.IsZero() {
		return origin
	}
	return origin.Add(monotonic)
}

// isProvenDue reports whether the final acks of this or an earlier start show that interval is not premature now.
func (m *Meter) isProvenDue(now Time, interval uint32) bool {
	bound := m.getTimeBound(now.Monotonic)
	return !bound.IsZero() && !m.isPremature(interval, bound)
}

// appendTimeBound appends the record of the bound at the last observeClock, if there is one.
func (m *Meter) appendTimeBound(changes []Entry) []Entry {
	bound := m.getTimeBound(m.clock.last.Monotonic)
	if bound.IsZero() {
		return changes
	}
	// A bound from a time when all clocks were ahead must not outlast their correction.
	seconds := max(0, min(bound.Unix(), m.clock.last.Wall.Unix()))
	return append(changes, makeIntegerRecord(kindClock, timeBoundID, uint32(seconds)))
}

// saveTimeBound precedes a clean stop.
func (m *Meter) saveTimeBound(now Time, _ *Output) error {
	if m.stopErr != nil {
		return m.stopErr
	} else if err := m.observeClock(now); err != nil {
		return err
	} else if changes := m.appendTimeBound(nil); changes != nil {
		return m.commitChanges(changes...)
	}
	return nil
}

// loadTimeBound sets clockState.storedOrigin to the stored bound. The first observeClock subtracts its monotonic time.
func (m *Meter) loadTimeBound() error {
	var seconds uint32
	err := loadIntegerRecord(m.storage, kindClock, timeBoundID, &seconds)
	if seconds != 0 {
		m.clock.storedOrigin = time.Unix(int64(seconds), 0)
	}
	return err
}
