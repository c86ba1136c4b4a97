package simtest

// No deadline forces the seal of a late total, so these tests require every live meter in it.

import (
	"slices"
	"testing"
	"time"
)

func requireAllLiveMeters(t *testing.T, s *simulation, ids []totalID) {
	t.Helper()
	for _, id := range ids {
		if !s.history.isSettled(id) {
			t.Fatalf("%s is pending, expected published", id)
		}
		for _, m := range s.history.listEnrolledMeters(id) {
			if s.canDeliver(m, id) && !slices.Contains(s.history.totals[id].meters, m) {
				t.Errorf("%s lacks the live %s", id, m.name)
			}
		}
	}
}

func TestLateTotalsWaitForMetersThatFetchARosterOnASlowLink(t *testing.T) {
	link := namedLink{
		"slow", newUniformLink(300*time.Millisecond, 0, 0), MeshLink{BitsPerSecond: 50_000, FrameOverheadBytes: 160},
	}
	runForSeeds(t, link.name, 1, func(t *testing.T, seeded Plan) {
		const end = rotationLeadIntervals + 1
		s := newLinkSimulation(link.newPlan(seeded.Seed, end+2, 500, 500, 500, 500))
		s.HasScriptedOutage = true
		start := s.getCloseTime(firstInterval) + 3*time.Minute
		s.scheduleFault(MeterDark, start, s.getCloseTime(firstInterval+end-1)+8*time.Minute, s.random.Perm(2000)[:300]...)
		s.scheduleAt(start+time.Minute, func() { rotateAllEpochs(s, 0) })
		s.IntervalCount = end + 8
		requireNoViolation(t, s)
		requireAllLiveMeters(t, s, slices.DeleteFunc(s.listTotalIDs(firstInterval+end), func(id totalID) bool {
			return id.interval == firstInterval
		}))
	})
}

func TestOutageBetweenFloorAndSealCostsNoLiveMeter(t *testing.T) {
	runForSeeds(t, channelLink.name, 1, func(t *testing.T, seeded Plan) {
		s := newLinkSimulation(channelLink.newPlan(seeded.Seed, 14, 500, 500))
		s.HasScriptedOutage, s.Burst = true, 30*time.Second
		start := s.getCloseTime(firstInterval+1) + 30*time.Second + drawDuration(s.random, 10*time.Second)
		s.scheduleMeterLinkOutage(start, start+11*s.Timing.Interval+100*time.Second)
		requireNoViolation(t, s)
		requireAllLiveMeters(t, s, s.listTotalIDs(firstInterval+13))
	})
}
