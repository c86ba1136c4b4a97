package congestion

import (
	"testing"
	"time"
)

// A caller that is always as late as it may be wakes rarely, and still sends a window per round trip.
func TestToleranceSavesWakeUpsAndCostsNoThroughput(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, 20 * time.Millisecond, 600 * time.Millisecond} {
		w, now, wakeCount := newWindow(maxSize, roundTrip), time.Second, 0
		for ; w.inFlight < w.Size; wakeCount++ {
			for w.IsOpen(now) {
				w.SendRequest(now, 0, 1, 0)
			}
			if w.inFlight < w.Size {
				now = max(w.GetWakeTime(now), now+w.GetTolerance(now))
			}
		}
		if elapsed := now - time.Second; elapsed > roundTrip || wakeCount > 6 {
			t.Errorf("round trip %s: a window takes %s and %d wake-ups, expected at most the round trip and 6",
				roundTrip, elapsed, wakeCount)
		}
	}
}

func TestOnlyALinkThatHasNeverQueuedGetsBursts(t *testing.T) {
	for name, c := range map[string]struct {
		change                   func(*Window[int])
		isTolerant, isDiscounted bool
	}{
		"idle":             {func(*Window[int]) {}, true, true},
		"small window":     {func(w *Window[int]) { w.Size = 8 }, true, false},
		"queueing":         {func(w *Window[int]) { w.Smoothed = time.Second }, false, false},
		"congested before": {func(w *Window[int]) { w.Rate.WasCongested = true }, false, false},
	} {
		w := newWindow(64, 100*time.Millisecond)
		c.change(w)
		tolerance, cost := w.GetTolerance(time.Second), w.DiscountUrgent(1)
		if (tolerance > w.Base/16) != c.isTolerant || (cost < 1) != c.isDiscounted {
			t.Errorf("%s: the tolerance is %s and the cost %g, expected a tolerance: %t, and a discount: %t",
				name, tolerance, cost, c.isTolerant, c.isDiscounted)
		}
	}
}

func TestLateReadsDoNotMakeAFastLinkCongested(t *testing.T) {
	const roundTrip = time.Millisecond
	w := newWindow(64, roundTrip)
	for now := time.Second; now < time.Minute; now += time.Second {
		sequence := w.SendRequest(now, 0, 1, 0)
		w.HandleAnswer(now+roundTrip+w.GetTolerance(now), w.FindRequest(sequence))
		if w.Rate.IsLimit() || w.isQueueing(timing) {
			t.Fatalf("the link counts as queueing at a smoothed round trip of %s, expected no queue", w.Smoothed)
		}
	}
}
