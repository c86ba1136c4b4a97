package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// neverMs is the time of an event that did not occur. Sums with it do not overflow.
const neverMs int64 = math.MaxInt64 / 4

// Violation is one broken promise.
type Violation struct{ Kind, Detail string }

// Options selects the targets that hold only in some scenarios.
type Options struct {
	// MaxAddedMs, if positive, bounds the added latency of every total.
	MaxAddedMs int64
}

// Report is the result of Check.
type Report struct {
	Violations []Violation
	// Figures holds the recomputed fields of summary.json.
	Figures map[string]float64
	// Coverage counts the cases to which each check applied.
	Coverage map[string]int
}

// total joins everything that a record states about one neighborhood and interval.
type total struct {
	totalKey
	neighborhood *neighborhood
	closeMs      int64
	readings     map[string]reading
	// outcomes holds the reads of the final outcome, sorted by ObservedMs.
	outcomes []outcome
	// provisional is nil if the total was never read as withheld provisionally.
	provisional *provisionalOutcome
	// floorMs is the time at which enough readings were available to meet the privacy floor.
	floorMs, readyMs, observedMs int64
}

type checker struct {
	*Record
	Report
	totals      []*total
	totalsByKey map[totalKey]*total
}

// Check compares a record, and its client history if it has one, with each promise.
func Check(record *Record, options Options) Report {
	c := &checker{Record: record, Report: Report{Coverage: map[string]int{}}, totalsByKey: map[totalKey]*total{}}
	c.joinTotals()
	for _, t := range c.totals {
		c.checkSafety(t)
		c.checkWithholding(t)
		c.checkFreshness(t, options)
	}
	c.checkInclusion()
	c.checkOutcomeTimes()
	c.checkSummary()
	if c.history != nil {
		c.checkHistory()
	}
	return c.Report
}

func (c *checker) addViolation(kind string, subject any, format string, arguments ...any) {
	c.Violations = append(c.Violations, Violation{
		kind, fmt.Sprintf("%v: %s", subject, fmt.Sprintf(format, arguments...)),
	})
}

func (c *checker) joinTotals() {
	for interval, closeMs := range c.topology.IntervalCloseMs {
		for index := range c.topology.Neighborhoods {
			n := &c.topology.Neighborhoods[index]
			t := &total{
				totalKey: totalKey{n.ID, int64(interval)}, neighborhood: n, closeMs: closeMs,
				readings: map[string]reading{}, observedMs: neverMs,
			}
			c.totals, c.totalsByKey[t.totalKey] = append(c.totals, t), t
		}
	}
	if len(c.readings) == 0 {
		c.addViolation("invalid_record", "meters.jsonl", "no reading")
	}
	for _, r := range c.readings {
		if t := c.totalsByKey[r.totalKey]; t == nil || t.readings[r.Meter].Meter != "" {
			c.addViolation("invalid_record", r.totalKey, "the reading of %s is repeated or outside the topology",
				r.Meter)
		} else {
			t.readings[r.Meter] = r
		}
	}
	for _, o := range c.outcomes {
		if t := c.totalsByKey[o.totalKey]; t == nil {
			c.addViolation("invalid_record", o.totalKey, "the outcome is outside the topology")
		} else {
			t.outcomes, t.observedMs = append(t.outcomes, o), min(t.observedMs, o.ObservedMs)
		}
	}
	for _, o := range c.provisionalOutcomes {
		if t := c.totalsByKey[o.totalKey]; t == nil || t.provisional != nil || o.Status != statusWithheld {
			c.addViolation("invalid_record", o.totalKey, "the provisional row is repeated, unknown or not withheld")
		} else {
			t.provisional = &o
		}
	}
	for _, t := range c.totals {
		slices.SortStableFunc(t.outcomes, func(a, b outcome) int { return cmp.Compare(a.ObservedMs, b.ObservedMs) })
		availableMs := slices.Repeat([]int64{neverMs}, max(t.neighborhood.MeterCount, minIncludedCount))
		for _, r := range t.readings {
			availableMs = append(availableMs, getTimeOrNever(r.AvailableMs))
		}
		slices.Sort(availableMs)
		t.floorMs = availableMs[t.countRequired()-1]
		t.readyMs = max(t.floorMs, min(availableMs[max(t.neighborhood.MeterCount, 1)-1], t.closeMs+c.topology.CutoffMs))
	}
}

// getStatus returns the status at the end of the run.
func (t *total) getStatus() string {
	switch {
	case len(t.outcomes) > 0:
		return t.outcomes[0].Status
	case t.provisional != nil && !t.provisional.IsPendingAgain:
		return statusWithheld
	}
	return statusPending
}

// getFirstReadMs returns the time at which t first read published or withheld.
func (t *total) getFirstReadMs() int64 {
	if t.provisional == nil {
		return t.observedMs
	}
	return min(t.observedMs, t.provisional.ObservedMs)
}

// getMidpointMs returns the midpoint between the cutoff and the deadline of t.
func (c *checker) getMidpointMs(t *total) int64 {
	return t.closeMs + (c.topology.CutoffMs+c.topology.DeadlineMs)/2
}

func getTimeOrNever(timeMs *int64) int64 {
	if timeMs == nil {
		return neverMs
	}
	return *timeMs
}
