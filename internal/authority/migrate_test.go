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
	path, archive := filepath.Join(f.authorityPath, "archive"), &enrollmentpb.AuthorityArchive{}
	schemetest.Must(enrollmentpb.ReadFile(path, archive))
	archive.Identities, archive.Histories, archive.Log = nil, nil, nil
	schemetest.Must(enrollmentpb.WriteFile(path, archive))

	f.requireText(f.applyProposal(f.proposeRotation()), "Meters: 211 (joining: 0, leaving: 0, without an epoch key: 0)")
	f.requireRefusal(f.proposeChanges("add,large-1,large"), "retired:large")
	f.requireRefusal(f.proposeChanges(repeatRow(198, "add,idle-%d,large")...), "peers:large")
	f.requireRefusal(f.proposeChanges("move,large-2,third,,f,s2"), "size:small", "overlap:third", "move:third",
		"size:third")
}
