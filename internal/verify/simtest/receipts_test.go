package simtest

import (
	"slices"
	"testing"
	"time"
)

// Two of three replicas hold the report. Its meter is dark, so only their disks can supply it.
func TestReceiptedReportOfADarkMeterSurvivesFogFaults(t *testing.T) {
	const restartDelay = 300 * time.Millisecond
	type nodeFault struct {
		fault    Fault
		duration time.Duration
	}
	restart := nodeFault{FogCrash, restartDelay}
	for name, faults := range map[string][]nodeFault{
		"the leader dies":                         {{FogCrash, time.Minute}},
		"the leader loses its disk":               {{FogEmptyDisk, restartDelay}},
		"power loss":                              {restart, restart, restart},
		"power loss kills the leader":             {{FogCrash, time.Minute}, restart, restart},
		"power loss kills the other holder":       {restart, restart, {FogCrash, time.Minute}},
		"power loss erases the leader's disk":     {{FogEmptyDisk, restartDelay}, restart, restart},
		"power loss rolls the leader's disk back": {{FogOldDisk, restartDelay}, restart, restart},
		"power loss erases the other holder":      {restart, restart, {FogEmptyDisk, restartDelay}},
	} {
		runForSeeds(t, name, 8, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.HasScriptedFailure, plan.Faults = plan.Timing.Cutoff, true, []Fault{FogOldDisk}
			plan.Burst = time.Second
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			faultTime := closeTime + 3*time.Second
			// Without this meter's report, the total stays open until the cutoff.
			s.scheduleFault(MeterDark, closeTime, faultTime+time.Second, 1)
			s.scheduleFault(FogPartition, closeTime-3*time.Second, faultTime, 1)
			s.scheduleAt(faultTime, func() {
				holders := s.meters[0].readings[firstInterval].holders
				if !slices.Equal(holders, []*fogNode{s.fogs[0], s.fogs[2]}) || len(s.history.totals) > 0 {
					t.Fatalf("the report has %d holders and %d totals are decided, expected fog0 and fog2, and none",
						len(holders), len(s.history.totals))
				}
				s.applyFault(MeterDark, &s.meters[0].process, s.getHealTime()-s.now)
				for index, f := range faults {
					s.applyFault(f.fault, &s.fogs[index].process, min(f.duration, s.getHealTime()-s.now))
				}
			})
			requireAllPublished(t, s)
			if first := s.history.totals[totalID{0, firstInterval}]; !slices.Contains(first.meters, s.meters[0]) {
				t.Errorf("%s omits the receipted report", first)
			}
		})
	}
}
