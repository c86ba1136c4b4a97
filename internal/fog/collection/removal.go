package collection

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// MeetsFloorWithout reports whether the reports of the meters outside slots are enough for a total.
func (c *Collection) MeetsFloorWithout(slots slotset.Set) bool {
	return c.reported.Subtract(slots).Count() >= c.requiredCount
}

// RemoveReports makes the meters in slots, which have reported, absent.
func (c *Collection) RemoveReports(now time.Duration, slots slotset.Set) {
	c.listMissing()
	for slot := range slots.All() {
		c.reported.Remove(slot)
		c.reportedCount--
		c.missing = append(c.missing,
			meter{slot: int32(slot), refusal: RefusalNoReading, falseAbsence: 1, askedAt: now, checkedAt: now})
	}
	slices.SortFunc(c.missing, func(a, b meter) int { return cmp.Compare(a.slot, b.slot) })
	for slot := range slots.All() {
		c.replaceControl(slot)
	}
}
