package service

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// After a restore, the holders' roster version can give another layout than the center's.
func TestSubtotalsNeedBothTheHoldersAndTheCenter(t *testing.T) {
	const withheld = `The subtotals by phase are withheld, because a label is below its own floor: ` +
		`"A" has 1 of 2 meters, "B" has 1 of 1 meters.`
	for _, c := range []struct {
		meetsFloors bool
		sumsWh      []int64
		expected    string
	}{
		{true, []int64{9, -2}, `By phase, "A" has 1 of 2 meters and 9 Wh, "B" has 1 of 1 meters and -2 Wh.`},
		{true, []int64{7}, withheld},
		{false, []int64{9, -2}, withheld},
		{false, []int64{7}, withheld},
	} {
		o := outcome.Outcome{ReportedCount: 2, EnrolledCount: 3}
		setPublished(&o, partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B"}}, roster.Split{
			Included: []slotset.Set{slotset.New(0), slotset.New(2)}, MeetsFloors: c.meetsFloors,
			Enrolled: []slotset.Set{slotset.New(0, 1), slotset.New(2)},
		}, c.sumsWh)
		if actual := describeSubtotals(&o.Subtotals); o.TotalWh != 7 || o.Validate() != nil || actual != c.expected {
			t.Errorf("%+v: the total is %d Wh with error %v: %s", c, o.TotalWh, o.Validate(), actual)
		}
	}
}
