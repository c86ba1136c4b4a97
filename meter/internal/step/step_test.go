package step_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

func TestWakeupIsTheEarliestTimerThatHasNotExpired(t *testing.T) {
	var timers step.Timers
	timers.ClearWakeup()
	now := step.Time{Monotonic: 10}
	isExpired := []bool{timers.ExpireOrArm(now, 30), timers.ExpireOrArm(now, 10), timers.ExpireOrArm(now, 20)}
	metertest.CheckEqual(t, "expiry", []bool{false, true, false}, isExpired)
	metertest.CheckEqual(t, "wake-up", time.Duration(20), timers.GetWakeup())
}

func TestDrawsCoverExactlyTheirRanges(t *testing.T) {
	var timers step.Timers
	var jitters, delays []time.Duration
	for range 200 {
		jitters, delays = append(jitters, timers.DrawJitter(3)), append(delays, timers.DrawUpTo(9))
	}
	metertest.CheckEqual(t, "bounds", []time.Duration{0, 3, 6, 9, 0}, []time.Duration{
		slices.Min(jitters), slices.Max(jitters), slices.Min(delays), slices.Max(delays), timers.DrawJitter(-1),
	})
}

func TestExpediteKeepsOnlyAShortBackoff(t *testing.T) {
	for attemptCount, expectedDue := range []time.Duration{0, 7, 7, 7, 0} {
		timer := step.SetupTimer{RetryTimer: step.RetryTimer{Due: 7, AttemptCount: uint16(attemptCount)}}
		timer.Expedite()
		metertest.CheckEqual(t, fmt.Sprint("due time after attempt ", attemptCount), expectedDue, timer.Due)
	}
}
