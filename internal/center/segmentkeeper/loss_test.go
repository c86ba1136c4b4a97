package segmentkeeper_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestOlderLedgerDeletesAFileOnlyOnceItHasEveryOutcome(t *testing.T) {
	newer, older := newFixture(1), newFixture(1)
	newer.addIntervals(first, first+40)
	newer.runKeepers(voters...)
	older.addIntervals(first, first+13)
	older.runKeepers(voters...)
	store, sources := older.keepers[0].Store, []segment.Source{newer.keepers[0].Store.CopyTo}
	for _, listed := range newer.listSegments() {
		schemetest.Must(0, store.Fetch(segment.Digest(listed.Digest), sources, segment.Unpaced))
	}
	expectKept := func(situation string, expected int) {
		t.Helper()
		if kept := schemetest.Must(older.keepers[0].DeleteUnlisted()); kept != expected ||
			len(schemetest.Must(store.ListDigests())) != len(older.listSegments())+expected {
			t.Fatalf("%s, the node keeps %d unlisted files, expected %d", situation, kept, expected)
		}
	}
	// Of the four files, the older ledger has the first in a segment, and the second in its database.
	expectKept("after the restore", 2)
	hole := ledger.FeedEntry{Neighborhood: 1, Interval: first + 20}
	older.addIntervals(first+13, first+40, hole)
	older.runKeepers(voters...)
	expectKept("without one outcome", 1)
	older.addOutcomes(hole)
	expectKept("with every outcome", 0)
}

func TestReplacedFileStaysUntilTheNodeHasItsReplacement(t *testing.T) {
	const end = first + deployment.DefaultRetainedIntervals + 10
	f := newFixture(1)
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 108})
	f.addIntervals(first, end)
	f.runKeepers(voters...)
	original := segment.Digest(f.listSegments()[0].Digest)
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 108, MeterListRetention: deployment.DefaultRetainedIntervals})
	f.passTime(end)
	f.runKeepers(0, 1)
	f.Now = f.Now.Add(140 * time.Minute)
	f.runKeepers(0, 1)
	replacement, keeper := f.listSegments()[0], f.keepers[2]
	if schemetest.Must(keeper.DeleteUnlisted()); !replacement.LacksMeterLists || !keeper.Store.HasIntact(original) {
		t.Fatalf("the manifest has %v, expected a replacement, and the original on the node that lacks it", replacement)
	}
	schemetest.Must(0, keeper.Store.Fetch(segment.Digest(replacement.Digest),
		[]segment.Source{f.keepers[0].Store.CopyTo}, segment.Unpaced))
	if schemetest.Must(keeper.DeleteUnlisted()); keeper.Store.HasIntact(original) {
		t.Error("the node keeps the meter lists beside their replacement")
	}
}

func TestCommitWaitsForTheArchiveWithoutATimeout(t *testing.T) {
	f := newFixture(1)
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{HasArchive: new(true)}))
	f.addIntervals(first, first+13)
	for range 3 {
		f.runKeepers(voters...)
		f.Now = f.Now.Add(3 * time.Hour)
	}
	f.runKeepers(voters...)
	role := segmentkeeper.Role{IsLeader: true, Voters: voters, ArchivedSegment: make([]byte, len(segment.Digest{}))}
	if command := schemetest.Must(f.keepers[0].Advance(role, f.Now)); command != nil || len(f.listSegments()) > 0 {
		t.Fatalf("without the archive's copy, the command is %v and the manifest %v", command, f.listSegments())
	}
	role.ArchivedSegment = schemetest.Must(ledger.ReadProposedSegment(f.Store)).Digest
	if command := schemetest.Must(f.keepers[0].Advance(role, f.Now)); command.GetSegment().GetCommit() == nil {
		t.Errorf("with the archive's copy, the command is %v, expected a commit", command)
	}
}

