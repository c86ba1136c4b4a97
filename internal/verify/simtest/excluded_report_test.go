package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// In this seed, a relay records a reading too late for its total, and names it in its next answer.
func TestExcludedReportThatAnAnswerNamesIsAcked(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "excluded-relay-report-unacked", "^liveness .* has no final answer", func() error {
		if violation := newTestSimulation(DrawPlan(8202550)).runToEnd().Violation; violation != nil {
			return violation
		}
		return nil
	})
}
