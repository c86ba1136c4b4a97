package simtest

import "testing"

// In this seed, a relay records a reading too late for its total, and names it in its next answer.
func TestExcludedReportThatAnAnswerNamesIsAcked(t *testing.T) {
	t.Parallel()
	if violation := newTestSimulation(DrawPlan(8202550)).runToEnd().Violation; violation != nil {
		t.Error(violation)
	}
}
