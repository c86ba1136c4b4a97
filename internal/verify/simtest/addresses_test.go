package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

const addressRunMeterCount, changedInterval = 100, firstInterval + 2

// scheduleAddressChanges gives a twelfth of the meters a new address. That is below the dropout limit,
// so a total without them would be published. A meter never notices what a NAT changes.
func (s *simulation) scheduleAddressChanges(at time.Duration, isNoticed bool) {
	s.scheduleAt(at, func() {
		for _, index := range s.random.Perm(addressRunMeterCount)[:addressRunMeterCount/12] {
			m := s.meters[index]
			if m.changePort(); isNoticed {
				m.announceAddress()
			}
		}
	})
}

func TestMeterWithANewAddressIsNotLeftOut(t *testing.T) {
	for name, scheduleFaults := range map[string]func(s *simulation, closeTime time.Duration){
		"while idle": func(s *simulation, closeTime time.Duration) {
			s.scheduleAddressChanges(closeTime-s.Timing.Interval/2, true)
		},
		"during collection": func(s *simulation, closeTime time.Duration) {
			s.scheduleAddressChanges(closeTime+drawDuration(s.random, s.Timing.Cutoff), true)
		},
		"before a failover": func(s *simulation, closeTime time.Duration) {
			s.scheduleAddressChanges(closeTime-s.Timing.Interval/2, true)
			s.scheduleFault(FogCrash, closeTime+drawDuration(s.random, s.Timing.Cutoff), s.getHealTime(), 0)
		},
		"after an outage of the fog": func(s *simulation, closeTime time.Duration) {
			s.HasScriptedOutage = true
			s.scheduleFault(FogCrash, closeTime-time.Minute, closeTime+s.Timing.Interval/2, 0, 1, 2)
			s.scheduleAddressChanges(closeTime+s.Timing.Interval/3, true)
		},
		"after an outage of the meters": func(s *simulation, closeTime time.Duration) {
			end := closeTime + s.Timing.Interval/2
			s.scheduleFault(MeterDark, closeTime-time.Minute, end, listIndexes(addressRunMeterCount)...)
			s.scheduleAddressChanges(closeTime+s.Timing.Interval/3, true)
		},
		"after an upgrade": func(s *simulation, closeTime time.Duration) {
			start := closeTime - s.Timing.Interval/2
			s.scheduleFault(FogCrash, start, start+2*time.Minute, 0, 1, 2)
			s.scheduleFault(CenterCrash, start, start+2*time.Minute, 0)
			s.scheduleFault(MeterReboot, start+time.Second, start+time.Minute, listIndexes(addressRunMeterCount)...)
		},
	} {
		for _, link := range allLinks {
			runForSeeds(t, name+"/"+link.name, 1, func(t *testing.T, seeded Plan) {
				s := newLinkSimulation(link.newPlan(seeded.Seed, 4, addressRunMeterCount))
				scheduleFaults(s, s.getCloseTime(changedInterval))
				requireNoViolation(t, s)
				requirePublishedBy(t, s, s.listTotalIDs(changedInterval+2), s.getHealTime())
			})
		}
	}
}

// Without a NAT such a meter sends once, so it misses one total if that datagram is lost.
func TestMeterWithAnUnnoticedNewAddressIsInTheNextTotal(t *testing.T) {
	for _, link := range allLinks {
		runForSeeds(t, link.name, 2, func(t *testing.T, seeded Plan) {
			s := newLinkSimulation(link.newPlan(seeded.Seed, 4, addressRunMeterCount))
			s.scheduleAddressChanges(s.getCloseTime(changedInterval)-s.Timing.Interval/2, false)
			requireAllPublished(t, s)
			requirePublishedBy(t, s, []totalID{{0, changedInterval + 1}}, s.getHealTime())
		})
	}
}

// About half of the seeds lose the only datagram of such a meter.
func TestMeterWithAnUnnoticedNewAddressIsNotLeftOut(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "unnoticed-address-change", `has 9\d of 100 meters`, func() error {
		for seed := range uint64(20) {
			s := newLinkSimulation(channelLink.newPlan(*firstSeed+seed, 4, addressRunMeterCount))
			s.scheduleAddressChanges(s.getCloseTime(changedInterval)-s.Timing.Interval/2, false)
			requireAllPublished(t, s)
			if total := s.history.totals[totalID{0, changedInterval}]; len(total.meters) < addressRunMeterCount {
				return fmt.Errorf("seed %d: %s has %d of %d meters",
					s.Seed, total.totalID, len(total.meters), addressRunMeterCount)
			}
		}
		return nil
	})
}

// Some of these relays are heads, whose reports the fog has to fetch.
func TestRelayWithAnUnnoticedNewAddressIsNotLeftOut(t *testing.T) {
	runForSeeds(t, "relays", 4, func(t *testing.T, seeded Plan) {
		plan := multihopLink.newPlan(seeded.Seed, 4, addressRunMeterCount)
		useRelays(&plan)
		s := newLinkSimulation(plan)
		s.scheduleAddressChanges(s.getCloseTime(changedInterval)-s.Timing.Interval/2, false)
		requireAllPublished(t, s)
		if total := s.history.totals[totalID{0, changedInterval}]; len(total.meters) < addressRunMeterCount {
			t.Errorf("%s has %d of %d meters", total.totalID, len(total.meters), addressRunMeterCount)
		}
	})
}

// checkMovesDuringOutage gives movedCount of 100 meters a new address while all of them are dark.
func checkMovesDuringOutage(t *testing.T, seed uint64, movedCount int) error {
	s := newLinkSimulation(channelLink.newPlan(seed, 4, addressRunMeterCount))
	closeTime := s.getCloseTime(changedInterval)
	end := closeTime + s.Timing.Interval/2
	s.scheduleFault(MeterDark, closeTime-time.Minute, end, listIndexes(addressRunMeterCount)...)
	for _, index := range listIndexes(movedCount) {
		s.scheduleAt(closeTime+drawDuration(s.random, s.Timing.Interval/3), func() {
			s.meters[index].changePort()
			s.meters[index].announceAddress()
		})
	}
	requireAllPublished(t, s)
	if total := s.history.totals[totalID{0, changedInterval}]; len(total.meters) < addressRunMeterCount {
		return fmt.Errorf("seed %d: %s has %d of 100 meters", seed, total.totalID, len(total.meters))
	}
	return nil
}

// The announcements have a backoff of up to a minute when the link returns, and the other reports need only seconds.
func TestLateTotalWaitsForMetersThatMovedDuringAnOutage(t *testing.T) {
	runForSeeds(t, "channel", 8, func(t *testing.T, seeded Plan) {
		if err := checkMovesDuringOutage(t, seeded.Seed, 3); err != nil {
			t.Error(err)
		}
	})
}

// Until its announcement, the leader cannot tell such a meter from a dead one.
func TestLateTotalWaitsForOneMeterThatMovedDuringAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "single-move-during-outage", "has 99 of 100 meters", func() error {
		for _, seed := range listSeeds(20) {
			if err := checkMovesDuringOutage(t, seed, 1); err != nil {
				return err
			}
		}
		return nil
	})
}
