package authority_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func readSigned(path string) *enrollmentpb.SignedRosters {
	signed := &enrollmentpb.SignedRosters{}
	schemetest.Must(enrollmentpb.ReadFile(path, signed))
	return signed
}

// restrictKeyFiles gives the keys in a copied directory the mode that the authority requires.
func (f *fixture) restrictKeyFiles() {
	for _, path := range schemetest.Must(filepath.Glob(filepath.Join(f.authorityPath, "*.pem"))) {
		f.requireSuccess(os.Chmod(path, 0o600))
	}
}

// newReleaseFixture opens the directory that release 20d2da5b has written, with the rosters that its center held:
//
//	steady          has a swap, and a rotation that is scheduled 30 days ahead
//	planned         retires 7 holders after their erasure, 53 days ahead
//	source, target  have a move 30 days ahead
//	short           expires after 10 days; a missed retirement has extended it in the archive
//	parent          has two missed files for one interval: a split into child, and a retirement
//
// With isVersionThree, the steps lose their links.
func newReleaseFixture(t *testing.T, isVersionThree bool) *fixture {
	t.Parallel()
	f := newEmptyFixture(t)
	f.authorityPath, f.now = t.TempDir(), f.now.Add(day)
	f.requireSuccess(os.CopyFS(f.authorityPath, os.DirFS("testdata/20d2da5b/authority")))
	f.restrictKeyFiles()
	rootPath := filepath.Join(f.authorityPath, authority.RootName)
	f.fleet.Deployment.Root = schemetest.Must(deploymentfile.LoadRoot(rootPath))
	for _, entry := range readSigned("testdata/20d2da5b/center.signed").Rosters {
		r := schemetest.Must(roster.Parse(entry.Roster))
		if f.findRoster(r.NeighborhoodID) == nil {
			f.fleet.Topology.Neighborhoods = append(f.fleet.Topology.Neighborhoods, &rpc.NeighborhoodStatus{
				Neighborhood: &rpc.Neighborhood{Number: r.Neighborhood, Id: r.NeighborhoodID, Feeder: "f"},
			})
		}
		f.fleet.Rosters = append(f.fleet.Rosters, r)
		for _, member := range r.Members {
			for _, action := range []string{"add", "swap"} {
				key := deriveKey(action, member.ID)
				f.meterKeys[key.Public()] = key
			}
		}
	}
	f.updateTopology()
	if isVersionThree {
		f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
			for _, history := range archive.Histories {
				for _, step := range history.Steps {
					step.Links = nil
				}
			}
		})
	}
	return f
}

func TestChainContinuesTheArchiveOfTheLastRelease(t *testing.T) {
	f := newReleaseFixture(t, false)
	diff := f.applyChanges("retire,steady-2", "add,b,steady")
	f.requireText(diff, "starts epoch 3 (an epoch of this size allows 2")
	f.requireMembers("steady", 50, "a", "b")
	f.requireRefusal(f.proposeChanges("add,steady-1,steady"), "retired:steady")
	f.requireRefusal(f.proposeChanges(repeatRow(49, "add,idle-%d,steady")...), "peers:steady", "draws:steady")
	var log strings.Builder
	f.requireSuccess(f.useAuthority(func(a *authority.Authority) error { return a.WriteLog(&log) }))
	f.requireText(log.String(), "exception move:target")
}

func TestChangesThatTheLastReleaseHasScheduledStayValid(t *testing.T) {
	f := newReleaseFixture(t, false)
	_, _, err := f.signProposal(f.proposeChanges("add,b,target"))
	f.requireText(err, "a change is scheduled for 2030-01-31T17:00:00Z")
	f.requireRefusal(f.proposeSupersede("planned"), "holders:planned")
	scheduled := f.findRoster("target").FindLastChange()
	renewal := f.planRenewal(60).Proposal
	f.omittedIDs = []string{"short", "parent"}
	f.applyProposal(renewal)
	f.now = f.fleet.Deployment.Timing.StartTime(scheduled).Add(-40 * time.Hour)
	f.applyChanges("add,b,target")
	f.requireOneNeighborhood("source-1", "target")
}

func runWithBothVersions(t *testing.T, run func(*fixture)) {
	t.Parallel()
	for _, version := range []int{3, 4} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { run(newReleaseFixture(t, version == 3)) })
	}
}

func TestMoveOfAnEarlierReleaseComesForwardWithBothSides(t *testing.T) {
	runWithBothVersions(t, func(f *fixture) {
		for _, id := range []string{"source", "target"} {
			_, _, err := f.signProposal(f.proposeSupersede(id))
			f.requireText(err, "name both neighborhoods")
		}
		f.applyProposal(f.proposeSupersede("source", "target"))
		f.requireOneNeighborhood("source-1", "target")
		if until := f.findRoster("source").FirstInterval; until != f.options.EffectiveInterval {
			f.Errorf("the meter moves at interval %d, expected %d", until, f.options.EffectiveInterval)
		}
	})
}

func TestMissedSplitOfAnEarlierReleaseRetiresNoMeter(t *testing.T) {
	runWithBothVersions(t, func(f *fixture) {
		f.requireNotApplied(f.proposeRotation("parent"))
		_, _, err := f.signProposal(f.proposeSupersede("parent"))
		f.requireText(err, `its signed move with "child"`)
		f.proposeChanges(repeatRow(6, "move,parent-%d,child,,f,s0")...)
		f.keepQueue()
		f.applyProposal(f.proposeSupersede(), "draws:parent")
		f.applySigned(readSigned("testdata/20d2da5b/split.signed"))
		f.requireOneNeighborhood("parent-1", "child")
		f.requireMembers("parent", 50)
	})
}

func TestBackfillFollowsAnExpiryThatAnEarlierReleaseHasOverwritten(t *testing.T) {
	runWithBothVersions(t, func(f *fixture) {
		expiry := f.findRoster("short").ExpiryInterval
		f.now = f.now.Add(12 * day)
		f.applyProposal(f.proposeSupersede("short"))
		f.requireCoverage("short", expiry)
		f.requireMembers("short", 50)
	})
}

// Package compatibilitytest opens a directory that the first release stored.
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
	path := filepath.Join(f.authorityPath, "archive")
	archive := schemetest.Must(authority.ReadFlatArchive(path))
	edit(archive)
	schemetest.Must(enrollmentpb.WriteFile(path, archive))
}

// A reset still lists the keys of a short epoch. Version 3 stored the roster's expiry as that of its committee, and
// deleted the committee 7 days later.
func TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted=", isDeleted), func(t *testing.T) {
			f := newFixture(t)
			short := f.applyShortEpoch()
			f.darkIDs = repeatRow(200, "large-%d")
			f.applyProposal(f.proposeReset("large"))
			f.editArchive(func(archive *enrollmentpb.AuthorityArchive) {
				history := archive.Histories[short.Neighborhood]
				history.EpochStarts, history.RosterDigests, history.LastSigning = nil, nil, nil
				history.Steps = []*enrollmentpb.SigningStep{{Version: 2, FirstInterval: short.FirstInterval}}
				history.Committees[1].ExpiryInterval, history.Committees[1].EpochKeys = short.ExpiryInterval, nil
				if isDeleted {
					history.Committees = slices.Delete(history.Committees, 1, 2)
				}
			})
			f.now = f.now.Add(31 * day)
			rows := f.listOutgoingHolders(short)[:7]
			f.requireRefusal(f.proposeChanges(rows...), "holders:large")
			f.now, f.darkIDs = f.now.Add(22*day), nil
			f.applyChanges(rows...)
		})
	}
}
