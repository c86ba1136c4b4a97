package authority_test

import (
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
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

func TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster(t *testing.T) {
	f := newFixture(t)
	short := f.applyShortEpoch()
	f.darkIDs = repeatRow(200, "large-%d")
	signed, _ := f.requireSignature(f.proposeReset("large"))
	f.applySigned(signed)
	f.applyChanges("add,a,large") // The archive drops short.
	f.downgradeSteps()
	f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
		archive.Histories[short.Neighborhood].Committees[1].ExpiryInterval = short.ExpiryInterval
	})
	f.now = f.now.Add(31 * day)
	f.requireRefusal(f.proposeChanges(f.listOutgoingHolders(short)[:7]...), "holders:large")
}
