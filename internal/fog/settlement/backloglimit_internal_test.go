package settlement

import (
	"testing"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
)

func TestBacklogLimitBoundsAMeshAndStarvesNoNeighborhood(t *testing.T) {
	for groupCount, expectedCount := range map[int]int{1: 32, 4: 128, 50: 128, 167: 167} {
		var limit backlogLimit
		groups, admittedGroups, admittedCount := make([]replica.Neighborhood, groupCount), map[int]bool{}, 0
		for range 2 * maxBacklogTotals {
			for index := range groups {
				if limit.admitTotal(&total.Total{Config: total.Config{Neighborhood: &groups[index]}}, 0) {
					admittedGroups[index] = true
					admittedCount++
				}
			}
		}
		if admittedCount != expectedCount || len(admittedGroups) != groupCount {
			t.Errorf("%d totals of %d neighborhoods are admitted, expected %d of %d",
				admittedCount, len(admittedGroups), expectedCount, groupCount)
		}
	}
}
