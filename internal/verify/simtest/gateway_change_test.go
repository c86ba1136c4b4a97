package simtest

import "testing"

// See journal/bugs/collection/echo-timeout-postpones-request.md.
func TestMeterThatMissedAnEchoIsAskedThroughTheNextGateway(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{8309440, 8342454} {
		requireNoViolation(t, newTestSimulation(DrawPlan(seed)))
	}
}
