package deployment_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func TestRetryRunsFollowPausesAndFitTheInterval(t *testing.T) {
	const pause = 45 * time.Second
	timing := deployment.Timing{Cutoff: 70 * time.Second, Deadline: 120 * time.Second}
	for timing.Interval = 5 * time.Minute; timing.Interval <= time.Hour; timing.Interval += 5 * time.Minute {
		for _, spread := range []time.Duration{0, 90 * time.Second, timing.GetMaxOverloadSpread()} {
			runs, previousEnd := timing.ListRetryRuns(spread), timing.RetryLimit()
			if len(runs) == 0 {
				t.Fatalf("interval %s and spread %s have no run", timing.Interval, spread)
			} else if spread > 0 {
				if previousEnd = runs[0].GetEnd(); runs[0].Spread != spread || previousEnd+pause > timing.Interval {
					t.Errorf("interval %s and spread %s have the first run %+v", timing.Interval, spread, runs[0])
				}
				runs = runs[1:]
			}
			for _, run := range runs {
				if run.Start != previousEnd+pause || run.GetWindowStart(1) >= timing.Interval {
					t.Errorf("interval %s has the run %+v after one that ends at %s", timing.Interval, run, previousEnd)
				}
				previousEnd = run.GetEnd()
			}
		}
	}
}
