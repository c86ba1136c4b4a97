package simtest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var dropoutMeterCount = flag.Int("dropout-meters", 0,
	"run every case of TestEightDaysBelowTheFloor in real time with this many meters, which takes minutes")

const (
	// intervalsPerDay is for the default timing.
	intervalsPerDay = 96
	// calmIntervalCount intervals precede the dropout. The first includes the end of key setup.
	calmIntervalCount = 6
	firstDarkInterval = firstInterval + calmIntervalCount
	// expirySlack is the number of intervals by which an expiry may follow the meters' eviction.
	expirySlack = 3
	// maxStoreSize is the fog's documented cap on the reports in its memory.
	maxStoreSize = 256 << 20
)

// longDropout keeps neighborhood 0 below its floor for 8 days, with a fog failure on each.
// Neighborhood 1, if there is one, is healthy.
type longDropout struct {
	*simulation
	t               *testing.T
	intervalsPerDay uint32
	// firstRetainedInterval is the oldest that the meters keep at their return in returnInterval.
	firstRetainedInterval, returnInterval uint32
	// frameBytes is the traffic of neighborhood 0 by interval, and storeSizes the largest store by day.
	frameBytes, storeSizes []int
}

func TestEightDaysBelowTheFloor(t *testing.T) {
	for _, link := range allLinks {
		for _, id := range []scheme.ID{scheme.ElGamal, scheme.Paillier} {
			for _, isAlone := range []bool{false, true} {
				isQuick := id == scheme.ElGamal && (link == natLink && !isAlone || link == fastLink && isAlone)
				if *dropoutMeterCount == 0 && !isQuick {
					continue
				}
				t.Run(fmt.Sprintf("%s/%s/alone=%t", link.name, id, isAlone), func(t *testing.T) {
					t.Parallel()
					const intervalCount = calmIntervalCount + 8*intervalsPerDay + 1
					plan := link.newPlan(*firstSeed, intervalCount, max(*dropoutMeterCount, 20), 20)
					if plan.Scheme, plan.Radio.LossPercent = id, 0; isAlone {
						plan.MeterCounts = plan.MeterCounts[:1]
					}
					// As with 500 paillier meters, the cap is reached on the fourth day.
					if id == scheme.ElGamal {
						plan.MaxReportSize = 700 * plan.MeterCounts[0] * elGamalReportSize
					}
					if *dropoutMeterCount == 0 {
						plan.Timing.Interval /= 5
						plan.LinkLimitTime /= 5
					}
					newLongDropout(t, plan, intervalsPerDay).runAndCheck()
				})
			}
		}
	}
}

func TestEightDaysOfFiveMinuteIntervalsBelowTheFloor(t *testing.T) {
	t.Parallel()
	plan := fastLink.newPlan(*firstSeed, calmIntervalCount+8*288+1, max(*dropoutMeterCount, 20))
	plan.Scheme, plan.Radio.LossPercent = scheme.ElGamal, 0
	plan.Timing.Interval, plan.LinkLimitTime = 5*time.Minute, plan.LinkLimitTime/3
	newLongDropout(t, plan, 288).runAndCheck()
}

func newLongDropout(t *testing.T, plan Plan, intervalsPerDay uint32) *longDropout {
	return &longDropout{
		simulation: newLinkSimulation(plan), t: t, intervalsPerDay: intervalsPerDay,
		returnInterval:        firstDarkInterval + 8*intervalsPerDay,
		firstRetainedInterval: firstDarkInterval + intervalsPerDay,
	}
}

func (d *longDropout) runAndCheck() {
	darkCount := d.MeterCounts[0] * 15 / 100
	returnTime := d.getCloseTime(d.returnInterval) - d.Timing.Interval/2
	start := d.getCloseTime(firstDarkInterval) - d.Timing.Interval/4
	d.scheduleFault(MeterDark, start, returnTime, listIndexes(darkCount)...)
	// From the return on, only the fog can have this meter's reports.
	d.scheduleFault(MeterDark, returnTime, never/4, darkCount)
	d.scheduleFogFailures()
	d.scheduleSamples()
	d.scheduleAt(returnTime-time.Second, d.checkExpiries)
	requireNoViolation(d.t, d.simulation)
	d.checkStoreSizes()
	if len(d.MeterCounts) > 1 {
		d.checkHealthyNeighborhood()
	}
	var ids []totalID
	for interval := d.firstRetainedInterval + expirySlack; interval < d.returnInterval; interval++ {
		ids = append(ids, totalID{0, interval})
	}
	d.checkReceipts(ids, d.meters[darkCount])
	d.checkAirtime()
	d.checkRecovery(ids, returnTime)
}

