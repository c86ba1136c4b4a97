package congestion

import (
	"math"
	"slices"
	"testing"
	"time"
)

func newWindow(size float64, roundTrip time.Duration) *Window[int] {
	return NewWindow[int](timing, State{Size: size, RoundTrip: RoundTrip{Base: roundTrip, Smoothed: roundTrip}}, 0)
}

func expireRequests(w *Window[int], now time.Duration) (owners []int) {
	w.Expire(now, func(owner int) { owners = append(owners, owner) })
	return owners
}

func TestSequenceNumberIsAcceptedOnce(t *testing.T) {
	for _, seed := range []uint32{0, math.MaxUint32} {
		w := NewWindow[int](timing, State{}, seed)
		first, second := w.SendRequest(0, 1, 1, 0), w.SendRequest(0, 2, 1, 0)
		if first == 0 || w.FindRequest(first-1) != nil || w.FindRequest(second+1) != nil ||
			w.FindRequest(first).Owner != 1 || w.FindRequest(second).Owner != 2 {
			t.Errorf("seed %d: sequence numbers %d and %d do not name exactly their requests", seed, first, second)
		}
		if w.HandleAnswer(time.Second, w.FindRequest(second)); w.FindRequest(second) != nil {
			t.Errorf("seed %d: an answered request is found again", seed)
		}
	}
}

func TestTimeoutFreesTheWindowAndDoesNotShrinkIt(t *testing.T) {
	w := newWindow(2, 100*time.Millisecond)
	first := w.SendRequest(0, 1, 1, 0)
	w.SendRequest(0, 2, 1, 0)
	timeout := w.GetTimeout()
	if owners := expireRequests(w, timeout-1); owners != nil || w.IsOpen(timeout-1) ||
		w.GetWakeTime(timeout-1) != timeout {
		t.Errorf("before the timeout, %v have expired and the window is open or does not wake at it", owners)
	}
	if owners := expireRequests(w, timeout); !slices.Equal(owners, []int{1, 2}) || !w.IsOpen(timeout) || w.Size != 2 {
		t.Errorf("at the timeout, %v have expired and the size is %g, expected [1 2] and 2", owners, w.Size)
	}
	if w.HandleAnswer(10*timeout, w.FindRequest(first)) || w.Size >= 2 || w.inFlight != 0 {
		t.Errorf("after a late answer the size is %g with %g in flight, expected under 2 with 0", w.Size, w.inFlight)
	}
	if expireRequests(w, time.Hour); len(w.requests) != 0 {
		t.Errorf("%d requests are kept for an hour, expected none", len(w.requests))
	}
}

func TestLateAnswersOfOneRoundTripTakeAtMostHalfOfTheWindow(t *testing.T) {
	w := newWindow(64, 100*time.Millisecond)
	var sequences []uint32
	for owner := range 64 {
		sequences = append(sequences, w.SendRequest(0, owner, 1, 0))
	}
	expireRequests(w, 10*time.Second)
	for _, sequence := range sequences {
		w.HandleAnswer(10*time.Second, w.FindRequest(sequence))
	}
	if w.Size < 16 || w.Size > 32 {
		t.Errorf("the size is %g, expected 16 to 32", w.Size)
	}
}

func TestUnusedWindowDoesNotGrow(t *testing.T) {
	w := newWindow(8, 100*time.Millisecond)
	for now := time.Second; now < time.Minute; now += time.Second {
		w.HandleAnswer(now+100*time.Millisecond, w.FindRequest(w.SendRequest(now, 0, 1, 0)))
	}
	if w.Size != 8 {
		t.Errorf("the size is %g, expected 8", w.Size)
	}
}

func TestDetourIsNoPartOfTheSampleAndExtendsTheTimeout(t *testing.T) {
	const roundTrip, detour = 100 * time.Millisecond, 2 * time.Second
	w := newWindow(8, roundTrip)
	sequence := w.SendRequest(0, 0, 1, detour)
	if owners := expireRequests(w, detour+roundTrip); owners != nil {
		t.Fatalf("%v have expired, expected none", owners)
	}
	if w.HandleAnswer(detour+roundTrip, w.FindRequest(sequence)); w.Smoothed != roundTrip {
		t.Errorf("the round trip is %s, expected %s", w.Smoothed, roundTrip)
	}
}

