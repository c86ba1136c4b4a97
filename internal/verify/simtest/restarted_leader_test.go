package simtest

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/sim"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// A restarted leader has lost its last status, and would need four timeouts for each dark meter.
func TestRestartOfTheLeaderDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for offset := range 4 * *seedFactor {
		t.Run(fmt.Sprint("seed ", offset), func(t *testing.T) {
			t.Parallel()
			loaded := requireValue(scenario.Load("testdata/restarted-leader.yaml"))
			loaded.Seed += int64(offset)
			summary := runScenario(t, loaded, warmStart)
			t.Logf("%d ms added", summary.AddedMaxMs)
			if err := sim.CheckSummary(summary, loaded.Expect); err != nil {
				t.Fatal(err)
			}
		})
	}
}
