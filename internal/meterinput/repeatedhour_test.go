package meterinput

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRepeatedHourIsResolvedByTheOrderOfTheRows(t *testing.T) {
	location, err := time.LoadLocation("Europe/Amsterdam")
	if err != nil {
		t.Fatal(err)
	}
	start := time.Date(2026, time.October, 25, 1, 0, 0, 0, location)
	var rows []string
	for index := range 16 {
		from := start.Add(time.Duration(index) * timing.Interval)
		rows = append(rows, fmt.Sprintf("%s,%s,%d\n", from.Format(time.DateTime),
			from.Add(timing.Interval).Format(time.DateTime), 100+index))
	}
	descending := slices.Clone(rows)
	slices.Reverse(descending)
	for name, test := range map[string]struct {
		rows           []string
		ambiguousCount int
	}{
		"ascending": {rows, 0}, "descending": {descending, 0},
		"sorted as text":     {slices.Sorted(slices.Values(rows)), 8},
		"last row twice":     {slices.Concat(rows[:6], rows[5:6]), 3},
		"one row twice":      {slices.Concat(rows[:6], rows[5:]), 3},
		"first hour missing": {slices.Concat(rows[:4], rows[8:]), 4},
	} {
		path := writeText(t, "interval_start,interval_end,wh\n"+strings.Join(test.rows, ""))
		samples, rowErrors, err := format{timing: timing, location: location}.readFile(path)
		if err != nil || len(rowErrors) != test.ambiguousCount || len(samples)+len(rowErrors) != len(test.rows) {
			t.Fatalf("%s: %d samples, row errors %v and error %v", name, len(samples), rowErrors, err)
		}
		for _, s := range samples {
			if expected := 100 + s.Interval - timing.IntervalAt(start); s.channels[0].Wh != float64(expected) {
				t.Errorf("%s: row %d has %v Wh, expected %d", name, s.rowNumber, s.channels[0].Wh, expected)
			}
		}
		if refusals, err := listRefusals(path, make([]fileStep, len(samples)), rowErrors); err != nil ||
			len(refusals) != test.ambiguousCount {
			t.Errorf("%s: refusals are %v with error %v, expected one for each ambiguous row", name, refusals, err)
		}
	}
}
