package service

import (
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// setPublished gives o its total and subtotals. sumsWh has one sum for each label, or the total alone.
//
// The holders choose between the two by their own roster version, which after a restore may be later than the
// center's. The total is exact either way, and the subtotals are released only if both versions permit it.
func setPublished(o *outcome.Outcome, labels partition.Partition, split roster.Split, sumsWh []int64) {
	o.Status, o.Subtotals.Partition = outcome.Published, labels
	for _, sumWh := range sumsWh {
		o.TotalWh += sumWh
	}
	isReleased := split.MeetsFloors && len(sumsWh) == len(split.Included)
	for index, included := range split.Included {
		value := &o.Subtotals.Values[index]
		value.IncludedCount, value.EnrolledCount = uint32(included.Count()), uint32(split.Enrolled[index].Count())
		if isReleased {
			value.TotalWh = sumsWh[index]
		} else {
			o.Subtotals.Reason = outcome.ReasonDropout
		}
	}
}
