package checker

import (
	"testing"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// stateOutage leaves 60 of the meters without a reading, of which faultCount have lost supply.
func stateOutage(faultCount, statedCount int, isOutage bool) func(*fixture) {
	return func(f *fixture) {
		row := f.leaveWithheld(60)
		row.NoSupplyCount, row.IsSupplyOutage = statedCount, isOutage
		f.meterFaults = []record.MeterFault{
			{Action: scenario.MetersLoseSupply, Neighborhood: "n0", MeterCount: faultCount},
		}
	}
}

func TestSupplyHintViolations(t *testing.T) {
	wrong := []string{WrongSupplyHint}
	runViolationTests(t, []violationTest{
		{"one over the limit", stateOutage(60, 51, true), nil},
		{"at the limit", stateOutage(60, 50, false), nil},
		{"outage at the limit", stateOutage(60, 50, true), wrong},
		{"no outage over the limit", stateOutage(60, 51, false), wrong},
		{"more than lost supply", stateOutage(10, 11, false), wrong},
		{"more than lack a reading", stateOutage(70, 61, true), wrong},
	})
}
