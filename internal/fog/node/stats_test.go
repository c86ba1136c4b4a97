package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/settlement"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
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

// runUntilMeasured returns the collectors of the first measurement of interval that the center gets.
func (h *harness) runUntilMeasured() (collectors []*rpc.CollectorMeasurement) {
	h.queueExchange = func(exchange centerclient.Exchange) {
		for _, measurement := range exchange.Request.Measurements {
			if measurement.Interval == interval {
				collectors = measurement.Collectors
			}
		}
		h.answerExchange(h.Node, exchange)
	}
	h.runUntil(func() bool { return collectors != nil }, nil)
	return collectors
}

func TestMeasurementHasTheReportsOfAWithheldTotal(t *testing.T) {
	h := newHarness(t, meterCount, nil, func(h *harness) { h.replicaCount, h.state.SettledBefore = 1, interval-1 })
	h.respond = h.answerSlotsBelow(meterCount - 4) // They also answer for the backlog, which does not count.
	if c := h.runUntilMeasured(); len(c) != 1 || !c[0].HasUnpublishedTotal || c[0].ReportCount != meterCount-4 {
		t.Errorf("the collectors are %v, expected one with an unpublished total and %d reports", c, meterCount-4)
	}
}

func TestNeitherStatsNorMeasurementsNameThePrefixOfOneHome(t *testing.T) {
	h := newHarness(t, meterCount, nil, func(h *harness) { h.replicaCount, h.secondCollectorSize = 1, 1 })
	h.respond = h.answerSlotsBelow(meterCount - 4)
	collectors := h.runUntilMeasured()
	for _, stats := range h.GetStats().Collectors {
		collectors = append(collectors, stats.CollectorMeasurement)
	}
	for _, c := range collectors {
		if len(collectors) != 2 || c.Prefix != "192.0.0.0/16" || c.MeterCount != meterCount {
			t.Fatalf("the collectors are %v, expected twice the larger one with all meters", collectors)
		}
	}
}
