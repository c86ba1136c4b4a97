package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// arrivalPeriod spreads reportCount reports evenly over (startSecond, endSecond].
type arrivalPeriod struct{ reportCount, startSecond, endSecond int }

// sendArrivals returns the traffic of periods, with replays. Only meters that have reported answer requests.
func (h *harness) sendArrivals(periods ...arrivalPeriod) (sendTraffic func()) {
	slot := 0
	return func() {
		elapsed, dueCount := h.now-closeAt, 0
		for _, p := range periods {
			duration := p.endSecond - p.startSecond
			dueCount += p.reportCount * min(max(int(elapsed/time.Second)-p.startSecond, 0), duration) / duration
		}
		for ; slot < dueCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		}
		if h.respond = h.answerSlotsBelow(slot); slot > 0 {
			h.HandleDatagram(meterAddress, h.buildReport(0, interval))
		}
	}
}

func TestCongestedMeterLinkDelaysATotal(t *testing.T) {
	for _, c := range []struct {
		endSecond, minIncludedCount int
		isWithheldFirst             bool
	}{
		{endSecond: 90, minIncludedCount: 200},
		// The floor is met at 99 s, after the midpoint between cutoff and deadline.
		{endSecond: 110, minIncludedCount: 180, isWithheldFirst: true},
		{endSecond: 280, minIncludedCount: 200, isWithheldFirst: true},
	} {
		h := newHarness(t, 200, nil)
		elapsed := h.runUntil(h.hasFreeze, h.sendArrivals(arrivalPeriod{200, 0, c.endSecond}))
		includedCount := slotset.Set(h.freezes[0].Included).Count()
		if h.hasCount() != c.isWithheldFirst || includedCount < c.minIncludedCount {
			t.Errorf("%d counts and a freeze of %d meters after %s, expected %+v",
				len(h.counts), includedCount, elapsed, c)
		}
	}
}

func TestLateTotalWaitsWhileMetersKeepReturning(t *testing.T) {
	h := newHarness(t, 200, nil)
	h.runUntil(h.hasFreeze, h.sendArrivals(arrivalPeriod{200, 0, 800}))
	if count := slotset.Set(h.freezes[0].Included).Count(); count != 200 || !h.hasCount() {
		t.Errorf("%d counts and a freeze of %d meters, expected a count and 200", len(h.counts), count)
	}
}

// An overloaded socket drops the answers to echoes too.
func TestOverloadPostponesTheSeal(t *testing.T) {
	for isOverloaded, expectedCount := range map[bool]int{false: 185, true: 199} {
		h := newHarness(t, 200, nil)
		h.respond = func(header wire.Header, body []byte) {
			elapsed := h.now - closeAt
			if header.Slot < 185 && (!isOverloaded || elapsed < 20*time.Second) ||
				header.Slot < 199 && elapsed > time.Minute {
				h.answerDatagram(header, body)
			}
		}
		h.requireTimelyFreeze(expectedCount, nil)
	}
}

func TestDropoutIsCountedByTheDeadlineAndFrozenAfterItsMetersReturn(t *testing.T) {
	for name, periods := range map[string][]arrivalPeriod{
		"no late report":                  {{160, 0, 30}},
		"5% stragglers":                   {{160, 0, 30}, {10, 45, 112}},
		"returning meters":                {{140, 0, 30}, {30, 90, 112}},
		"stragglers and returning meters": {{130, 0, 30}, {10, 45, 112}, {30, 90, 112}},
		"two groups of returning meters":  {{130, 0, 30}, {20, 50, 60}, {20, 100, 110}},
		"congestion that ends early":      {{160, 0, 95}},
		"congestion until the deadline":   {{160, 0, 115}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 200, nil)
			sendTraffic := h.sendArrivals(periods...)
			elapsed := h.runUntil(h.hasCount, sendTraffic)
			midpoint := (h.timing.Cutoff + h.timing.Deadline) / 2
			if elapsed < midpoint || elapsed > midpoint+time.Second {
				t.Errorf("the first count is after %s, expected %s", elapsed, midpoint)
			}
			h.runUntil(func() bool { return h.now >= closeAt+h.timing.Deadline }, sendTraffic)
			if count := slotset.Set(h.counts[len(h.counts)-1].Reported).Count(); count < 150 || count > 170 {
				t.Errorf("the count at the deadline has %d meters, expected 150 to 170", count)
			}
			const returnAt, maxDelay = 5 * time.Minute, 90 * time.Second
			if h.runUntil(func() bool { return h.now >= closeAt+returnAt }, sendTraffic); h.hasFreeze() {
				t.Fatalf("freezes below the floor are %v, expected none", h.freezes)
			}
			h.respond = h.answerDatagram
			elapsed = h.runUntil(h.hasFreeze, nil)
			if count := slotset.Set(h.freezes[0].Included).Count(); count != 200 || elapsed > returnAt+maxDelay {
				t.Errorf("a freeze of %d meters %s after their return, expected 200 within %s",
					count, elapsed-returnAt, maxDelay)
			}
		})
	}
}

// The sync of a meter that leaves needs the center, and its report may need the sync. Behind a
// NAT, it gets no request to which it could say so.
func TestMeterWhoseSyncAwaitsTheCenterIsIncludedLater(t *testing.T) {
	for _, isCenterDown := range []bool{false, true} {
		h := newHarness(t, 6, &rpc.Radio{Nat: true})
		request := rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, h.members[5].Key)
		h.members, h.respond = h.members[:5], h.answerSlotsBelow(5)
		h.addEpoch(interval + 3)
		sendReports := func(meterCount int) {
			for slot := range meterCount {
				h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
			}
		}
		sendReports(5)
		h.advanceTime(h.timing.Cutoff)
		for h.isCenterDown = isCenterDown; h.now < h.timing.Interval/2; h.advanceTime(h.timing.MaxBackoff()) {
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 5, request))
		}
		h.isCenterDown = false
		sendReports(6)
		h.runUntil(h.hasFreeze, nil)
		if count := slotset.Set(h.freezes[0].Included).Count(); count != 6 {
			t.Errorf("isCenterDown=%t: a freeze of %d meters, expected 6", isCenterDown, count)
		}
	}
}

// A suspended total is not on the leader's list, and a silent link's window is closed.
func TestMeshThatWasDarkUntilAfterTheDeadlineIsAskedAgain(t *testing.T) {
	const returnAt, maxDelay = 5 * time.Minute, 90 * time.Second
	h := newHarness(t, meterCount, nil)
	h.advanceTime(returnAt)
	h.respond = h.answerDatagram
	elapsed := h.runUntil(h.hasFreeze, nil) - returnAt
	if count := slotset.Set(h.freezes[0].Included).Count(); count != meterCount || elapsed > maxDelay {
		t.Errorf("a freeze of %d meters %s after their return, expected %d within %s",
			count, elapsed, meterCount, maxDelay)
	}
}
