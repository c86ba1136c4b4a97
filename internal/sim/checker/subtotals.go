package checker

import "maps"

// minSubtotalMeters is the floor of one label, restated so that the check is independent of the roster code.
const minSubtotalMeters = 90

// checkSubtotals checks one observation of a published total: its subtotals are exact, and present exactly if every
// label meets its floor. subtotalWh is nil if only the total was released.
func (n *neighborhoodState) checkSubtotals(total *totalState, included []int32, subtotalWh map[string]int64) {
	if len(n.LabelSizes) == 0 && subtotalWh == nil {
		return
	}
	expectedWh, includedCounts, meetsFloors := map[string]int64{}, map[string]int{}, true
	for _, index := range included {
		if int(index) < len(total.readings) {
			expectedWh[n.labels[index]] += total.readings[index].wh
			includedCounts[n.labels[index]]++
		}
	}
	for label, enrolledCount := range n.LabelSizes {
		meetsFloors = meetsFloors && includedCounts[label] >= max(minSubtotalMeters, CountRequired(enrolledCount))
	}
	switch {
	case subtotalWh == nil && meetsFloors:
		total.addViolation(WronglyWithheld, "the subtotals are missing, although %v of %v meters are included",
			includedCounts, n.LabelSizes)
	case subtotalWh == nil:
	case !meetsFloors:
		total.addViolation(BelowPrivacyFloor, "the subtotals include %v of %v meters", includedCounts, n.LabelSizes)
	case !maps.Equal(subtotalWh, expectedWh):
		total.addViolation(WrongTotal, "the subtotals are %v Wh, but the included readings sum to %v Wh", subtotalWh,
			expectedWh)
	}
}
