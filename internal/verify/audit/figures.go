package audit

import (
	"iter"
	"maps"
	"math"
	"slices"
)

// checkSummary recomputes each field of summary.json that follows from the record.
func (c *checker) checkSummary() {
	c.Figures = c.computeFigures()
	for _, name := range slices.Sorted(maps.Keys(c.Figures)) {
		if stated, isNumber := c.summary[name].(float64); !isNumber || math.Abs(stated-c.Figures[name]) > 1e-9 {
			c.addViolation("wrong_summary", name, "summary.json has %v, expected %v", c.summary[name], c.Figures[name])
		}
	}
}

// computeFigures omits a ratio of no cases, and a percentile that falls on a
// total that was never published: neither has a defined value.
func (c *checker) computeFigures() map[string]float64 {
	figures := map[string]float64{statusPublished: 0, statusWithheld: 0, statusPending: 0, "published_late": 0}
	var publishMs, addedMs, ackMs []int64
	var includedCount, enrolledCount, liveIncludedCount, liveCount, onTimeCount int
	for _, t := range c.totals {
		figures[t.getStatus()]++
		publishedMs := neverMs
		if t.getStatus() == statusPublished {
			publishedMs = t.observedMs
			if t.provisional != nil {
				figures["published_late"]++
			}
			includedCount += len(t.outcomes[0].Included)
			enrolledCount += t.neighborhood.MeterCount
			liveCount += c.countLiveMeters(t, maps.Keys(t.readings))
			liveIncludedCount += c.countLiveMeters(t, slices.Values(t.outcomes[0].Included))
		}
		outages := c.listOutages("fog", t.neighborhood.Fog, false)
		if t.readyMs > c.getMidpointMs(t) || findServiceStart(outages, t.closeMs, c.topology.DeadlineMs) != t.closeMs {
			continue
		}
		publishMs, addedMs = append(publishMs, publishedMs-t.closeMs), append(addedMs, publishedMs-t.readyMs)
		if publishedMs <= t.closeMs+c.topology.DeadlineMs {
			onTimeCount++
		}
	}
	for _, r := range c.readings {
		if r.AckedMs != nil && r.FirstSentMs != nil {
			ackMs = append(ackMs, roundUpToTwoDigits(*r.AckedMs-*r.FirstSentMs))
		}
	}
	figures["eligible"], figures["reports_acked"] = float64(len(publishMs)), float64(len(ackMs))
	setRatio := func(name string, numerator, denominator int) {
		if denominator > 0 {
			figures[name] = float64(numerator) / float64(denominator)
		}
	}
	setPercentile := func(name string, valuesMs []int64, percent int) {
		slices.Sort(valuesMs)
		if rank := (len(valuesMs)*percent + 99) / 100; rank > 0 && valuesMs[rank-1] < neverMs/2 {
			figures[name] = float64(valuesMs[rank-1])
		}
	}
	setRatio("included_fraction", includedCount, enrolledCount)
	setRatio("live_included_fraction", liveIncludedCount, liveCount)
	setRatio("on_time_fraction", onTimeCount, len(publishMs))
	setPercentile("publish_p50_ms", publishMs, 50)
	setPercentile("publish_p99_ms", publishMs, 99)
	setPercentile("publish_max_ms", publishMs, 100)
	setPercentile("added_p99_ms", addedMs, 99)
	setPercentile("added_max_ms", addedMs, 100)
	setPercentile("ack_p99_ms", ackMs, 99)
	return figures
}

// countLiveMeters counts those of meters whose reading was available by the cutoff of t.
func (c *checker) countLiveMeters(t *total, meters iter.Seq[string]) (count int) {
	for meter := range meters {
		if getTimeOrNever(t.readings[meter].AvailableMs) <= t.closeMs+c.topology.CutoffMs {
			count++
		}
	}
	return count
}

func roundUpToTwoDigits(value int64) int64 {
	unit := int64(1)
	for value > 100*unit {
		unit *= 10
	}
	return (value + unit - 1) / unit * unit
}
