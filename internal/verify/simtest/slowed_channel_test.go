package simtest

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// The scenario's deadline is 24 s, which about a quarter of the seeds miss. The limit is the time that the previous
// release needed, so that the result depends on no single seed. See journal/independent-check-release.md.
func TestFailoverOnASlowedChannelKeepsItsMargin(t *testing.T) {
	const maxPublishMs, seedCount = 22_000, 3
	if testing.Short() {
		t.Skip("simulates 1,165 meters")
	}
	t.Parallel()
	knownbug.Expect(t, "failover-on-slowed-channel", "the slowest total took", func() error {
		loaded := requireValue(scenario.Load(scenarioDirectory + "/audit/mesh-failover.yaml"))
		for range seedCount {
			loaded.Seed++
			summary := runScenario(t, loaded, coldStart)
			if unpublishedCount := summary.Pending + summary.Withheld; unpublishedCount > 0 {
				t.Fatalf("%d totals are not published, expected 0", unpublishedCount)
			}
			if summary.PublishMaxMs > maxPublishMs {
				return fmt.Errorf("the slowest total took %d ms, expected at most %d", summary.PublishMaxMs,
					maxPublishMs)
			}
		}
		return nil
	})
}
