package audit

// No fault excuses a violation of the checks in this file.

import (
	"maps"
	"reflect"
	"slices"
)

const minIncludedCount = 5

// countRequired returns the privacy floor: 5 meters, and at most 10% missing.
func (t *total) countRequired() int {
	return max(minIncludedCount, t.neighborhood.MeterCount-t.neighborhood.MeterCount/10)
}

func (c *checker) checkSafety(t *total) {
	if t.provisional != nil {
		c.checkDisclosure(t.provisional.outcome)
		if t.provisional.ObservedMs > t.observedMs {
			c.addViolation("changed_outcome", t, "withheld provisionally after it was %s", t.getStatus())
		}
	}
	if len(t.outcomes) == 0 {
		return
	}
	first := t.outcomes[0]
	for _, later := range t.outcomes[1:] {
		if !hasSameResult(first, later) || !hasSameMeters(first, later) {
			c.addViolation("changed_outcome", t, "the reads at %d (%s) and %d (%s) differ",
				first.ObservedMs, first.Status, later.ObservedMs, later.Status)
		}
	}
	switch {
	case first.Status == statusPublished && first.TotalWh != nil:
		c.checkPublished(t, first)
		c.checkSubtotals(t, first)
		c.checkReactive(t, first)
	case first.Status != statusWithheld:
		c.addViolation("invalid_record", t, "status is %q, expected withheld, or published with total_wh", first.Status)
	}
	c.checkDisclosure(first)
}

func (c *checker) checkDisclosure(o outcome) {
	if o.Status != statusPublished && o.TotalWh != nil {
		c.addViolation("unpublished_total_disclosed", o.totalKey, "status is %s and total_wh is %d",
			o.Status, *o.TotalWh)
	} else if o.Status != statusPublished && o.TotalVarh != nil {
		c.addViolation("unpublished_total_disclosed", o.totalKey, "status is %s and total_varh is %d",
			o.Status, *o.TotalVarh)
	}
}

func (c *checker) checkPublished(t *total, o outcome) {
	isIncluded := map[string]bool{}
	var sumWh int64
	for _, meter := range o.Included {
		if isIncluded[meter] {
			c.addViolation("duplicate_meter", t, "%s is included twice", meter)
		}
		if getTimeOrNever(t.readings[meter].FirstSentMs) > o.ObservedMs {
			c.addViolation("unsent_reading", t, "%s is included, and had not sent a reading", meter)
		}
		isIncluded[meter] = true
		sumWh += t.readings[meter].Wh
	}
	if sumWh != *o.TotalWh {
		c.addViolation("wrong_total", t, "total_wh is %d, expected %d", *o.TotalWh, sumWh)
	}
	if len(isIncluded) < t.countRequired() {
		c.addViolation("below_privacy_floor", t, "%d meters are included, expected at least %d",
			len(isIncluded), t.countRequired())
	} else if len(isIncluded) == t.countRequired() {
		c.Coverage["totals_at_floor"]++
	}
	for meter, r := range t.readings {
		if r.AckedMs != nil && !isIncluded[meter] {
			c.addViolation("acked_reading_missing", t, "%s was acked %d ms after the close",
				meter, *r.AckedMs-t.closeMs)
		}
	}
}

func hasSameResult(a, b outcome) bool {
	return a.Status == b.Status && a.Reason == b.Reason && reflect.DeepEqual(a.TotalWh, b.TotalWh) &&
		maps.Equal(a.SubtotalWh, b.SubtotalWh) && reflect.DeepEqual(a.TotalVarh, b.TotalVarh)
}

func hasSameMeters(a, b outcome) bool {
	return slices.Equal(slices.Sorted(slices.Values(a.Included)), slices.Sorted(slices.Values(b.Included)))
}
