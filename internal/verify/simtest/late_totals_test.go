package simtest

// These tests hold the targets for totals whose readings arrive after the deadline.

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// namedLink is an uncongested link for a few hundred meters, at the default timing.
type namedLink struct {
	name  string
	radio Link
	mesh  MeshLink
}

var (
	fastLink    = namedLink{"fast", newUniformLink(60*time.Millisecond, 200*time.Millisecond, 2), MeshLink{}}
	natLink     = namedLink{"nat", fastLink.radio, MeshLink{NATTimeout: 30 * time.Second}}
	channelLink = namedLink{
		"channel", newUniformLink(300*time.Millisecond, 600*time.Millisecond, 5),
		MeshLink{BitsPerSecond: 100_000, FrameOverheadBytes: 160},
	}
	multihopLink = namedLink{"multihop", Link{}, MeshLink{Multihop: radio.Multihop{PHYKbps: 150}}}
	allLinks     = []namedLink{fastLink, natLink, channelLink, multihopLink}
)

// newPlan returns a plan with one mesh on l, in real time. Key setup has no rate limit.
func (l namedLink) newPlan(seed uint64, intervalCount int, meterCounts ...int) Plan {
	p := NewFaultFreePlan(seed)
	p.Timing, p.IntervalCount, p.MeterCounts, p.MeshCount = deployment.DefaultTiming(), intervalCount, meterCounts, 1
	p.Radio, p.Mesh, p.LinkLimitTime, p.SkipsReceiptChecks = l.radio, l.mesh, p.Timing.Interval/2, true
	// The checks do not depend on the center's consensus, whose timers dominate the cost of an idle interval.
	p.CenterCount = 1
	if l.mesh.isMultihop() {
		p.Timing.Cutoff = 70 * time.Second
		p.Burst = 30 * time.Second
	}
	return p
}

// newLinkSimulation restarts the fog nodes when the rate limit of plan begins, so that they start
// the first interval without what they have measured during key setup.
func newLinkSimulation(plan Plan) *simulation {
	s := newTestSimulation(plan)
	s.scheduleFault(FogCrash, plan.LinkLimitTime, plan.LinkLimitTime+time.Second, 0, 1, 2)
	return s
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// getNextDeadline returns the deadline of the first interval that closes after instant.
func (s *simulation) getNextDeadline(instant time.Duration) time.Duration {
	return instant.Truncate(s.Timing.Interval) + s.Timing.Interval + s.Timing.Deadline
}

// requirePublishedBy requires each of ids to be published by limit, with 99.5% of the readings
// of the meters that are not dark. It returns the time of the last.
func requirePublishedBy(t *testing.T, s *simulation, ids []totalID, limit time.Duration) (latest time.Duration) {
	t.Helper()
	for _, id := range ids {
		published := s.history.totals[id]
		if !s.history.isSettled(id) || published.record.Status != outcome.Published {
			t.Fatalf("%s is not published, expected it by %s", id, limit)
		}
		liveCount, omittedCount := 0, 0
		for _, m := range s.history.listEnrolledMeters(id) {
			if s.canDeliver(m, id) {
				if liveCount++; !slices.Contains(published.meters, m) {
					omittedCount++
				}
			}
		}
		if published.settledAt > limit || 200*omittedCount > liveCount {
			t.Errorf("%s is published at %s without %d of %d live meters, expected 99.5%% of them by %s",
				id, published.settledAt, omittedCount, liveCount, limit)
		}
		latest = max(latest, published.settledAt)
	}
	return latest
}

func TestLateTotalIsPublishedSoonAfterItsMetersReturn(t *testing.T) {
	const meterCount, maxShortOutage, maxShortDelay = 200, 10 * time.Minute, 90 * time.Second
	for _, link := range allLinks {
		for _, maxOutage := range []time.Duration{maxShortOutage, 2 * time.Hour} {
			runForSeeds(t, fmt.Sprint(link.name, "/up to ", maxOutage), 4, func(t *testing.T, seeded Plan) {
				s := newLinkSimulation(link.newPlan(seeded.Seed, 0, meterCount))
				darkCount := meterCount * []int{15, 50, 99, 100}[s.Seed%4] / 100
				start := s.getCloseTime(firstInterval+1) - time.Second
				returnTime := start + s.Timing.Deadline + drawDuration(s.random, maxOutage-s.Timing.Deadline)
				s.IntervalCount = int(returnTime/s.Timing.Interval) + 1
				s.scheduleFault(MeterDark, start, returnTime, s.random.Perm(meterCount)[:darkCount]...)
				requireNoViolation(t, s)
				limit := s.getNextDeadline(returnTime)
				if returnTime-start <= maxShortOutage && link.mesh.NATTimeout == 0 {
					limit = min(limit, returnTime+maxShortDelay)
				}
				ids := s.listTotalIDs(firstInterval + uint32(returnTime/s.Timing.Interval))[1:]
				delay := requirePublishedBy(t, s, ids, limit) - returnTime
				t.Logf("%d meters dark for %.0f s: %d totals published %.1f s after the return", darkCount,
					(returnTime - start).Seconds(), len(ids), delay.Seconds())
			})
		}
	}
}

func TestMetersThatReturnOneByOneAreAllIncluded(t *testing.T) {
	const meterCount, darkCount, gap = 100, 30, 2 * time.Second
	for _, link := range []namedLink{fastLink, natLink} {
		runForSeeds(t, link.name, 4, func(t *testing.T, seeded Plan) {
			s := newLinkSimulation(link.newPlan(seeded.Seed, 2, meterCount))
			closeTime := s.getCloseTime(firstInterval + 1)
			// The floor is met 40 s after the first return, which may be before or after the deadline.
			returnTime := closeTime + 90*time.Second + drawDuration(s.random, time.Minute)
			for index := range darkCount {
				returnTime += gap
				s.scheduleFault(MeterDark, closeTime-time.Second, returnTime, index)
			}
			requireNoViolation(t, s)
			publishedAt := requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, s.getNextDeadline(returnTime))
			t.Logf("published %.1f s after the last return", (publishedAt - returnTime).Seconds())
		})
	}
}

