package collection_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// startOnFullLink starts a leader whose link is known to carry rate requested reports per second.
func (h *harness) startOnFullLink(rate float32) {
	prefix := schemetest.Must(netip.MustParsePrefix("10.0.0.0/16").MarshalBinary())
	h.startLeader(&rpc.LeaderStatus{Collectors: []*rpc.CollectorState{{Prefix: prefix, Rate: rate, IsRateLimit: true}}})
}

func TestMetersBeyondTheCapacityOfTheBurstAreDeferred(t *testing.T) {
	for rate, expectedCount := range map[float32]int{1: 0, 3: 46, 5: 10, 6: 0, 20: 0} {
		h, deferredCount := newHarness(t), 0
		h.startOnFullLink(rate)
		for slot := range meterCount {
			if _, sendDelay := h.epoch.GetMeter(slot).GetSchedule(); sendDelay >= timing.Cutoff {
				t.Errorf("rate %g: slot %d has a send delay of %s, expected under the cutoff", rate, slot, sendDelay)
			} else if sendDelay > timing.Burst() {
				deferredCount++
			}
		}
		if deferredCount != expectedCount {
			t.Errorf("rate %g: %d meters are deferred, expected %d", rate, deferredCount, expectedCount)
		}
	}
}

func TestRetriesOnAFullLinkTryTheFailedGatewayLast(t *testing.T) {
	h := newHarness(t)
	h.startOnFullLink(3)
	h.mesh.ReplicaCount, h.isLinkDown = 3, true
	dark := h.epoch.GetMeter(meterCount - 1)
	h.meters[dark.Slot].behavior = "dark"
	h.runUntil(closeAt+timing.Cutoff, func() bool { return dark.GetGatewayIndex() == 1 })
	h.isLinkDown = false
	var indexes []int
	for timeoutCount := 1; timeoutCount <= 6; timeoutCount++ {
		h.runUntil(closeAt+timing.Deadline, func() bool { return dark.GetTimeoutCount() == timeoutCount })
		indexes = append(indexes, dark.GetNextGatewayIndex()%h.mesh.ReplicaCount)
	}
	if slices.Index(indexes, 0) < 4 || !slices.Contains(indexes, 2) {
		t.Errorf("the retries have the gateway indexes %v, expected 1 and 2, and 0 only after four", indexes)
	}
}

// The first deferred meters are asked as the burst ends, which is still within the burst on a slow clock.
func TestMeterWithoutAReadingAtTheEndOfTheBurstIsAskedAgainInAStorm(t *testing.T) {
	h := newHarness(t)
	h.now, h.exchangeTime = closeAt+timing.Burst(), 200*time.Millisecond
	h.startOnFullLink(5)
	h.meters[0].behavior = "no-reading"
	for slot := 40; slot < meterCount; slot++ {
		h.meters[slot].behavior = "dark"
	}
	h.runUntil(h.now+time.Second, func() bool { return false })
	h.meters[0].behavior = "live"
	hasReported := func() bool { return h.reports[firstInterval].Contains(0) }
	h.runUntil(closeAt+timing.Deadline, hasReported)
	if count := h.meters[meterCount-1].requestCount; !hasReported() || count > 1 {
		t.Errorf("a dark meter has had %d requests before slot 0 was asked again, expected 1", count)
	}
}

// A deferred meter's route heals late, and a storm can hide the rate that the shares will have.
func TestFewAnswersAfterADeferralDoNotAdvanceTheLastSeal(t *testing.T) {
	h := newHarness(t)
	h.startOnFullLink(4.5)
	status := h.getStatus()
	status.Collectors[0].IsCongested, status.Collectors[0].PeakRate = true, 1.5
	status.Collectors[0].BaseUs, status.Collectors[0].SmoothedUs = 100_000, 100_000
	*h.reports[firstInterval] = slotset.NewFull(requiredCount)
	h.startLeader(status)
	h.step()
	if delay := h.epoch.FindTotal(firstInterval).GetLastSealTime() - closeAt; delay < 85*time.Second {
		t.Errorf("the last seal is %s after the close, expected at least 85s", delay)
	}
}
