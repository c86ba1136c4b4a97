package archive

import (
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

// writeListingSnapshot returns a snapshot of cluster 1 whose manifest has one segment.
func writeListingSnapshot(index uint64, digest segment.Digest) func(io.Writer) error {
	const manifestPrefix = 0x32
	entry := schemetest.Must(proto.Marshal(&ledgerpb.Segment{To: 4, Digest: digest[:]}))
	return writeSnapshot(1, index, protowire.AppendBytes(protowire.AppendBytes(nil, []byte{manifestPrefix}), entry))
}

func TestArchiveKeepsTheSegmentsOfEveryKeptSnapshot(t *testing.T) {
	path := t.TempDir()
	f := &follower{Config: Config{Logger: slog.New(slog.DiscardHandler)}, store: openTestStore(path)}
	defer func() { _ = f.store.close() }()
	schemetest.Must(0, f.store.followCenter(&rpc.ReadLogResponse{Cluster: 1}))
	var digests []segment.Digest
	addSnapshot := func(expectedFirst int) {
		t.Helper()
		digests = append(digests, schemetest.Must(f.store.segments.Write(
			func(add segment.AddFunc) error { return add([]byte{byte(len(digests))}, nil) }, segment.Unpaced)))
		download := writeListingSnapshot(uint64(len(digests)), digests[len(digests)-1])
		schemetest.Must(f.store.addSnapshot(download, fetchNothing, 2))
		f.repairSegments(t.Context(), true)
		if first := slices.IndexFunc(digests, f.store.segments.HasIntact); first != expectedFirst ||
			len(schemetest.Must(f.store.segments.ListDigests())) != len(digests)-first {
			t.Fatalf("after %d snapshots the segments begin with number %d, expected all from %d",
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
	download := writeListingSnapshot(9, segment.Digest{})
	if _, err := f.store.addSnapshot(download, func(listed []segment.Digest) error {
		return f.fetchSegments(t.Context(), listed)
	}, 2); err == nil || !slices.Equal(f.store.tail.generation.SnapshotIndexes, []uint64{4, 5}) {
		t.Errorf("the error is %v and the snapshots are %v, expected an error and the earlier ones",
			err, f.store.tail.generation.SnapshotIndexes)
	}
}
