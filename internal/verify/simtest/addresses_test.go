package simtest

import (
	"testing"
	"time"
)

func TestMeterWithANewAddressIsNotLeftOut(t *testing.T) {
	const meterCount, changedInterval = 100, firstInterval + 2
	// A twelfth of the meters is below the dropout limit, so a total without them would be published.
	changePorts := func(s *simulation, at time.Duration) {
		s.scheduleAt(at, func() {
			for _, index := range s.random.Perm(meterCount)[:meterCount/12] {
				s.meters[index].changePort()
			}
		})
	}
	for name, scheduleFaults := range map[string]func(s *simulation, closeTime time.Duration){
		"while idle": func(s *simulation, closeTime time.Duration) { changePorts(s, closeTime-s.Timing.Interval/2) },
		"during collection": func(s *simulation, closeTime time.Duration) {
			changePorts(s, closeTime+drawDuration(s.random, s.Timing.Cutoff))
		},
		"before a failover": func(s *simulation, closeTime time.Duration) {
			changePorts(s, closeTime-s.Timing.Interval/2)
			s.scheduleFault(FogCrash, closeTime+drawDuration(s.random, s.Timing.Cutoff), s.getHealTime(), 0)
		},
		"after an outage of the fog": func(s *simulation, closeTime time.Duration) {
			s.HasScriptedOutage = true
			s.scheduleFault(FogCrash, closeTime-time.Minute, closeTime+s.Timing.Interval/2, 0, 1, 2)
			changePorts(s, closeTime+s.Timing.Interval/3)
		},
		"after an outage of the meters": func(s *simulation, closeTime time.Duration) {
			s.scheduleFault(MeterDark, closeTime-time.Minute, closeTime+s.Timing.Interval/2, listIndexes(meterCount)...)
			changePorts(s, closeTime+s.Timing.Interval/3)
		},
		"after an upgrade": func(s *simulation, closeTime time.Duration) {
			start := closeTime - s.Timing.Interval/2
			s.scheduleFault(FogCrash, start, start+2*time.Minute, 0, 1, 2)
			s.scheduleFault(CenterCrash, start, start+2*time.Minute, 0)
			s.scheduleFault(MeterReboot, start+time.Second, start+time.Minute, listIndexes(meterCount)...)
		},
	} {
		for _, link := range allLinks {
			runForSeeds(t, name+"/"+link.name, 1, func(t *testing.T, seeded Plan) {
				s := newLinkSimulation(link.newPlan(seeded.Seed, 4, meterCount))
				scheduleFaults(s, s.getCloseTime(changedInterval))
				requireNoViolation(t, s)
				requirePublishedBy(t, s, s.listTotalIDs(changedInterval+2), s.getHealTime())
			})
		}
	}
}
