//go:build version2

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

// deliverArrivals is runUntilProposal with the reports of periods, replays before the deadline,
// and a reply to each probe. No report request is answered.
func (h *harness) deliverArrivals(periods ...arrivalPeriod) time.Duration {
	h.respond = func(header wire.Header, body []byte) {
		if header.Type == wire.TypeProbe {
			h.answerDatagram(header, body)
		}
	}
	slot := 0
	return h.runUntilProposal(func() {
		elapsed, dueCount := h.now-closeAt, 0
		for _, p := range periods {
			duration := p.endSecond - p.startSecond
			dueCount += p.reportCount * min(max(int(elapsed/time.Second)-p.startSecond, 0), duration) / duration
		}
		for ; slot < dueCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		}
		if elapsed < h.timing.Deadline {
			h.HandleDatagram(meterAddress, h.buildReport(0, interval))
		}
	})
}

func TestCongestedMeterLinkDelaysATotal(t *testing.T) {
	// The shortest burst meets the privacy floor before the deadline, and is sealed then.
	for endSecond, minIncluded := range map[int]int{130: 180, 280: 200, 800: 200} {
		h := newHarness(t, 200, nil)
		elapsed := h.deliverArrivals(arrivalPeriod{200, 0, endSecond})
		if len(h.withholds) != 0 || slotset.Set(h.freezes[0].Included).Count() < minIncluded {
			t.Errorf("burst of %d s: %d withholdings and freezes %v after %s, expected a freeze of at least %d meters",
				endSecond, len(h.withholds), h.freezes, elapsed, minIncluded)
		}
	}
}

// An overloaded socket drops the answers of control meters too.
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
		elapsed := h.runUntilProposal(func() {})
		if count := slotset.Set(h.freezes[0].Included).Count(); count != expectedCount || elapsed > h.timing.Deadline {
			t.Errorf("isOverloaded=%t: a freeze of %d meters after %s, expected %d before the deadline",
				isOverloaded, count, elapsed, expectedCount)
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
			h := newHarness(t, 200, nil)
			elapsed := h.deliverArrivals(c.periods...)
			earliest, latest := h.timing.WithholdDelay(), h.timing.Deadline
			if c.isOverdue {
				earliest, latest = latest, 2*latest
			}
			if len(h.withholds) != 1 || elapsed < earliest || elapsed > latest {
				t.Errorf("%d withholdings after %s, expected 1 between %s and %s",
					len(h.withholds), elapsed, earliest, latest)
			}
		})
	}
}

// The sync of a meter that leaves needs the center, and its report may need the sync. Behind a
// NAT, it gets no request to which it could say so.
func TestMeterWhoseSyncAwaitsTheCenterIsNoDropout(t *testing.T) {
	for isCenterDown, expectedCount := range map[bool]int{false: 1, true: 0} {
		h := newHarness(t, 6, &rpc.Radio{Nat: true})
		request := rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, h.members[5].Key)
		h.members, h.respond = h.members[:5], h.answerDatagram
		h.addEpoch(interval + 3)
		for slot := range h.members {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		}
		h.advanceTime(h.timing.Cutoff)
		for h.isCenterDown = isCenterDown; h.now < h.timing.Interval; h.advanceTime(h.timing.MaxBackoff()) {
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 5, request))
		}
		if len(h.withholds) != expectedCount {
			t.Errorf("isCenterDown=%t: %d withholdings, expected %d", isCenterDown, len(h.withholds), expectedCount)
		}
	}
}
