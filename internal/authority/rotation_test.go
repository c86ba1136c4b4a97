package authority_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func (f *fixture) planRenewal(dayCount int) *enrollment.Plan {
	options := f.advanceOptions()
	return schemetest.Must(enrollment.PlanRenewal(f.fleet, nil,
		f.fleet.Deployment.Timing.IntervalAt(f.now.AddDate(0, 0, dayCount)), options))
}

// applyRenewal signs and applies what the shipped timer proposes.
func (f *fixture) applyRenewal() {
	f.Helper()
	f.extraLead = 46 * time.Hour
	if proposal := f.planRenewal(int(enrollment.RenewalHorizon / day)).Proposal; len(proposal.Rosters) > 0 {
		f.applyProposal(proposal)
	}
}

func TestMonthlySigningLeavesThreeWeeksOfSlack(t *testing.T) {
	t.Parallel()
	const neighborhoodCount = 30
	f := newEmptyFixture(t)
	f.applyProposal(f.proposeChanges(repeatRow(neighborhoodCount, "add,m%d,n%[1]d,,f,s0")...),
		repeatRow(neighborhoodCount, "size:n%d")...)
	for _, dayCount := range []int{31, 31, 31 + 21, 31, 28, 31, 31 + 21, 30, 31, 31, 31, 31, 31} {
		f.now = f.now.AddDate(0, 0, dayCount).Add(-3 * time.Hour)
		f.applyRenewal()
	}
	for index, r := range f.fleet.Rosters[1:] {
		if previous := f.fleet.Rosters[index]; previous.Neighborhood == r.Neighborhood &&
			previous.ExpiryInterval < r.FirstInterval {
			t.Errorf("%s has no roster for %d intervals before epoch %d",
				r.NeighborhoodID, r.FirstInterval-previous.ExpiryInterval, r.Epoch)
		}
	}
	countByDay := map[uint32]int{}
	for _, id := range repeatRow(neighborhoodCount, "n%d") {
		countByDay[f.findRoster(id).FirstInterval/96]++
	}
	if maxCount := slices.Max(slices.Collect(maps.Values(countByDay))); maxCount > neighborhoodCount/4 {
		t.Errorf("%d of %d neighborhoods rotate on one day, expected a quarter at most", maxCount, neighborhoodCount)
	}
}

func TestRenewalWaitsForAPermittedDraw(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.proposeRotation("large"))
	f.applyProposal(f.proposeRotation("large"))
	f.requireText(f.applyProposal(f.planRenewal(45).Proposal), "already signed suffice: 1")
}

func TestRoutineRotationIsSpreadAndNeedsNoDecision(t *testing.T) {
	t.Parallel()
	const neighborhoodCount, intervalsPerDay = 60, 96
	f := newEmptyFixture(t)
	f.applyProposal(f.proposeChanges(repeatRow(neighborhoodCount, "add,m%d,n%[1]d,,f,s0")...),
		repeatRow(neighborhoodCount, "size:n%d")...)
	rotationCountByDay := map[uint32]int{}
	for range 20 {
		previous := slices.DeleteFunc(slices.Clone(f.fleet.Rosters), func(r *roster.Roster) bool {
			return r != f.findRoster(r.NeighborhoodID)
		})
		f.applyRenewal()
		for _, before := range previous {
			after := f.findRoster(before.NeighborhoodID)
			if after == before {
				continue
			}
			rotationCountByDay[after.FirstInterval/intervalsPerDay]++
			if length := after.FirstInterval - before.FirstInterval; length > 40*intervalsPerDay ||
				before.Epoch > 1 && length != 30*intervalsPerDay {
				t.Errorf("epoch %d of %s lasts %d intervals, expected 30 days",
					before.Epoch, before.NeighborhoodID, length)
			}
		}
		f.now = f.now.Add(5 * day)
	}
	if maxCount := slices.Max(slices.Collect(maps.Values(rotationCountByDay))); maxCount > 3 ||
		len(rotationCountByDay) < 100 {
		t.Errorf("%d days have rotations, and one has %d; expected about 2 on each of over 100",
			len(rotationCountByDay), maxCount)
	}
}

func TestMissedRotationIsProposedAtOnce(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.planRenewal(40).Proposal)
	f.now = f.fleet.Deployment.Timing.StartTime(f.findRoster("large").FirstInterval).Add(45 * day)
	f.applyRenewal()
	// Epoch 3 backfills the intervals since the expiry.
	if r := f.findRoster("large"); r.Epoch != 4 || r.FirstInterval != f.options.EffectiveInterval {
		t.Errorf("epoch %d starts at interval %d, expected epoch 4 at %d",
			r.Epoch, r.FirstInterval, f.options.EffectiveInterval)
	}
}

func TestRotationWaitsForNinetyPercentOfTheKeys(t *testing.T) {
	f := newFixture(t)
	f.darkIDs = repeatRow(21, "large-%d")
	_, err := enrollment.PlanRotation(f.fleet, []string{"large"}, f.advanceOptions())
	if !errors.Is(err, roster.ErrTooFewKeys) {
		t.Errorf("error is %v, expected ErrTooFewKeys", err)
	}
	plan := f.planRenewal(40)
	f.requireText(plan.Warnings, `rotation is postponed: neighborhood "large"`)
	f.requireText(f.applyProposal(plan.Proposal), "Rosters: 1 ")

	f.darkIDs = f.darkIDs[:20]
	proposal := f.planRenewal(40).Proposal
	withheld := proto.CloneOf(proposal)
	withheld.Rosters[0].UploadedKeys = withheld.Rosters[0].UploadedKeys[1:]
	if _, _, err := f.signProposal(withheld); !errors.Is(err, roster.ErrTooFewKeys) {
		t.Errorf("the authority's error is %v, expected ErrTooFewKeys", err)
	}
	f.requireText(f.applyProposal(proposal), "Meters: 200 (joining: 0, leaving: 0, without an epoch key: 20)")
}