func TestOneWayDatagramsOccupyTheWindowUntilAnAnswerOrATimeout(t *testing.T) {
	fill := func() *Window[int] {
		w := newWindow(4, 0)
		for count := 1; count <= 4; count++ {
			if needsRequest := w.SendOneWay(0, 1); needsRequest != (count >= 2) {
				t.Errorf("datagram %d: needsRequest is %t", count, needsRequest)
			}
		}
		return w
	}
	w := fill()
	wakeAt := w.GetWakeTime(0)
	if expireRequests(w, wakeAt-1); w.IsOpen(wakeAt-1) || wakeAt != w.GetTimeout() {
		t.Errorf("the window is open before %s, or that is not the timeout", wakeAt)
	}
	if expireRequests(w, wakeAt); !w.IsOpen(wakeAt) {
		t.Error("the window is closed after the timeout")
	}
	w = fill()
	if w.HandleAnswer(time.Millisecond, w.FindRequest(w.SendRequest(0, 0, 0, 0))); w.inFlight != 0 {
		t.Errorf("%g is in flight after the answer to an echo, expected 0", w.inFlight)
	}
}

func TestInheritedSizeIsBounded(t *testing.T) {
	for _, size := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), -1, 0, 1e-30, 1e30} {
		if w := newWindow(size, time.Second); !w.IsOpen(0) || !(w.Size >= 1 && w.Size <= maxSize) {
			t.Errorf("an inherited size of %g gives %g, expected an open window of 1 to %d", size, w.Size, maxSize)
		}
	}
}

func TestRepliesArePacedOnlyWhileTheLinkQueues(t *testing.T) {
	w := newWindow(8, 100*time.Millisecond)
	w.Rate.Previous, w.Rate.Peak = 1000, 10 // Key setup may have run on a faster link.
	first, second := w.ReserveReply(time.Hour), w.ReserveReply(time.Hour)
	if first != time.Hour || second != time.Hour {
		t.Errorf("replies on an idle link are sent at %s and %s, expected at once", first, second)
	}
	w.Smoothed = time.Second
	first, second, last := w.ReserveReply(time.Hour), w.ReserveReply(time.Hour), time.Duration(0)
	for range 1000 {
		last = w.ReserveReply(time.Hour)
	}
	if second-first != 50*time.Millisecond || last > time.Hour+w.GetTimeout() {
		t.Errorf("replies are %s apart and wait for up to %s, expected 50ms and at most %s",
			second-first, last-time.Hour, w.GetTimeout())
	}
}

func TestSizeThatOnlyEchoesHaveShownIsNotCarriedToTheNextInterval(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	w := newWindow(4, roundTrip)
	for now := time.Second; now < 5*time.Second; now += time.Second {
		w.SendOneWay(now, w.Size)
		w.HandleAnswer(now+roundTrip, w.FindRequest(w.SendRequest(now, 0, 0, 0)))
	}
	grownSize := w.Size
	if w.StartInterval(); grownSize <= 8 || w.Size != 4 {
		t.Errorf("the size grows to %g and is then %g, expected above 8 and 4", grownSize, w.Size)
	}
}

func TestOneSlowAnswerIsNoChangeOfThePath(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	w := newWindow(1, roundTrip)
	for index, sample := range slices.Repeat([]time.Duration{10 * time.Second, roundTrip}, 50) {
		now := time.Duration(index) * time.Minute
		w.Size = 1
		if w.HandleAnswer(now+sample, w.FindRequest(w.SendRequest(now, 0, 1, 0))); w.Base != roundTrip {
			t.Fatalf("the base is %s after answer %d, expected %s", w.Base, index, roundTrip)
		}
	}
}

func TestPromptAnswerToABundleGrowsAFullWindow(t *testing.T) {
	const size, bundleCost, roundTrip = 10, 14, 100 * time.Millisecond
	w := newWindow(size, roundTrip)
	w.HandleAnswer(roundTrip, w.FindRequest(w.SendRequest(0, 1, bundleCost, 0)))
	if w.Size != size+1 {
		t.Errorf("the size is %g, expected %d", w.Size, size+1)
	}
}
