package meter_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var historyCount = flag.Uint64("histories", 25, "the number of random histories in each case of TestClockHistories")

// clockFaults selects the clocks that step.
type clockFaults struct {
	hasMeterSteps, hasCenterSteps bool
	// isCommon means that one time server steps the meter, the other meters and the center.
	isCommon bool
}

// historyCounts has the true readings and those of them that the fog lacks, and the mislabelled readings and those
// of them that the fog has accepted.
type historyCounts struct{ trueCount, lostCount, mislabelledCount, wrongCount int }

// clockHistory takes one meter through random dark periods, power cuts and clock steps.
type clockHistory struct {
	clockFaults
	*device
	group  *group
	random *rand.Rand
	isOff  bool
	// medianSkew is the error of the other meters' clocks.
	medianSkew time.Duration
}

// checkTime is the fog's rule for a report that is too early.
func (h *clockHistory) checkTime(interval uint32) wire.Status {
	n := h.network
	switch lead := n.timing.CloseTime(interval).Sub(n.getWallTime()) - n.timing.Interval/2; {
	case lead <= h.group.skew:
		return 0
	case lead > h.medianSkew:
		return wire.StatusPremature
	default:
		return wire.StatusPending
	}
}

func (h *clockHistory) drawSkew(current time.Duration) time.Duration {
	if current != 0 && h.random.IntN(4) > 0 {
		return 0
	}
	return time.Duration([]int{-96, -8, -4, -2, -1, 1, 2, 4, 8, 96}[h.random.IntN(10)]) * h.network.timing.Interval
}

func (h *clockHistory) drawChance(percent int) bool { return h.random.IntN(100) < percent }

// applyFaults draws the faults of the open interval, and reports whether that still gives a reading.
func (h *clockHistory) applyFaults(isFaulty bool) (hasReading bool) {
	g, wasOff, previousSkew := h.group, h.isOff, h.skew
	h.isDark = h.isDark != h.drawChance(20)
	isRebooted := h.drawChance(5)
	h.isOff = h.drawChance(5) || h.isOff && h.drawChance(70)
	if h.hasMeterSteps && h.drawChance(12) {
		h.skew = h.drawSkew(h.skew)
	}
	if h.hasCenterSteps && h.drawChance(12) {
		if g.skew = h.drawSkew(g.skew); h.isCommon {
			h.medianSkew = g.skew
		}
	}
	if h.isCommon && !h.isDark && !h.isOff {
		h.skew = g.skew
	}
	if !isFaulty {
		h.isDark, h.isOff, isRebooted, h.skew, g.skew, h.medianSkew = false, false, false, 0, 0, 0
	}
	switch {
	case h.isOff:
		h.network.queue, h.wakeup = nil, idle
	case wasOff || isRebooted:
		h.network.queue = nil
		h.restartAfter(time.Minute)
	default:
		h.checkError(h.callMeter(h.Tick))
		return h.skew == previousSkew
	}
	return false
}

// runClockHistory runs 24 intervals with faults and 12 without. The stub fog keeps every total open.
func runClockHistory(t *testing.T, faults clockFaults, timeline meter.Timeline, seed uint64, counts *historyCounts) {
	const first, faultEnd, end = firstInterval + 100, firstInterval + 124, firstInterval + 136
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	h := &clockHistory{clockFaults: faults, device: d, group: g, random: rand.New(rand.NewPCG(seed, 7))}
	g.checkTime, g.medianSkew, d.timeline = h.checkTime, &h.medianSkew, &timeline
	g.requireOnePayloadPerInterval()
	d.startMeter()
	n.runInterval(first - 1)
	// The energy of a reading is the offset of the interval in which it was measured.
	makeReading := func(label, measured uint32) meter.Reading {
		return meter.Reading{Interval: label, Wh: int64(measured) - first, Duration: n.timing.Interval}
	}
	hasTrueReading := map[uint32]bool{}
	for interval := uint32(first); interval < end; interval++ {
		n.runUntil(interval-1, n.timing.Interval/2)
		hasReading := h.applyFaults(interval < faultEnd)
		if n.runUntil(interval, 0); !hasReading {
			continue
		}
		label := n.timing.IntervalAt(d.getTime().Wall) - 1
		_ = d.recordReading(makeReading(label, interval)) // A refused true reading counts as lost.
		if hasTrueReading[label] = hasTrueReading[label] || label == interval; label != interval {
			counts.mislabelledCount++
		}
		n.runFor(time.Minute)
		g.requestMissingReports(n.timing.IntervalAt(n.getWallTime().Add(g.skew)) - 1)
	}
	n.runFor(120 * n.timing.Interval)
	delete(hasTrueReading, first-1)
	for label, isTrue := range hasTrueReading {
		isReported, isRight := g.reports[messageID{d, label}] != nil, d.CheckReading(makeReading(label, label)) == nil
		if isReported && !isRight {
			counts.wrongCount++
		}
		if isTrue {
			counts.trueCount++
		}
		if isTrue && (!isReported || !isRight) {
			counts.lostCount++
		}
	}
}

// With -histories 1000 -v this gives the figures of docs/performance.md. No history may send two payloads for one
// interval. The cases that are not exact are the limits in docs/integration.md.
func TestClockHistories(t *testing.T) {
	persistent, bridged := meter.Timeline{ID: 1}, meter.Timeline{}
	meterSteps, centerSteps := clockFaults{hasMeterSteps: true}, clockFaults{hasCenterSteps: true}
	independent, common := clockFaults{true, true, false}, clockFaults{false, true, true}
	for name, c := range map[string]struct {
		faults   clockFaults
		timeline meter.Timeline
		isExact  bool
	}{
		"persistent/right clocks":    {clockFaults{}, persistent, true},
		"bridged/right clocks":       {clockFaults{}, bridged, true},
		"persistent/meter steps":     {meterSteps, persistent, true},
		"bridged/meter steps":        {meterSteps, bridged, false},
		"persistent/center steps":    {centerSteps, persistent, true},
		"bridged/center steps":       {centerSteps, bridged, true},
		"persistent/both step":       {independent, persistent, false},
		"bridged/both step":          {independent, bridged, false},
		"persistent/one time server": {common, persistent, false},
		"bridged/one time server":    {common, bridged, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var counts historyCounts
			for seed := range *historyCount {
				runClockHistory(t, c.faults, c.timeline, seed, &counts)
			}
			if t.Logf("%+v", counts); c.isExact && counts.lostCount+counts.wrongCount > 0 {
				t.Error("expected no lost and no wrong reading")
			}
		})
	}
}
