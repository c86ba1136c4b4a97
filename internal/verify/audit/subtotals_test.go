package audit

import (
	"fmt"
	"testing"
)

func TestEachViolationOfSubtotalsIsRejected(t *testing.T) {
	for _, c := range []struct {
		missingCount int
		subtotalWh   map[string]int64
		expectedKind string
	}{
		{10, map[string]int64{"A": 90, "B": 100}, ""},
		{10, map[string]int64{"A": 91, "B": 99}, "wrong_total"},
		{10, nil, "wrong_total"},
		{11, nil, ""},
		{11, map[string]int64{"A": 89, "B": 100}, "below_privacy_floor"},
	} {
		labelled := &total{
			neighborhood: &neighborhood{LabelSizes: map[string]int{"A": 100, "B": 100}}, readings: map[string]reading{},
		}
		published := outcome{SubtotalWh: c.subtotalWh}
		for index := c.missingCount; index < 200; index++ {
			meter := fmt.Sprint("m", index)
			labelled.readings[meter] = reading{Wh: 1, Label: []string{"A", "B"}[index/100]}
			published.Included = append(published.Included, meter)
		}
		judge := &checker{Report: Report{Coverage: map[string]int{}}}
		judge.checkSubtotals(labelled, published)
		expectViolation(t, judge.Report, c.expectedKind)
	}
}