func TestDeadMetersDoNotSlowTheDrainOfABacklog(t *testing.T) {
	const meterCount, outageIntervalCount = 200, 16
	for _, link := range allLinks {
		runForSeeds(t, link.name, 1, func(t *testing.T, seeded Plan) {
			measureSeed := func(seed uint64, deadIndexes []int) time.Duration {
				s := newLinkSimulation(link.newPlan(seed, outageIntervalCount+3, meterCount, meterCount))
				s.HasScriptedOutage = true
				end := s.getCloseTime(firstInterval+outageIntervalCount) + s.Timing.Interval/3
				s.scheduleFault(MeterDark, s.getCloseTime(firstInterval)-time.Minute, never/4, deadIndexes...)
				s.scheduleMeterLinkOutage(s.getCloseTime(firstInterval+1)-time.Second, end)
				requireNoViolation(t, s)
				ids := s.listTotalIDs(firstInterval + outageIntervalCount + 1)
				return requirePublishedBy(t, s, ids, s.getHealTime()) - end
			}
			// Without dead meters, a multi-hop mesh takes 218 to 285 s, which is more than the bound's margin.
			seedCount := uint64(1)
			if link.name == multihopLink.name {
				seedCount = 4
			}
			checkBound := func(withNone, withDead time.Duration) error {
				// A total with a missing meter cannot be sealed before that meter has timed out.
				const timeout = 16 * time.Second
				if withDead <= withNone+withNone/10+timeout {
					return nil
				}
				return fmt.Errorf("drained in %s with 1%% dead meters, expected at most 10%% and %s more than %s",
					withDead, timeout, withNone)
			}
			var meanWithNone, meanWithDead time.Duration
			var pairErr error
			for offset := range seedCount {
				seed := seeded.Seed*seedCount + offset
				withNone := measureSeed(seed, nil)
				withDead := measureSeed(seed, []int{7, 150, meterCount + 33, meterCount + 190})
				t.Logf("drained in %.0f s with 1%% dead meters, and in %.0f s with none",
					withDead.Seconds(), withNone.Seconds())
				meanWithNone += withNone / time.Duration(seedCount)
				meanWithDead += withDead / time.Duration(seedCount)
				pairErr = cmp.Or(pairErr, checkBound(withNone, withDead))
			}
			if err := checkBound(meanWithNone, meanWithDead); err != nil {
				t.Error(err)
			} else if seedCount > 1 {
				knownbug.Expect(t, "dead-meters-slow-a-drain", "^drained in", func() error { return pairErr })
			}
		})
	}
}
