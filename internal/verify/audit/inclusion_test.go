package audit

import (
	"fmt"
	"testing"
)

// newShortRecord has one total of 20 live meters for each of omittedCounts.
func newShortRecord(omittedCounts ...int) *Record {
	r := &Record{topology: topology{
		CutoffMs: 45_000, DeadlineMs: 120_000, CenterNodes: 3, IntervalMs: 900_000,
		Neighborhoods: []neighborhood{{"n0", 20, []int{0, 1, 2}, nil}},
	}}
	for interval, omittedCount := range omittedCounts {
		key, startMs := totalKey{"n0", int64(interval)}, closeMs+int64(interval)*r.topology.IntervalMs
		r.topology.IntervalCloseMs = append(r.topology.IntervalCloseMs, startMs)
		total := outcome{totalKey: key, ObservedMs: startMs + 46_000, Status: statusPublished, TotalWh: new(int64)}
		for index := range 20 {
			r.readings = append(r.readings, reading{key, fmt.Sprint("m", index), 0, &startMs, &startMs, nil, "", nil})
			if index >= omittedCount {
				total.Included = append(total.Included, fmt.Sprint("m", index))
			}
		}
		r.outcomes = append(r.outcomes, total)
	}
	return r
}

func TestRepeatedOmissionOfLiveReadings(t *testing.T) {
	expectViolation(t, checkWithoutSummary(newShortRecord(2, 2, 1, 2, 2)), "")
	r := newShortRecord(2, 2, 2)
	expectViolation(t, checkWithoutSummary(r), "live_readings_missing")
	r.meterFaults = []meterFault{{Action: "meters_dark", Neighborhood: "n0", MeterCount: 2}}
	expectViolation(t, checkWithoutSummary(r), "live_readings_missing")
	r.meterFaults[0].Action = "corrupt_reports"
	expectViolation(t, checkWithoutSummary(r), "")
}
