package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/settlement"
	"fogsum.example/fogsum/internal/fog/total"
)

func TestStatsNameWhatATotalWaitsForAndWhyItWasSealed(t *testing.T) {
	for name, c := range map[string]struct {
		reportCount int
		expected    total.Reason
	}{"every report": {meterCount, total.ReasonComplete}, "one dark meter": {meterCount - 1, total.ReasonSilent}} {
		h := newHarness(t, meterCount, nil)
		h.advanceTime(time.Second)
		if totals := h.GetStats().Totals; totals[total.Receiving][total.ReasonBurst] != 1 {
			t.Errorf("%s: the totals are %v, expected one that waits for the burst", name, totals)
		}
		h.respond = h.answerSlotsBelow(c.reportCount)
		h.runUntil(h.hasFreeze, nil)
		var expected settlement.SealCounts
		expected[c.expected] = 1
		if stats := h.GetStats(); stats.Seals != expected || stats.Totals[total.Freezing][total.ReasonCenter] != 1 {
			t.Errorf("%s: the seals are %v and the totals %v, expected one seal for the reason %s, and its freeze",
				name, stats.Seals, stats.Totals, c.expected)
		}
	}
}

func TestCollectorRateIsWhatItCarried(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.runUntil(h.hasFreeze, nil)
	const sampleSeconds = 10
	if c := h.GetStats().Collectors[0]; c.ReportCount != meterCount-1 || c.IsLimited ||
		c.ReportsPerSecond != float32(meterCount-1)/sampleSeconds {
		t.Errorf("the collector has %v, expected %d reports in one sample of an idle link", c, meterCount-1)
	}
}
