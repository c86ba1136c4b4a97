package congestion

import (
	"testing"
	"time"
)

// The answers to a burst arrive in the order of their jitter, so the later half looks like a queue for a moment.
func TestRunOfDelayedAnswersEndsWhenTheLinkIsIdle(t *testing.T) {
	const lastSample = 1900 * time.Millisecond
	for idleDuration, isCongested := range map[time.Duration]bool{0: true, time.Minute: false} {
		w := newWindow(64, time.Second)
		var now time.Duration
		for sample := time.Second; sample <= lastSample; sample += 10 * time.Millisecond {
			now = sample
			w.detectStandingQueue(now, sample)
		}
		now += idleDuration
		for range 3 {
			now += lastSample
			w.detectStandingQueue(now, lastSample)
		}
		if w.Rate.IsLimit() != isCongested {
			t.Errorf("after an idle time of %s, IsLimit is %t, expected %t", idleDuration, !isCongested, isCongested)
		}
	}
}
