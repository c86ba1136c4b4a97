package simtest

import (
	"testing"
	"time"
)

// This is the last outage of scenarios/audit/all-disks-lost.yaml at the default deadline. The first two
// neighborhoods are exactly at their floor. A quarter of the promised two deadlines must be left.
func TestFullLinkRecoversFromTheLossOfEveryDiskWithSlack(t *testing.T) {
	runForSeeds(t, "channel", 2, func(t *testing.T, seeded Plan) { checkRecoveryTime(t, seeded.Seed, 0) })
}

// The scenario runs at ten times real time, so its queue of 1 s is this long.
func TestDeepQueueRecoversFromTheLossOfEveryDisk(t *testing.T) {
	runForSeeds(t, "channel", 40, func(t *testing.T, seeded Plan) { checkRecoveryTime(t, seeded.Seed, 10*time.Second) })
}

func checkRecoveryTime(t *testing.T, seed uint64, queue time.Duration) {
	t.Helper()
	s, outageEnd := playLossOfEveryDisk(t, seed, queue)
	latest := requirePublishedBy(t, s, s.listTotalIDs(firstInterval+4), outageEnd+2*s.Timing.Deadline*3/4)
	t.Logf("the last total is published %.0f s after the outage", (latest - outageEnd).Seconds())
}

// playLossOfEveryDisk returns the finished run and the end of its outage. queue is 0 for the link's default.
func playLossOfEveryDisk(t *testing.T, seed uint64, queue time.Duration) (*simulation, time.Duration) {
	t.Helper()
	plan := channelLink.newPlan(seed, 4, 300, 100, 100, 5)
	plan.Timing.Interval, plan.LinkLimitTime, plan.Burst = 140*time.Second, 130*time.Second, 10*time.Second
	plan.Radio.LossPercent, plan.HasScriptedOutage, plan.Mesh.Queue = 3, true, queue
	s := newLinkSimulation(plan)
	darkIndexes := append(listIndexes(30), listIndexes(310)[300:]...)
	s.scheduleFault(MeterDark, s.getCloseTime(firstInterval)-3*time.Second, never/4, darkIndexes...)
	outageStart := s.getCloseTime(firstInterval+2) + 3*time.Second
	outageEnd := outageStart + 160*time.Second
	s.scheduleFault(FogEmptyDisk, outageStart, outageEnd, 0, 1, 2)
	requireNoViolation(t, s)
	return s, outageEnd
}
