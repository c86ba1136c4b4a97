// Package demo is the built-in scenario of `fogsum demo`, with its narration.
package demo

import (
	"fmt"
	"io"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// phases describes the intervals of one cycle of NewScenario's faults.
var phases = []string{
	"calm: every meter reports",
	"storm: 8% of the meters go dark",
	"crash: fog node 1 is killed in the middle of the burst",
	"outage: 20% of n2 is dark until after the deadline, which is over the 10% limit",
}

// endlessCycleCount makes the endless demo last about 22 hours.
const endlessCycleCount = 2500

// NewScenario returns one cycle of the phases or, if isEndless, a larger fleet
// that repeats them.
func NewScenario(isEndless bool) (*scenario.Scenario, error) {
	s := scenario.NewDefault()
	s.Seed, s.FogNodes, s.Neighborhoods = 1, 4, []scenario.NeighborhoodGroup{{Count: 4, Meters: 250}}
	cycleCount := 1
	if isEndless {
		cycleCount, s.FogNodes = endlessCycleCount, 8
		s.Neighborhoods = []scenario.NeighborhoodGroup{{Count: 24, Meters: 100}}
	}
	s.Intervals = cycleCount * len(phases)
	s.Timing = deployment.Timing{
		Interval: 8 * time.Second, Cutoff: 3500 * time.Millisecond, Deadline: 7500 * time.Millisecond,
	}
	s.Arrivals.Burst = 1500 * time.Millisecond
	s.Radio.Loss, s.Radio.Duplicate = 0.01, 0.01
	s.Radio.Delay, s.Radio.Jitter = 10*time.Millisecond, 30*time.Millisecond
	const beforeClose = -200 * time.Millisecond
	s.Faults = []scenario.Fault{
		{Interval: 1, At: beforeClose, For: &s.Timing.Interval, Action: scenario.MetersDark, Fraction: new(0.08)},
		{
			Interval: 2, At: s.Arrivals.Burst / 2, For: new(4 * time.Second), Action: scenario.Kill,
			NodeSet: scenario.NodeSet{Fog: []int{1}},
		},
		{
			Interval: 3, At: beforeClose, For: new(9 * time.Second), Action: scenario.MetersDark, Fraction: new(0.2),
			Neighborhoods: []int{2},
		},
	}
	for index := range s.Faults {
		s.Faults[index].Repeat, s.Faults[index].Every = cycleCount, time.Duration(len(phases))*s.Timing.Interval
	}
	return s, s.Prepare()
}

// NewOutcomePrinter returns a function that prints each outcome, beside the sum of the
// readings that only the simulated meters know.
func NewOutcomePrinter(s *scenario.Scenario, output io.Writer) func(total record.Total, isFinal bool) {
	meterIndexes, meterCounts := map[string]int{}, map[string]int{}
	for _, n := range s.ListNeighborhoods() {
		meterCounts[n.ID] = n.MeterCount
		for index := range n.MeterCount {
			meterIndexes[s.GetMeterID(&n, index)] = n.FirstMeter + index
		}
	}
	lastInterval := -1
	return func(total record.Total, isFinal bool) {
		if total.Interval != lastInterval {
			lastInterval = total.Interval
			fmt.Fprintf(output, "\nInterval %d, %s\n", total.Interval, phases[total.Interval%len(phases)])
		}
		if !isFinal {
			fmt.Fprintf(output, "  %-3s withheld (%s) until its meters return\n", total.Neighborhood, total.Reason)
			return
		}
		if total.Status != record.StatusPublished {
			fmt.Fprintf(output, "  %-3s %s (%s)\n", total.Neighborhood, total.Status, total.Reason)
			return
		}
		var expectedWh int64
		for _, id := range total.Included {
			wh, _ := s.DrawReading(meterIndexes[id], total.Interval)
			expectedWh += wh
		}
		verdict := "verified"
		if expectedWh != *total.TotalWh {
			verdict = fmt.Sprintf("WRONG: the readings sum to %d Wh", expectedWh)
		}
		fmt.Fprintf(output, "  %-3s published %7d Wh from %d of %d meters, %s\n",
			total.Neighborhood, *total.TotalWh, len(total.Included), meterCounts[total.Neighborhood], verdict)
	}
}