func TestWaitForTheArchiveIsAFindingUntilItIsForgotten(t *testing.T) {
	f := newFixture(1)
	checkFindingCount := func(expected uint32) {
		t.Helper()
		counts := schemetest.Must(f.GetStatus(f.Store, 1, f.Now)).FindingCounts
		if counts["sealing_stalled"] != expected {
			t.Errorf("the findings are %v, expected %d of sealing_stalled", counts, expected)
		}
	}
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{HasArchive: new(true)}))
	f.addIntervals(first, first+13)
	f.Now = f.Now.Add(3 * time.Hour)
	f.runKeepers(voters...)
	checkFindingCount(0)
	f.Now = f.Now.Add(11 * time.Minute)
	checkFindingCount(1)
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{HasArchive: new(false)}))
	f.runKeepers(voters...)
	if checkFindingCount(0); len(f.listSegments()) == 0 {
		t.Error("the manifest is empty, expected the segment that had waited")
	}
}

// faultyDisk holds the segments of one node. Each write fails with ENOSPC once freeWriteCount is 0.
type faultyDisk struct {
	files          *vfs.MemFS
	freeWriteCount int
}

func (d *faultyDisk) openStore() *segment.Store {
	return segment.NewStore(errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove &&
			operation.Kind != errorfs.OpFileClose
		if needsSpace && d.freeWriteCount == 0 {
			return syscall.ENOSPC
		} else if needsSpace {
			d.freeWriteCount--
		}
		return nil
	})), "")
}

// countDurableCopies returns the number of disks that would have a segment after a power loss.
func countDurableCopies(disks []*faultyDisk, digest segment.Digest) (count int) {
	for _, disk := range disks {
		if segment.NewStore(disk.files.CrashClone(vfs.CrashCloneCfg{}), "").Verify(digest, segment.Unpaced) == nil {
			count++
		}
	}
	return count
}

func TestFullDisksAndPowerLossesLeaveAMajorityOfCopies(t *testing.T) {
	fullCount := 0
	for seed := range uint64(20) {
		f, random := newFixture(seed), rand.New(rand.NewPCG(seed, 1))
		var disks []*faultyDisk
		for node := range voters {
			disks = append(disks, &faultyDisk{vfs.NewCrashableMem(), -1})
			f.keepers[node].Store = disks[node].openStore()
		}
		for interval := uint32(first); interval < first+60; {
			node := random.IntN(len(voters))
			disk, keeper := disks[node], f.keepers[node]
			switch random.IntN(12) {
			case 0:
				f.addIntervals(interval, interval+1)
				interval++
			case 1:
				disk.freeWriteCount = random.IntN(30) - 10 // A negative count never reaches 0.
			case 2:
				disk.files = disk.files.CrashClone(
					vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
				keeper.Store = disk.openStore()
				schemetest.Must(0, keeper.Store.DeletePartial())
			default:
				command, err := keeper.Advance(segmentkeeper.Role{IsLeader: node == 0, Voters: voters}, f.Now)
				if errors.Is(err, syscall.ENOSPC) {
					fullCount++
				} else if schemetest.Must(command, err) != nil {
					schemetest.Must(0, f.commitCommand(command))
				}
				if kept := schemetest.Must(keeper.DeleteUnlisted()); kept > 0 {
					t.Fatalf("seed %d: node %d keeps %d unlisted files, expected none", seed, node, kept)
				}
			}
			if segments := f.listSegments(); len(segments) > 0 &&
				countDurableCopies(disks, segment.Digest(segments[len(segments)-1].Digest)) < 2 {
				t.Fatalf("seed %d: only a minority has the segment %v", seed, segments[len(segments)-1])
			}
		}
		var sources []segment.Source
		for node, disk := range disks {
			disk.freeWriteCount, sources = -1, append(sources, f.keepers[node].Store.CopyTo)
		}
		f.runKeepers(voters...)
		for _, digest := range schemetest.Must(f.keepers[2].ReadInventory()).Missing {
			schemetest.Must(0, f.keepers[2].Store.Fetch(digest, slices.Clone(sources), segment.Unpaced))
		}
		if checkReads(t, f.getReader(2), f.feed, random); f.getSegmentState().SealedBefore < first+60-8-8 {
			t.Fatalf("seed %d: with free space again, the state is %v", seed, f.getSegmentState())
		}
	}
	if fullCount < 100 {
		t.Errorf("%d steps met a full disk, expected at least 100", fullCount)
	}
}
