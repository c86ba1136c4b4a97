package simtest

import "testing"

// The clocks of three meters and the center are wrong at once. See journal/bug-unfetched-readings-after-faults.md.
func TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(8331043)))
}

// Two meters step back while the center is ahead, and then restart. See journal/bug-two-wrong-clocks-drop-reading.md.
func TestOtherMetersOutvoteTwoWrongClocksBeforeARestart(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(9500147)))
}
