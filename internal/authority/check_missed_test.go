package authority_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// applyWithPlannedExceptions grants only the exceptions of which check warns.
func (f *fixture) applyWithPlannedExceptions(check authority.Check, proposal *enrollmentpb.RosterProposal) {
	f.Helper()
	warnings, err := check.ReviewProposal(proposal)
	f.requireSuccess(err)
	f.standingExceptions = nil
	for _, warning := range warnings {
		f.standingExceptions = append(f.standingExceptions, fmt.Sprint(warning.Rule, ":", warning.NeighborhoodID))
	}
	signed, _ := f.requireSignature(proposal)
	f.applySigned(signed)
}

func TestPlannerWarnsOfStaleKeysAfterAQueuedRotationIsMissed(t *testing.T) {
	f := newFixture(t)
	missed := f.proposeRotation("large")
	f.requireSignature(missed)
	f.now = f.now.Add(30 * day)
	rotation := f.proposeRotation("large")
	f.applyWithPlannedExceptions(f.newCheck(missed), rotation)
}

func TestPlannerWarnsOfDiscardingAQueuedSplit(t *testing.T) {
	f := newMoveFixture(t)
	missed := f.proposeChanges(listSplitRows("split")...)
	f.requireSignature(missed, "holders:large")
	f.now = f.now.Add(2 * day)
	rotation := f.proposeRotation("large")
	f.applyWithPlannedExceptions(f.newCheck(missed), rotation)
}

func TestPlannerWithTheArchiveKnowsOfAMissedRenewal(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.planRenewal(60).Proposal)
	f.now, f.darkIDs = f.now.Add(41*day), repeatRow(30, "large-%d")
	swap := f.proposeChanges("swap,a,,large-99")
	check := f.newCheck()
	check.ArchivePath = filepath.Join(f.authorityPath, "archive")
	_, err := check.ReviewProposal(swap)
	f.requireText(err, "under 90% of the meters have an epoch key")
}
