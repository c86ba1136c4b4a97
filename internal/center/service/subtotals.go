package service

import (
	"fmt"
	"strings"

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

// describeSubtotals returns a sentence for the operator about s, which is present.
func describeSubtotals(s *outcome.Subtotals) string {
	parts := make([]string, s.CountLabels())
	for index, value := range s.Values[:len(parts)] {
		parts[index] = fmt.Sprintf("%q has %d of %d meters", s.Labels[index], value.IncludedCount, value.EnrolledCount)
		if s.IsReleased() {
			parts[index] += fmt.Sprintf(" and %d Wh", value.TotalWh)
		}
	}
	if s.IsReleased() {
		return fmt.Sprintf("By %s, %s.", s.Kind, strings.Join(parts, ", "))
	}
	return fmt.Sprintf("The subtotals by %s are withheld, because a label is below its own floor: %s.", s.Kind,
		strings.Join(parts, ", "))
}
