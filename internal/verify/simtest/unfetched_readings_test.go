package simtest

import "testing"

// The clocks of three meters and the center are wrong at once. See journal/bug-unfetched-readings-after-faults.md.
func TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed(t *testing.T) {
	t.Parallel()
	if violation := newTestSimulation(DrawPlan(8331043)).runToEnd().Violation; violation != nil {
		t.Error(violation)
	}
}
