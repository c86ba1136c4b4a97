package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// submitSwaps replaces one meter of each neighborhood from interval on.
func (s *simulation) submitSwaps(interval uint32) {
	request := &rpc.ApplyRequest{}
	for _, n := range s.operator.neighborhoods {
		swap := roster.Amendment{Interval: interval, Remove: []string{n.roster.Members[0].ID}}
		swap.Add = []roster.Member{s.createMeter().getMember()}
		request.Rosters = append(request.Rosters, s.signRoster(s.amendRoster(n.roster, swap)))
	}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
}

func newSwapSimulation(seed uint64, interval time.Duration) *simulation {
	plan := multihopLink.newPlan(seed, 8, 150, 150)
	plan.Timing.Interval, plan.LinkLimitTime = interval, interval/2
	plan.Burst, plan.Mesh.Multihop.Interleaved = 2*time.Second, true
	s := newLinkSimulation(plan)
	s.scheduleAt(s.getCloseTime(firstInterval+1)+5*time.Second, func() { s.submitSwaps(firstInterval + 6) })
	return s
}

// 300 meters learn of a change from the acks of one interval, and cannot all fetch it before the next close.
func TestRosterChangeThatMetersHaveNotFetchedDelaysNoTotal(t *testing.T) {
	// The syncs collapse the mesh in each short idle period, so the holders still lack the roster at a share request.
	t.Run("short interval", func(t *testing.T) {
		expectLateSeeds(t, "short-idle-period-defers-syncs", 24, 5, func(t *testing.T, seeded Plan) error {
			s := newSwapSimulation(seeded.Seed, 150*time.Second)
			if violation := s.runToEnd().Violation; violation != nil && violation.Property == Freshness {
				requireOneLateSwapTotal(t, newSwapSimulation(seeded.Seed, 150*time.Second))
				return violation
			} else if violation != nil {
				t.Fatal(violation)
			}
			requireCompleteSwapTotals(t, s)
			return nil
		})
	})
	runForSeeds(t, "outage", 2, func(t *testing.T, seeded Plan) {
		s := newSwapSimulation(seeded.Seed, 15*time.Minute)
		s.HasScriptedOutage = true
		for offset := uint32(1); offset <= 2; offset++ {
			s.scheduleAt(s.getCloseTime(firstInterval+offset)+150*time.Second, func() {
				for _, f := range s.fogs {
					f.disconnectFrom(meterEndpoints, s.now+12*time.Minute)
				}
			})
		}
		requireNoViolation(t, s)
		requireCompleteSwapTotals(t, s)
	})
}

// requireOneLateSwapTotal runs s to its end, which a violation of Freshness would prevent.
func requireOneLateSwapTotal(t *testing.T, s *simulation) {
	t.Helper()
	s.HasScriptedOutage = true
	requireNoViolation(t, s)
	lateCount := 0
	for _, id := range s.listTotalIDs(firstInterval + 8) {
		deadline := s.getCloseTime(id.interval) + s.Timing.Deadline
		if requirePublishedBy(t, s, []totalID{id}, deadline+s.Timing.Deadline) > deadline {
			lateCount++
		}
		if count := len(s.history.totals[id].meters); count < 150 {
			t.Errorf("%s has %d meters, expected 150", id, count)
		}
	}
	if lateCount > 1 {
		t.Errorf("%d totals are late, expected at most 1", lateCount)
	}
}

func requireCompleteSwapTotals(t *testing.T, s *simulation) {
	t.Helper()
	for _, id := range s.listTotalIDs(firstInterval + 8) {
		requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(id.interval)+s.Timing.Deadline)
		if count := len(s.history.totals[id].meters); count < 150 {
			t.Errorf("%s has %d meters, expected 150", id, count)
		}
	}
}

// The syncs collapse the mesh in each short idle period, so the holders still lack the roster at a share request.
// About one seed in nine fails.
func TestRosterChangeWithAShortIdlePeriodDelaysNoTotalInAnySeed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "short-idle-period-defers-syncs", "^freshness ", func() error {
		return findFirstViolation(listSeeds(40), func(seed uint64) *simulation {
			return newSwapSimulation(seed, 150*time.Second)
		})
	})
}
