package authority_test

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// These tests put each group of linked neighborhoods in a batch of its own. Those in internal/verify use the default.
func init() {
	flag.IntVar(&enrollmentpb.MaxBatchSize, "batch-size", 1, "enrollmentpb.MaxBatchSize")
}

func (f *fixture) readArchive() []byte {
	return schemetest.Must(os.ReadFile(filepath.Join(f.authorityPath, "archive")))
}

func TestRefusalOfALaterBatchCommitsNoEarlierOne(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges("add,a,large", "retire,small-1")
	before := f.readArchive()
	if f.requireRefusal(proposal, "size:small"); !bytes.Equal(f.readArchive(), before) {
		t.Error("the refused proposal has changed the archive")
	}
	f.applyProposal(proposal, "size:small", "holders:small")
	f.requireMembers("large", 201, "a")
}

func TestOneKeyCannotJoinInTwoBatches(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges("add,a,large", "add,b,small")
	proposal.Rosters[1].Joining[0].Key = proposal.Rosters[0].Joining[0].Key
	_, _, err := f.signProposal(proposal, "move:small")
	f.requireText(err, `would be in both neighborhood "large" and "small"`)
}

func TestSidesOfAMoveShareARecordOfTheSignedFile(t *testing.T) {
	f := newMoveFixture(t)
	path := filepath.Join(t.TempDir(), "proposal")
	schemetest.Must(enrollmentpb.WriteFile(path, f.proposeChanges("move,third-1,large", "add,a,small")))
	f.requireSuccess(f.useAuthority(func(a *authority.Authority) error {
		exceptions := []authority.Exception{{Rule: authority.RuleMove, NeighborhoodID: "large"}}
		review := schemetest.Must(a.Review(path, authority.Decisions{Exceptions: exceptions, Reason: "test"}))
		_, err := review.Sign(path + ".signed")
		return err
	}))
	store, _, err := enrollmentpb.OpenFile(path+".signed", &enrollmentpb.SignedRosters{}, "")
	f.requireSuccess(err)
	defer store.Close()
	var rosterCounts []int
	for _, key := range store.ListKeys() {
		record := &enrollmentpb.SignedRosters{}
		f.requireSuccess(enrollmentpb.MergeMessage(store, key, record))
		rosterCounts = append(rosterCounts, len(record.Rosters))
	}
	if !slices.Equal(rosterCounts, []int{0, 2, 1}) {
		t.Errorf("the records have %v rosters, expected none in the head, the move's 2, and 1", rosterCounts)
	}
}

// A record is verified when it is read, so damage outside the proposal's neighborhoods shows only in the commit.
func TestDamageAnywhereInTheArchivePreventsASignature(t *testing.T) {
	f := newFixture(t)
	proposal, intact := f.proposeChanges("add,a,small"), f.readArchive()
	path := filepath.Join(f.authorityPath, "archive")
	for offset := 40; offset < len(intact); offset += len(intact) / 50 {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		f.requireSuccess(os.WriteFile(path, damaged, 0o600))
		a, err := authority.Open(f.authorityPath, f.now)
		if err == nil {
			f.requireSuccess(a.Close())
			_, _, err = f.signProposal(proposal)
		}
		if f.requireText(err, recordfile.DescribeDamage(path).Error()); !bytes.Equal(f.readArchive(), damaged) {
			t.Fatalf("the archive with damage at byte %d was replaced", offset)
		}
	}
}

func TestOpenRemovesTheFileOfAKilledCommit(t *testing.T) {
	f := newEmptyFixture(t)
	f.requireSuccess(atomicfile.Stream(filepath.Join(f.authorityPath, "archive"), 0o644, func(io.Writer) error {
		pending := schemetest.Must(filepath.Glob(filepath.Join(f.authorityPath, ".*")))
		f.requireSuccess(f.useAuthority(func(*authority.Authority) error { return nil }))
		if _, err := os.Stat(pending[0]); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s is still there (error: %v)", pending[0], err)
		}
		return os.WriteFile(pending[0], nil, 0o644) // The rename needs it.
	}))
}
