package simtest

import (
	"testing"
	"time"
)

// Sync requests that are at most 21 s apart would take over half of the channel.
func TestKeySetupBehindANATTakesAtMostTwiceItsAirtime(t *testing.T) {
	t.Parallel()
	c := radioCase{plan: newMeshPlan(50, useMeters(400), useNAT, useLongKeySetup), isKeySetup: true}
	m, result := c.measureSeed(*firstSeed)
	if result.Violation != nil || m.setupDuration > 2*m.minSetupAirtime {
		t.Errorf("key setup takes %s with violation %v, expected at most twice %s",
			m.setupDuration, result.Violation, m.minSetupAirtime)
	}
}

// Half of the meters return at new ports, and the channel cannot carry their announcements by the deadline.
func TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters(t *testing.T) {
	rebootInCollection := func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(MeterReboot, closeTime+50*time.Second, closeTime+55*time.Second, listIndexes(len(s.meters))...)
	}
	c := radioCase{plan: newMeshPlan(100), faults: []radioFault{rebootInCollection}}
	runForSeeds(t, "channel", 2, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		for _, total := range m.current {
			if !total.isPublished || 50*len(total.omitted) > total.liveCount {
				t.Errorf("%s: isPublished=%t, and %d meters are omitted, expected at most 2%%",
					total.totalID, total.isPublished, len(total.omitted))
			}
		}
		if len(m.failures) > 0 {
			t.Error(m.failures)
		}
	})
}
