package audit

import "testing"

func TestEachViolationOfReactiveEnergyIsRejected(t *testing.T) {
	readings := map[string]reading{"a": {Varh: new(int64(5))}, "b": {Varh: new(int64(-7))}, "plain": {}}
	for _, c := range []struct {
		included     []string
		totalVarh    *int64
		expectedKind string
	}{
		{[]string{"a", "b"}, new(int64(-2)), ""},
		{[]string{"plain"}, nil, ""},
		{[]string{"a", "b"}, new(int64(2)), "wrong_total"},
		{[]string{"a", "b"}, nil, "wrong_total"},
		{[]string{"a", "plain"}, new(int64(5)), "wrong_total"},
	} {
		judge := &checker{Report: Report{Coverage: map[string]int{}}}
		judge.checkReactive(&total{readings: readings}, outcome{Included: c.included, TotalVarh: c.totalVarh})
		expectViolation(t, judge.Report, c.expectedKind)
	}
}
