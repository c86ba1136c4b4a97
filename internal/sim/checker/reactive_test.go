package checker

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/sim/record"
)

func TestReactiveEnergyMustBeTheSumOfEveryIncludedReading(t *testing.T) {
	const meterCount = 10
	for name, test := range map[string]struct {
		reactiveCount int
		status        string
		totalVarh     *int64
		expectedKinds string
	}{
		"exact":            {meterCount, record.StatusPublished, new(int64(-30)), "[]"},
		"none":             {0, record.StatusPublished, nil, "[]"},
		"wrong":            {meterCount, record.StatusPublished, new(int64(30)), "[wrong_total]"},
		"missing":          {meterCount, record.StatusPublished, nil, "[wrong_total]"},
		"substituted zero": {meterCount - 1, record.StatusPublished, new(int64(-27)), "[wrong_total]"},
		"unexpected":       {0, record.StatusPublished, new(int64(0)), "[wrong_total]"},
		"disclosed":        {meterCount, record.StatusWithheld, new(int64(-30)), "[below_privacy_floor]"},
	} {
		total := record.Total{Status: test.status, TotalWh: new(int64(0)), TotalVarh: test.totalVarh}
		var readings []record.Reading
		for index := range meterCount {
			reading := record.Reading{Meter: fmt.Sprint("m", index), FirstSentMs: new(int64(0))}
			if index < test.reactiveCount {
				reading.Varh = new(int64(-3))
			}
			readings, total.Included = append(readings, reading), append(total.Included, reading.Meter)
		}
		result, err := CheckTotal(readings, total, record.Neighborhood{MeterCount: meterCount}, 1)
		var kinds []string
		for _, violation := range result.Violations {
			if violation.Kind != WronglyWithheld {
				kinds = append(kinds, violation.Kind)
			}
		}
		if err != nil || fmt.Sprint(kinds) != test.expectedKinds {
			t.Errorf("%s: violations are %v with error %v, expected %s", name, result.Violations, err,
				test.expectedKinds)
		}
	}
}
