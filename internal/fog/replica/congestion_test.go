package replica_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// arrivalPeriod spreads reportCount reports evenly over (startSecond, endSecond].
type arrivalPeriod struct{ reportCount, startSecond, endSecond int }

// runUntilProposal delivers the reports of periods, replays before the deadline and a
// reply to each probe, until the leader proposes a freeze or a withholding.
func (h *harness) runUntilProposal(periods []arrivalPeriod) {
	for slot := 0; len(h.freezes)+len(h.withholds) == 0; h.advanceTime(300 * time.Millisecond) {
		if h.now > h.timing.Interval {
			h.Fatalf("no proposal within %s", h.now)
		}
		dueCount := 0
		for _, p := range periods {
			duration := p.endSecond - p.startSecond
			dueCount += p.reportCount * min(max(int(h.now/time.Second)-p.startSecond, 0), duration) / duration
		}
		for ; slot < dueCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		}
		if h.now < h.timing.Deadline {
			h.HandleDatagram(meterAddress, h.buildReport(0, interval))
		}
		for _, datagram := range h.probeReplies {
			h.HandleDatagram(meterAddress, datagram)
		}
		h.probeReplies = nil
		h.replicateEverything()
	}
}

func TestCongestedMeterLinkDelaysATotal(t *testing.T) {
	// The shortest burst meets the privacy floor before the deadline, and is sealed then.
	for endSecond, minIncluded := range map[int]int{130: 180, 280: 200, 800: 200} {
		h := newSizedLeaderHarness(t, 200)
		h.runUntilProposal([]arrivalPeriod{{200, 0, endSecond}})
		if len(h.withholds) != 0 || slotset.Set(h.freezes[0].Included).Count() < minIncluded {
			t.Errorf("burst of %d s: %d withholdings and %d freezes at %s, expected a freeze of at least %d meters",
				endSecond, len(h.withholds), len(h.freezes), h.now, minIncluded)
		}
	}
}

func TestOverloadPostponesTheSeal(t *testing.T) {
	for isOverloaded, expectedCount := range map[bool]int{false: 185, true: 199} {
		h := newSizedLeaderHarness(t, 200)
		h.isOverloaded = isOverloaded
		for slot := range 185 {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
			if slot%4 == 0 {
				h.replicateEverything()
			}
		}
		h.isOverloaded = false
		h.runUntilProposal([]arrivalPeriod{{185, 0, 30}, {14, 50, 60}})
		if count := slotset.Set(h.freezes[0].Included).Count(); count != expectedCount || h.now > h.timing.Deadline {
			t.Errorf("isOverloaded=%t: a freeze of %d meters at %s, expected %d before the deadline",
				isOverloaded, count, h.now, expectedCount)
		}
	}
}

func TestDropoutIsWithheldDespiteLateReports(t *testing.T) {
	for name, c := range map[string]struct {
		periods   []arrivalPeriod
		isOverdue bool
	}{
		"no late report":                  {periods: []arrivalPeriod{{160, 0, 30}}},
		"5% stragglers":                   {periods: []arrivalPeriod{{160, 0, 30}, {10, 45, 112}}},
		"returning meters":                {periods: []arrivalPeriod{{140, 0, 30}, {30, 90, 112}}},
		"stragglers and returning meters": {periods: []arrivalPeriod{{130, 0, 30}, {10, 45, 112}, {30, 90, 112}}},
		"two groups of returning meters":  {periods: []arrivalPeriod{{130, 0, 30}, {20, 50, 60}, {20, 100, 110}}},
		"congestion that ends early":      {periods: []arrivalPeriod{{160, 0, 95}}},
		"congestion until the deadline":   {periods: []arrivalPeriod{{160, 0, 115}}, isOverdue: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSizedLeaderHarness(t, 200)
			h.runUntilProposal(c.periods)
			earliest, latest := h.timing.WithholdDelay(), h.timing.Deadline
			if c.isOverdue {
				earliest, latest = earliest+h.timing.Deadline, latest+h.timing.Deadline
			}
			if len(h.withholds) != 1 || h.now < earliest || h.now > latest {
				t.Errorf("%d withholdings at %s, expected 1 between %s and %s",
					len(h.withholds), h.now, earliest, latest)
			}
		})
	}
}
