package checker

import (
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// checkSupply judges the advisory fields of a provisional total. No fault of a scenario forges a statement, so each
// must come from a meter that has lost supply and has no reading.
func checkSupply(history *faultHistory, neighborhood *record.Neighborhood, result *record.Result) *record.Violation {
	// A statement also covers the intervals without a reading that adjoin the outage, so the fault's time is no bound.
	targetCount := 0
	for _, fault := range history.listMeterFaults(neighborhood, period{0, never}, scenario.MetersLoseSupply) {
		targetCount += fault.MeterCount
	}
	enrolledCount, required := neighborhood.MeterCount, CountRequired(neighborhood.MeterCount)
	if limit := min(targetCount, enrolledCount-result.AvailableCount); result.NoSupplyCount > limit {
		return new(newViolation(result, WrongSupplyHint,
			"no_supply_count is %d, but at most %d meters have lost supply and lack a reading",
			result.NoSupplyCount, limit))
	}
	expected := enrolledCount >= required && enrolledCount-result.NoSupplyCount < required
	if result.IsSupplyOutage != expected {
		return new(newViolation(result, WrongSupplyHint, "supply_outage is %t with %d of %d meters, expected %t",
			result.IsSupplyOutage, result.NoSupplyCount, enrolledCount, expected))
	}
	return nil
}
