package simtest

// See journal/bugs/collection/relay-address-stays-lost.md.

import (
	"testing"
	"time"
)

func TestAddressThatOneEpochHasLostIsTakenFromAnother(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(8339814)))
}

func TestRelayShowsALostAddressWithinAShortInterval(t *testing.T) {
	runForSeeds(t, "relays", 20, func(t *testing.T, seeded Plan) {
		s := newRunWithoutEpisodes(9111897, seeded.Seed)
		s.HasScriptedOutage = true
		s.scheduleFault(FogEmptyDisk, 2500*time.Millisecond, 6400*time.Millisecond, 0, 1, 2)
		s.scheduleFault(FogOldDisk, 12500*time.Millisecond, 18500*time.Millisecond, 0, 1)
		s.scheduleFault(FogEmptyDisk, 12550*time.Millisecond, s.getHealTime(), 1, 2)
		requireNoViolation(t, s)
	})
}
