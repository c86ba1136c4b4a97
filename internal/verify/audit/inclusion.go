package audit

import (
	"maps"
	"slices"
)

// shortTotalLimit is the number of consecutive totals without healthy meters that loss on a link does not explain.
const shortTotalLimit = 3

// checkInclusion counts a total as short if it lacks at least 2 live readings, and over 1% of them.
func (c *checker) checkInclusion() {
	shortCounts := map[string]int{}
	for _, t := range c.totals {
		if t.getStatus() != statusPublished {
			continue
		}
		liveCount := c.countLiveMeters(t, maps.Keys(t.readings))
		omittedCount := liveCount - c.countLiveMeters(t, slices.Values(t.outcomes[0].Included)) -
			c.countCorruptMeters(t.outcomes[0], t.closeMs) - c.countInterruptedMeters(t)
		if omittedCount < max(2, liveCount/100+1) {
			delete(shortCounts, t.Neighborhood)
		} else if shortCounts[t.Neighborhood]++; shortCounts[t.Neighborhood] >= shortTotalLimit {
			c.addViolation("live_readings_missing", t, "it lacks %d of %d, and is short total %d in a row",
				omittedCount, liveCount, shortCounts[t.Neighborhood])
		}
	}
}

// countInterruptedMeters counts the meters that were dark while t was open, but not from its close to its cutoff.
func (c *checker) countInterruptedMeters(t *total) (meterCount int) {
	for _, f := range c.meterFaults {
		endMs := getTimeOrNever(f.EndMs)
		if f.isDark() && f.Neighborhood == t.Neighborhood && f.StartMs < t.observedMs && endMs > t.closeMs &&
			(f.StartMs >= t.closeMs || endMs <= t.closeMs+c.topology.CutoffMs) {
			meterCount += f.MeterCount
		}
	}
	return meterCount
}

func (f meterFault) isDark() bool { return f.Action == "meters_dark" || f.Action == "meters_reboot" }
