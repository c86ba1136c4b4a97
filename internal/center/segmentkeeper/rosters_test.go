package segmentkeeper_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	epochCount, epochLength = 8, 6
	epochsEnd               = first + epochCount*epochLength
)

// signEpoch replaces one of the 10 meters with each rise of generation, and changes the limits.
func (f *fixture) signEpoch(epoch uint16, firstInterval uint32, generation int) *rpc.ApplyRequest {
	spec := centertest.NewSpec(0, 10+generation)
	spec.Epoch, spec.Version, spec.FirstInterval, spec.Members = epoch, epoch, firstInterval, spec.Members[generation:]
	spec.Limits = roster.Limits{MinIncluded: 5 + generation%3, MaxMissingPermille: 100}
	return &rpc.ApplyRequest{Rosters: [][]byte{f.SignRoster(spec)}}
}

// newRotatedFixture has published each interval of epochCount epochs of neighborhood 0.
func newRotatedFixture() *fixture {
	original := getRotatedCenter()
	f := &fixture{Center: centertest.NewCenter(original.Store.Clone())}
	f.Now = original.Now
	f.createKeepers(new(uint32(0)))
	return f
}

var getRotatedCenter = sync.OnceValue(func() *centertest.Center {
	f := newFixture(1)
	f.LeadMesh(0, 0, 1)
	for index := 1; index < epochCount; index++ {
		schemetest.Must(f.CommitChange(f.signEpoch(uint16(index+1), uint32(first+index*epochLength), index)))
	}
	f.SetClock(epochsEnd-1, f.Deployment.Timing.Cutoff)
	for interval := uint32(first); interval < epochsEnd; interval++ {
		f.PublishInterval(0, 0, interval, schemetest.NewSlotRange(1, 10))
	}
	return f.Center
})

// readRosterAnswers returns the result of each query that reads past rosters. It starts with empty caches.
func readRosterAnswers(t *testing.T, f *fixture, reader keyvalue.Reader) (answers []any) {
	c := centertest.NewCenter(f.Store)
	for interval := uint32(first); interval < epochsEnd; interval++ {
		answers = append(answers, schemetest.Must(c.ListIncluded(reader, 0, interval)),
			schemetest.Must(c.ListMissing(reader, 0, interval, f.Now)),
			schemetest.Must(new(ledger.EnrolledCounts).CountEnrolled(reader, c.GetGroup(0), interval)))
		if r := schemetest.Must(c.GetGroup(0).ReadRosterInForce(reader, interval)); r != nil {
			answers = append(answers, interval, r.Signature)
		}
	}
	for index := range 10 + epochCount + 1 {
		id := fmt.Sprint("n0-m", index)
		found, err := c.FindMeter(t.Context(), reader, id, f.Now)
		answers = append(answers, found, fmt.Sprint(err),
			schemetest.Must(ledger.HasListedKey(f.Store, 0, centertest.DeriveKey(id).Public())))
	}
	_, limits, err := c.ReadThresholds(f.Store, 0, first)
	return append(answers, schemetest.Must(limits, err), c.GetGroup(0).Group)
}

func countRosters(f *fixture) (count int) {
	schemetest.Must(0, f.Store.Scan([]byte{0x20, 0, 0, 0, 0}, []byte{0x20, 0, 0, 0, 1}, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

func compareRosterAnswers(t *testing.T, unsealed, sealed *fixture) {
	t.Helper()
	if diff := cmp.Diff(readRosterAnswers(t, unsealed, unsealed.Store),
		readRosterAnswers(t, sealed, sealed.getReader(1)),
		protocmp.Transform()); diff != "" {
		t.Fatalf("(-unsealed +sealed):\n%s", diff)
	}
}

func TestSealingRostersChangesNoAnswer(t *testing.T) {
	unsealed, sealed := newRotatedFixture(), newRotatedFixture()
	sealed.runKeepers(voters...)
	if count := countRosters(sealed); count != 2 {
		t.Fatalf("the database has %d rosters, expected those of the last 2 epochs", count)
	}
	compareRosterAnswers(t, unsealed, sealed)

	segments := sealed.listSegments()
	if needed := schemetest.Must(ledger.ListNeededSegments(sealed.Store, first, first+1, true)); len(needed) != 2 ||
		!ledger.IsRosterSegment(segments[0]) {
		t.Fatalf("the lists of the first interval need %v, expected its day and the rosters", needed)
	}
	schemetest.Must(0, sealed.keepers[1].Store.Delete(segment.Digest(segments[0].Digest)))
	if _, err := sealed.ListIncluded(sealed.getReader(1), 0, first); !errors.Is(err, ledger.ErrSegmentUnavailable) {
		t.Errorf("without the rosters, ListIncluded returned %v, expected ErrSegmentUnavailable", err)
	}
}

// A later certificate replaces the epochs from each number on, by a command and within a restore.
func TestRevocationReachesSealedEpochs(t *testing.T) {
	for _, epoch := range []uint16{1, 2, 4, epochCount - 1, epochCount, epochCount + 1} {
		for _, isRestore := range []bool{false, true} {
			unsealed, sealed := newRotatedFixture(), newRotatedFixture()
			sealed.runKeepers(voters...)
			for _, f := range []*fixture{unsealed, sealed} {
				f.ReplaceCertificate()
				f.applyRevocation(f.signEpoch(epoch, epochsEnd+4, epochCount), isRestore)
			}
			compareRosterAnswers(t, unsealed, sealed)
			sealed.runKeepers(voters...)
			compareRosterAnswers(t, unsealed, sealed)
		}
	}
}

type segmentedTransaction struct {
	keyvalue.Transaction
	ledger.SegmentOpener
}

func (f *fixture) applyRevocation(change *rpc.ApplyRequest, isRestore bool) {
	if isRestore {
		schemetest.Must(f.Service.Restore(segmentedTransaction{f.Store, f.keepers[0].Store}, ledger.Restoration{
			History: 1 << 40, Stopped: f.Now, Now: f.Now, LaterChanges: []*rpc.ApplyRequest{change},
		}))
		return
	}
	schemetest.Must(0, f.UnsealRosters(context.Background(), f.ProposeCommand, f.getReader(0), change.Rosters))
	schemetest.Must(f.CommitChange(change))
}

func TestRevocationAndSealingExcludeEachOther(t *testing.T) {
	f := newRotatedFixture()
	f.ReplaceCertificate()
	change := f.signEpoch(3, epochsEnd+4, epochCount)
	f.runKeepers(voters...)
	if _, err := f.CommitChange(change); ledger.AsRejection(err) == nil || !ledger.AsRejection(err).IsTransient {
		t.Fatalf("a revocation of sealed epochs returned %v, expected a transient rejection", err)
	}
	schemetest.Must(0, f.UnsealRosters(context.Background(), f.ProposeCommand, f.getReader(0), change.Rosters))
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 8}) // The keeper then looks for rosters again.
	for _, node := range slices.Concat([]uint32{0}, voters) {
		schemetest.Must(0, f.commitCommand(f.planCommand(node)))
	}
	commit := f.planCommand(0)
	schemetest.Must(f.CommitChange(change))
	if commit.GetSegment().GetCommit() == nil || f.commitCommand(commit) == nil {
		t.Errorf("%v was accepted after a revocation, expected a refused commit", commit)
	}
	schemetest.Must(0, f.Ledger().Reload(f.Store))
}