// scheduleFogFailures hits the leader once a day, at any phase of an interval, for a third of one.
func (d *longDropout) scheduleFogFailures() {
	d.HasScriptedFailure = true
	for day, fault := range []Fault{FogCrash, FogEmptyDisk, FogPause, FogCrash, FogSlowDisk, FogEmptyDisk, FogCrash} {
		interval := firstDarkInterval + uint32(day)*d.intervalsPerDay + d.intervalsPerDay/2
		closeTime := d.getCloseTime(interval)
		d.scheduleAt(closeTime+drawDuration(d.random, d.Timing.Interval/2), func() {
			d.applyFault(fault, d.findFogLeader(), d.Timing.Interval/3)
		})
	}
}

func (d *longDropout) scheduleSamples() {
	d.storeSizes = make([]int, 9)
	previous := 0
	for interval := uint32(firstInterval); interval < d.returnInterval; interval++ {
		// Each sample ends shortly before the next close.
		d.scheduleAt(d.getCloseTime(interval+1)-d.Timing.Interval*3/5, func() {
			current := d.sumFrameBytes(d.meters[:d.MeterCounts[0]], meshFrameOverheadBytes)
			d.frameBytes, previous = append(d.frameBytes, current-previous), current
			for _, f := range d.fogs {
				if day := (max(interval, firstDarkInterval) - firstDarkInterval) / d.intervalsPerDay; f.isRunning {
					d.storeSizes[day] = max(d.storeSizes[day], f.machine.GetStats().StoreSize)
				}
			}
		})
	}
}

func (d *longDropout) checkExpiries() {
	for interval := uint32(firstDarkInterval); interval < d.firstRetainedInterval-expirySlack; interval++ {
		if id := (totalID{0, interval}); !d.history.isSettled(id) ||
			d.history.totals[id].record.Reason != outcome.ReasonDropout {
			d.t.Errorf("%s is not final as a dropout %d intervals later", id, d.returnInterval-interval)
			return
		}
	}
}

func (d *longDropout) checkAirtime() {
	calm, worstDay := computeMean(d.frameBytes[2:calmIntervalCount]), 0.0
	for day := range slices.Chunk(d.frameBytes[calmIntervalCount:], int(d.intervalsPerDay)) {
		worstDay = max(worstDay, computeMean(day))
	}
	d.t.Logf("airtime: %.2f times that of a calm interval on the worst day, and %.2f times in the worst interval",
		worstDay/calm, float64(slices.Max(d.frameBytes[calmIntervalCount:]))/calm)
	if worstDay > 2*calm {
		d.t.Error("expected at most twice a calm interval's airtime")
	}
}

// checkStoreSizes requires that expiry ends the growth.
func (d *longDropout) checkStoreSizes() {
	d.t.Logf("largest store by day: %d bytes", d.storeSizes[:8])
	if slices.Max(d.storeSizes) > maxStoreSize || d.storeSizes[7] > d.storeSizes[6]*105/100 {
		d.t.Errorf("expected at most %d bytes, and no growth on the eighth day", maxStoreSize)
	}
}

// checkHealthyNeighborhood allows the delay of one fog failure.
func (d *longDropout) checkHealthyNeighborhood() {
	var calm, worst time.Duration
	for interval := uint32(firstInterval + 1); interval <= d.returnInterval; interval++ {
		id := totalID{1, interval}
		if !d.history.isSettled(id) {
			d.t.Fatalf("%s is not published", id)
		}
		if delay := d.history.totals[id].settledAt - d.findReadyTime(id); interval < firstDarkInterval {
			calm = max(calm, delay)
		} else {
			worst = max(worst, delay)
		}
	}
	d.t.Logf("added latency of the other neighborhood: at most %.1f s, and %.1f s before",
		worst.Seconds(), calm.Seconds())
	if d.Mesh.BitsPerSecond == 0 && !d.Mesh.isMultihop() && worst > calm+3*time.Second {
		d.t.Error("expected at most 3 s more on a fast link")
	}
}

// checkReceipts requires that ids are published with the receipted reports of lost.
func (d *longDropout) checkReceipts(ids []totalID, lost *meterNode) {
	receiptedCount := 0
	for _, id := range ids {
		if !d.history.isSettled(id) || d.history.totals[id].record.Status != outcome.Published {
			d.t.Fatalf("%s is not published", id)
		}
		if lost.readings[id.interval].receiptedAt != 0 {
			if receiptedCount++; !slices.Contains(d.history.totals[id].meters, lost) {
				d.t.Fatalf("%s omits the receipted report of %s", id, lost.name)
			}
		}
	}
	d.t.Logf("%d totals are published, with %d receipted reports of a dark meter", len(ids), receiptedCount)
	if receiptedCount == 0 && d.Mesh.NATTimeout > 0 {
		d.t.Error("expected receipts behind a NAT")
	}
}

func (d *longDropout) checkRecovery(ids []totalID, returnTime time.Duration) {
	limit := d.getNextDeadline(returnTime)
	if d.Mesh.BitsPerSecond > 0 || d.Mesh.isMultihop() {
		limit = d.now // a week of reports congests these links
	}
	delay := requirePublishedBy(d.t, d.simulation, ids, limit) - returnTime
	d.t.Logf("the last is published %.0f s after the return", delay.Seconds())
}
