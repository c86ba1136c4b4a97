package archive

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// writeListingSnapshot returns a snapshot of cluster 1 whose manifest has entries.
func writeListingSnapshot(index uint64, entries ...*ledgerpb.Segment) func(io.Writer) error {
	const manifestPrefix = 0x32
	var frame []byte
	for position, entry := range entries {
		frame = protowire.AppendBytes(protowire.AppendBytes(frame, []byte{manifestPrefix, byte(position)}),
			schemetest.Must(proto.Marshal(entry)))
	}
	return writeSnapshot(1, index, frame)
}

// writeSegment stores a segment with one outcome, of the interval 4*block, and returns its entry for a manifest.
func writeSegment(store *segment.Store, block uint32) *ledgerpb.Segment {
	const format, outcomePrefix = 1, 0x30
	entry := &ledgerpb.Segment{From: 4 * block, To: 4*block + 4, Cells: []uint64{0, 1}}
	digest := schemetest.Must(store.Write(func(add segment.AddFunc) error {
		return errors.Join(add([]byte{0}, append([]byte{format}, schemetest.Must(proto.Marshal(entry))...)),
			add([]byte{outcomePrefix, 0, 0, 0, byte(block), 0, 0, 0, 0, 0}, nil))
	}, segment.Unpaced))
	entry.Digest = digest[:]
	return entry
}

// Each snapshot lists one new segment, and its retention has deleted all earlier ones.
func TestArchiveKeepsTheSegmentsOfEveryKeptSnapshot(t *testing.T) {
	path := t.TempDir()
	f := &follower{Config: Config{Logger: slog.New(slog.DiscardHandler)}, store: openTestStore(path)}
	defer func() { _ = f.store.close() }()
	schemetest.Must(0, f.store.followCenter(&rpc.ReadLogResponse{Cluster: 1}))
	// No snapshot lists this segment, as after a restore from an older backup, and none has its outcome.
	unlisted := segment.Digest(writeSegment(f.store.segments, 100).Digest)
	var digests []segment.Digest
	addSnapshot := func(expectedFirst int) {
		t.Helper()
		entry := writeSegment(f.store.segments, uint32(len(digests)))
		digests = append(digests, segment.Digest(entry.Digest))
		download := writeListingSnapshot(uint64(len(digests)), &ledgerpb.Segment{To: entry.From}, entry)
		schemetest.Must(f.store.addSnapshot(download, fetchNothing, 2))
		f.repairSegments(t.Context(), true)
		if first := slices.IndexFunc(digests, f.store.segments.HasIntact); first != expectedFirst ||
			len(schemetest.Must(f.store.segments.ListDigests())) != len(digests)-first+1 ||
			!f.store.segments.HasIntact(unlisted) {
			t.Fatalf("after %d snapshots the segments begin with number %d, expected all from %d, and the unlisted one",
				len(digests), first, expectedFirst)
		}
	}
	addSnapshot(0)
	addSnapshot(0)
	addSnapshot(1)

	// After a restart, nothing is deleted while a kept snapshot is unreadable.
	schemetest.Must(0, os.Truncate(f.store.tail.generation.GetSnapshotPath(3), 30))
	schemetest.Must(0, f.store.close())
	f.store = openTestStore(path)
	addSnapshot(1)
	addSnapshot(3)

	// A snapshot whose segments cannot be fetched displaces no other.
	download := writeListingSnapshot(9, &ledgerpb.Segment{To: 4, Digest: make([]byte, len(segment.Digest{}))})
	if _, err := f.store.addSnapshot(download, func(listed []segment.Digest) error {
		return f.fetchSegments(t.Context(), listed)
	}, 2); err == nil || !slices.Equal(f.store.tail.generation.SnapshotIndexes, []uint64{4, 5}) {
		t.Errorf("the error is %v and the snapshots are %v, expected an error and the earlier ones",
			err, f.store.tail.generation.SnapshotIndexes)
	}
}
