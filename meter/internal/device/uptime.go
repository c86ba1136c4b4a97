package device

import (
	"time"

	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// Uptime is the time for which the meter has run, over all its starts. Erasure follows it, because an operator can
// set the wall clock.
type Uptime struct {
	intervalLength time.Duration
	total, saved   time.Duration
	// monotonic is the Time.Monotonic of total, unless isStarted is false.
	monotonic time.Duration
	isStarted bool
}

func (u *Uptime) load(store *state.Store, intervalLength time.Duration) error {
	var seconds uint32
	err := store.LoadIntegers(state.KindUptime, 0, &seconds)
	total := time.Duration(seconds) * time.Second
	*u = Uptime{intervalLength: intervalLength, total: total, saved: total}
	return err
}

// Advance adds the time since the last call.
func (u *Uptime) Advance(now step.Time) {
	if u.isStarted {
		u.total += max(now.Monotonic-u.monotonic, 0)
	}
	u.monotonic, u.isStarted = now.Monotonic, true
}

// CountIntervals returns the uptime in whole intervals.
func (u *Uptime) CountIntervals() int64 { return int64(u.total / u.intervalLength) }

// GetUnsaved returns the uptime that a crash would lose.
func (u *Uptime) GetUnsaved() time.Duration { return u.total - u.saved }

// MakeRecord returns the record that the caller must commit.
func (u *Uptime) MakeRecord() state.Entry {
	u.saved = u.total
	return state.KindUptime.MakeIntegerRecord(0, uint32(u.total/time.Second))
}
