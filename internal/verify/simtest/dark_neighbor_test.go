package simtest

import (
	"testing"
	"time"
)

// The first reports go to a dead leader, so its successor must request them all, and the dark meters come first.
// See journal/bugs/collection/dark-neighbor-delays-requests.md.
func TestDarkNeighborhoodsDelayNoTotalOfTheirCollector(t *testing.T) {
	const darkCount, maxDelay = 1500, 90 * time.Second
	c := radioCase{plan: newMeshPlan(100), faults: []radioFault{func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(MeterDark, closeTime-3*time.Second, permanent, listIndexes(darkCount)...)
		s.scheduleAt(closeTime-time.Second, func() { killProcess(s.findFogLeader()) })
	}}}
	runForSeeds(t, "channel", 1, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		if total := m.current[len(m.current)-1]; !c.isPassed(total) || total.delay > maxDelay {
			t.Errorf("%s takes %s and lacks %d meters, expected 99.5%% of them within %s",
				total.totalID, total.delay, len(total.omitted), maxDelay)
		}
	})
}
