package audit

import (
	"cmp"
	"slices"
)

// getRetentionMs returns the time for which meters keep a report: 672 intervals, and at least 7 days if an interval has
// 5 minutes or more.
func getRetentionMs(intervalMs int64) int64 {
	if intervalMs < 5*60_000 {
		return 672 * intervalMs
	}
	return max(672*intervalMs, 7*86_400_000)
}

// checkOutcomeTimes compares every final outcome that any client read with real time. That
// includes the intervals outside the topology, in which no meter takes a reading.
func (c *checker) checkOutcomeTimes() {
	isChecked := map[totalKey]bool{}
	for _, o := range c.listOutcomeReads() {
		if !isChecked[o.totalKey] && o.Status != statusPending {
			isChecked[o.totalKey] = true
			c.checkOutcomeTime(o)
		}
	}
}

// outcomeRead is one read of an outcome, which may lack its included list.
type outcomeRead struct {
	outcome
	includedCount int
}

// listOutcomeReads returns all reads, the earliest first.
func (c *checker) listOutcomeReads() (reads []outcomeRead) {
	for _, o := range slices.Concat(c.outcomes, c.otherOutcomes) {
		reads = append(reads, outcomeRead{o, len(o.Included)})
	}
	if c.history != nil {
		for _, r := range c.history.Responses {
			for _, rowIndex := range r.RowIndexes {
				if !c.history.Rows[rowIndex].IsFinal {
					continue
				}
				o := c.history.Rows[rowIndex].outcome
				o.totalKey, o.ObservedMs = c.getRowKey(rowIndex), r.EndMs
				reads = append(reads, outcomeRead{o, c.history.Rows[rowIndex].IncludedCount})
			}
		}
	}
	slices.SortStableFunc(reads, func(a, b outcomeRead) int { return cmp.Compare(a.ObservedMs, b.ObservedMs) })
	return reads
}

func (c *checker) checkOutcomeTime(o outcomeRead) {
	topology, t := &c.topology, c.totalsByKey[o.totalKey]
	closeMs := topology.IntervalCloseMs[0] + o.Interval*topology.IntervalMs
	if t != nil {
		closeMs = t.closeMs
	} else {
		c.Coverage["outcomes_outside_topology"]++
	}
	// The fastest meter clock shows this much time after the close.
	ageMs := o.ObservedMs + topology.MeterClockSkewMs - closeMs
	var kind string
	switch first := c.totalsByKey[totalKey{o.Neighborhood, 0}]; {
	case first == nil || o.Interval < 0 || t == nil && o.Status == statusPublished:
		kind = "unrecorded_total"
	case ageMs < 0:
		kind = "premature_outcome"
	case o.Status == statusPublished && ageMs < topology.CutoffMs &&
		o.includedCount+c.countCorruptMeters(o.outcome, 0) < first.neighborhood.MeterCount:
		kind = "sealed_before_cutoff"
	case o.Reason == "expired" && ageMs < getRetentionMs(topology.IntervalMs):
		kind = "wrongly_expired"
	case isBelowFloorReason(o.Reason) && ageMs < getRetentionMs(topology.IntervalMs):
		kind = "withheld_early"
	default:
		return
	}
	c.addViolation(kind, o.totalKey, "%s with reason %q at %+d ms from the close",
		o.Status, o.Reason, o.ObservedMs-closeMs)
}

// countCorruptMeters returns an upper bound on the meters that corrupted reports between startMs and the read o.
func (c *checker) countCorruptMeters(o outcome, startMs int64) (meterCount int) {
	for _, f := range c.meterFaults {
		if f.Action == "corrupt_reports" && f.Neighborhood == o.Neighborhood && f.StartMs < o.ObservedMs &&
			getTimeOrNever(f.EndMs) > startMs {
			meterCount += f.MeterCount
		}
	}
	return meterCount
}
