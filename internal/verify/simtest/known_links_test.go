package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// findFirstViolation runs several seeds, because any change of timing redraws a run.
func findFirstViolation(seeds []uint64, newRun func(seed uint64) *simulation) error {
	for _, seed := range seeds {
		if violation := newRun(seed).runToEnd().Violation; violation != nil {
			return violation
		}
	}
	return nil
}

// In each seed, 40 meters that are all holders share 50 kbit/s, and have readings before their key setup has ended.
func TestKeySetupOnASlowMeshDelaysNoTotal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "key-setup-fills-slow-mesh", "^(freshness|inclusion|no_lost_total) ", func() error {
		return findFirstViolation([]uint64{7406134, 7412857, 7418063, 7309286}, func(seed uint64) *simulation {
			return newTestSimulation(DrawPlan(seed))
		})
	})
}

// The disks are lost lossDelay after the new addresses. The center cannot have all of them within the shorter one.
func TestRelayWhoseNewAddressIsLostWithEveryDiskIsNotLeftOut(t *testing.T) {
	for _, lossDelay := range []time.Duration{time.Minute, 4 * time.Second} {
		runForSeeds(t, lossDelay.String(), 12, func(t *testing.T, seeded Plan) {
			plan := multihopLink.newPlan(seeded.Seed, 4, addressRunMeterCount)
			useRelays(&plan)
			s := newLinkSimulation(plan)
			lostAt := s.getCloseTime(changedInterval) - time.Minute
			s.scheduleAddressChanges(lostAt-lossDelay, true)
			s.scheduleFault(FogEmptyDisk, lostAt, lostAt+time.Second, 0, 1, 2)
			requireNoViolation(t, s)
		})
	}
}
