package checker

import (
	"testing"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

func TestRepeatedOmissionOfLiveReadings(t *testing.T) {
	for name, c := range map[string]struct {
		omittedCounts []int
		fault         record.MeterFault
		expectedCount int
	}{
		"four totals":    {[]int{8, 8, 30, 8}, record.MeterFault{}, 2},
		"interrupted":    {[]int{8, 8, 3, 8, 8}, record.MeterFault{}, 0},
		"corrupt meters": {[]int{8, 8, 8}, record.MeterFault{Action: scenario.CorruptReports, MeterCount: 8}, 0},
		"dead meters":    {[]int{8, 8, 8}, record.MeterFault{Action: scenario.MetersDark, MeterCount: 8}, 1},
	} {
		f := newFixture("n0", 300)
		readings, total := f.readings, f.totals[0]
		f.readings, f.totals, f.topology.IntervalCloseMs = nil, nil, nil
		for interval, omittedCount := range c.omittedCounts {
			startMs := int64(closeMs + interval*intervalMs)
			f.topology.IntervalCloseMs = append(f.topology.IntervalCloseMs, startMs)
			for _, reading := range readings {
				reading.Interval, reading.Wh, reading.FirstSentMs, reading.AckedMs = interval, 0, &startMs, nil
				f.readings = append(f.readings, reading)
			}
			short := total
			short.Interval, short.ObservedMs, short.TotalWh = interval, startMs+cutoffMs, new(int64)
			short.Included = total.Included[omittedCount:]
			f.totals = append(f.totals, short)
		}
		if c.fault.Neighborhood = "n0"; c.fault.MeterCount > 0 {
			f.meterFaults = []record.MeterFault{c.fault}
		}
		violations := checkRecords(t, nil, f.writeRecord(t, false)).Summary.FirstViolations
		if len(violations) != c.expectedCount || c.expectedCount > 0 && violations[0].Kind != LiveReadingsMissing {
			t.Errorf("%s: violations are %v, expected %d of %s", name, violations, c.expectedCount, LiveReadingsMissing)
		}
	}
}
