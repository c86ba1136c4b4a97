package simtest

import "testing"

// The clocks of three meters and the center are wrong at once. See journal/bug-unfetched-readings-after-faults.md.
func TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(8331043)))
}
