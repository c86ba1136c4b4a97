package authority_test

import (
	"errors"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bug-planner-passes-refused-proposal.md.
func TestAuthoritySignsWhatThePlannerPassedAfterAMissedRenewal(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.planRenewal(60).Proposal)
	f.now, f.darkIDs = f.now.Add(41*day), repeatRow(30, "large-%d")
	swap := f.proposeChanges("swap,a,,large-99")
	knownbug.Expect(t, "K18", "under 90% of the meters have an epoch key", func() error {
		return f.signReviewedProposal(swap)
	})
}

// TestRandomQueues grants this exception in listStaleKeyException.
func TestAuthoritySignsWhatThePlannerPassed30DaysAfterAnUnappliedEpoch(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.proposeRotation("large"))
	f.now = f.now.Add(30 * day)
	rotation := f.proposeRotation("large")
	knownbug.Expect(t, "K18", "with the epoch key of an earlier roster", func() error {
		return f.signReviewedProposal(rotation)
	})
}

// signReviewedProposal returns the authority's refusal of a proposal that the planner passes without a warning.
func (f *fixture) signReviewedProposal(proposal *enrollmentpb.RosterProposal) error {
	if warnings, err := f.newCheck().ReviewProposal(proposal); err != nil || len(warnings) > 0 {
		f.Log("the planner refuses or warns: ", err, warnings)
		return nil
	}
	_, _, err := f.signProposal(proposal)
	return err
}

// checkBackfill applies the result of propose two days after the roster of "third" has expired.
func checkBackfill(t *testing.T, propose func(*fixture, ...string) *enrollmentpb.RosterProposal, args ...string) error {
	f := newMoveFixture(t)
	expiry := f.findRoster("third").ExpiryInterval
	f.now = f.now.Add(47 * day)
	signed, _ := f.requireSignature(propose(f, args...), "holders:third")
	f.applySigned(signed)
	if !f.findSchedule("third").FindRoster(expiry).Covers(expiry) {
		return fmt.Errorf("no roster covers interval %d", expiry)
	}
	return nil
}

// See journal/bug-expired-roster-cannot-be-extended.md.
func TestEveryChangeBackfillsAnExpiredRoster(t *testing.T) {
	t.Run("removal of a tenth", func(t *testing.T) {
		if err := checkBackfill(t, (*fixture).proposeChanges, repeatRow(6, "retire,third-%d")...); err != nil {
			t.Error(err)
		}
	})
	for name, c := range map[string]struct {
		propose func(*fixture, ...string) *enrollmentpb.RosterProposal
		args    []string
	}{
		"reset":          {(*fixture).proposeReset, []string{"third"}},
		"closure":        {(*fixture).proposeMerge, []string{"large", "third"}},
		"larger removal": {(*fixture).proposeChanges, repeatRow(7, "retire,third-%d")},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "expired-roster-without-backfill", "no roster covers", func() error {
				return checkBackfill(t, c.propose, c.args...)
			})
		})
	}
}

// See journal/bug-reset-keeps-closure.md.
func TestResetIncludesANeighborhoodWithAScheduledClosure(t *testing.T) {
	f := newMoveFixture(t)
	checkReset := func() error {
		version := f.findRoster("third").Version
		signed, _ := f.requireSignature(f.proposeReset(), "holders:large", "draws:third")
		if f.applySigned(signed); f.findRoster("third").Version == version {
			return errors.New("the reset has no roster of third")
		}
		return nil
	}
	f.requireSuccess(checkReset())
	f.now = f.now.Add(2 * day)
	f.applyProposal(f.scheduleLater(f.proposeMerge, "large", "third"))
	knownbug.Expect(t, "reset-keeps-closure", "no roster of third", checkReset)
}

// See journal/bug-cancelled-split-stays-queued.md.
func TestCancelledSplitBlocksNoRotation(t *testing.T) {
	f, path := newMoveFixture(t), t.TempDir()
	split := f.proposeChanges(listSplitRows("split")...)
	queue := schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	f.requireSuccess(errors.Join(queue.AddProposal(split, enrollmentpb.Digest{}), queue.Close()))
	f.requireSignature(split, "holders:large")
	f.extraLead, f.options.CancelsScheduled = 0, true
	f.applyProposal(f.proposeChanges("retire,large-99"), discardExceptions...)
	f.now, f.options.CancelsScheduled = f.now.Add(31*day), false
	f.applyProposal(f.planRenewal(60).Proposal)
	f.darkIDs = repeatRow(200, "large-%d") // No meter has uploaded its next key yet.
	rotation := f.getProposal(enrollment.PlanRotation(f.fleet, nil, f.options))
	_, err := f.newCheck().ReviewProposal(rotation)
	f.requireSuccess(err)

	queue = schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	defer queue.Close()
	knownbug.Expect(t, "cancelled-split-stays-queued", "together they may need a new epoch", func() error {
		_, err := f.newCheck(queue.Proposals...).ReviewProposal(rotation)
		return err
	})
}
