package authority_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// Package compatibilitytest opens a directory that a release stored.
func TestRulesHoldAfterMigratingAnArchiveOfVersionOne(t *testing.T) {
	f := newFixture(t)
	f.applyExceptionally(f.proposeChanges("retire,large-1", "move,large-2,small"), "move:small")
	f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
		archive.Identities, archive.Histories, archive.Log = nil, nil, nil
	})

	f.requireText(f.applyProposal(f.proposeRotation()), "Meters: 211 (joining: 0, leaving: 0, without an epoch key: 0)")
	f.requireRefusal(f.proposeChanges("add,large-1,large"), "retired:large")
	f.requireRefusal(f.proposeChanges(repeatRow(198, "add,idle-%d,large")...), "peers:large")
	f.requireRefusal(f.proposeChanges("move,large-2,third,,f,s2"), "size:small", "overlap:third", "move:third",
		"size:third")
}

func (f *fixture) editArchive(edit func(*enrollmentpb.AuthorityArchive)) {
	path, archive := filepath.Join(f.authorityPath, "archive"), &enrollmentpb.AuthorityArchive{}
	schemetest.Must(enrollmentpb.ReadFile(path, archive))
	edit(archive)
	schemetest.Must(enrollmentpb.WriteFile(path, archive))
}

// downgradeSteps clears the fields of each signing step that an archive of version 3 lacks.
func (f *fixture) downgradeSteps() {
	f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
		for _, history := range archive.Histories {
			for _, step := range history.Steps {
				step.Links, step.Placement, step.BaseExpiryInterval, step.Added, step.Removed = nil, nil, 0, nil, nil
			}
		}
	})
}

// proposeRetirementAfterUpgrade retires 7 holders of a short epoch whose keys a reset still lists.
// Version 3 stored the roster's expiry as the committee's. If isDeleted, it has also deleted that committee.
func (f *fixture) proposeRetirementAfterUpgrade(isDeleted bool) *enrollmentpb.RosterProposal {
	short := f.applyShortEpoch()
	f.darkIDs = repeatRow(200, "large-%d")
	signed, _ := f.requireSignature(f.proposeReset("large"))
	f.applySigned(signed)
	f.applyChanges("add,a,large") // The archive drops short.
	f.downgradeSteps()
	f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
		history := archive.Histories[short.Neighborhood]
		if history.Committees[1].ExpiryInterval = short.ExpiryInterval; isDeleted {
			history.Committees = slices.Delete(history.Committees, 1, 2)
		}
	})
	f.now = f.now.Add(31 * day)
	return f.proposeChanges(f.listOutgoingHolders(short)[:7]...)
}

func TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal(f.proposeRetirementAfterUpgrade(false), "holders:large")
}

func TestCommitteeThatVersionThreeHasDeletedIsProtected(t *testing.T) {
	f := newFixture(t)
	knownbug.Expect(t, "previous-archive-hides-removal", "without an exception", func() error {
		if _, _, err := f.signProposal(f.proposeRetirementAfterUpgrade(true)); err == nil {
			return errors.New("7 holders retire without an exception")
		}
		return nil
	})
}
