package simtest

import "testing"

// See journal/bug-relay-address-stays-lost.md.
func TestSeedsInWhichTheFogLosesTheAddressOfARelay(t *testing.T) {
	for name, seed := range map[string]uint64{
		"old disks": 8351466, "first report": 8341769, "interval of 10 s": 9111897, "in one epoch only": 8339814,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, newTestSimulation(DrawPlan(seed)))
		})
	}
}
