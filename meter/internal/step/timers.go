// Package step has the input and the results of one call to a meter: the time, the datagrams and events, and the
// next wake-up.
package step

import (
	"math"
	"math/rand/v2"
	"time"
)

// Time is meter.Time.
type Time struct {
	Wall      time.Time
	Monotonic time.Duration
}

// ConvertToMonotonic returns the monotonic time at which the wall clock will show instant, if it does not step.
func (t Time) ConvertToMonotonic(instant time.Time) time.Duration {
	return t.Monotonic + instant.Sub(t.Wall)
}

// Never is the due time of a timer that is not running.
const Never = time.Duration(math.MaxInt64)

// Timers owns the next wake-up, and the random stream of all delays and nonces.
type Timers struct {
	wakeup time.Duration
	jitter rand.PCG
}

// SeedJitter selects the random stream.
func (t *Timers) SeedJitter(high, low uint64) { t.jitter.Seed(high, low) }

// ClearWakeup precedes a pass in which every component schedules its wake-up again.
func (t *Timers) ClearWakeup() { t.wakeup = Never }

// GetWakeup returns the earliest time that was scheduled since ClearWakeup, or Never.
func (t *Timers) GetWakeup() time.Duration { return t.wakeup }

// ScheduleWakeup makes the next wake-up no later than due.
func (t *Timers) ScheduleWakeup(due time.Duration) { t.wakeup = min(t.wakeup, due) }

// ExpireOrArm reports whether due has passed, and otherwise schedules a wake-up at due.
func (t *Timers) ExpireOrArm(now Time, due time.Duration) bool {
	if due > now.Monotonic {
		t.ScheduleWakeup(due)
	}
	return due <= now.Monotonic
}

// DrawJitter returns a uniform duration in [0, limit].
func (t *Timers) DrawJitter(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(t.jitter.Uint64() % uint64(limit+1))
}

// DrawUpTo returns a uniform duration from two thirds of limit to limit.
func (t *Timers) DrawUpTo(limit time.Duration) time.Duration { return limit - t.DrawJitter(limit/3) }

// DrawNonce returns the number that matches a reply with its request.
func (t *Timers) DrawNonce() uint16 { return uint16(t.jitter.Uint64()) }

// FastAttemptCount is the number of first attempts, whose backoff is still short.
const FastAttemptCount = 3

// RetryTimer schedules the transmissions of one message. The zero value is due.
type RetryTimer struct {
	Due          time.Duration
	AttemptCount uint16
}

// SetupTimer is a RetryTimer that is confined to Timing.IdlePeriod until its message becomes urgent.
type SetupTimer struct {
	RetryTimer
	IsUrgent bool
	// SentAt is the time of the last attempt in the first key setup.
	SentAt time.Duration
}

// Expedite ends the delay before the first attempt, or a long backoff. It keeps a short backoff, during which the
// reply may still be in flight.
func (t *SetupTimer) Expedite() {
	if t.AttemptCount == 0 || t.AttemptCount > FastAttemptCount {
		t.RetryTimer = RetryTimer{}
	}
}
