package simtest

import "testing"

// See journal/bugs/roster-delivery/dropped-epoch-report-retried.md.
func TestReportEndsIfItsEpochIsDroppedAfterTheLastSync(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(9100149)))
}
