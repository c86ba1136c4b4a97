package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func openTestStore(path string) *store {
	return schemetest.Must(openStore(path, []byte{1}, slog.New(slog.DiscardHandler)))
}

func makeCommand(index uint64) []byte { return fmt.Appendf(nil, "command %d", index) }

func makeBatch(firstIndex uint64, count int) *rpc.LogBatch {
	batch := &rpc.LogBatch{FirstIndex: firstIndex}
	for offset := range uint64(count) {
		batch.Commands = append(batch.Commands, makeCommand(firstIndex+offset))
	}
	return batch
}

// writeSnapshot writes a backup with the encoded records of recordFrames.
func writeSnapshot(cluster, index uint64, recordFrames ...[]byte) func(io.Writer) error {
	checkpoint := schemetest.Must(proto.Marshal(
		&rpc.RaftCheckpoint{Index: index, Membership: &rpc.RaftMembership{Cluster: cluster}}))
	content, checksum := []byte("fogsum center state\n\x01"), uint32(0)
	for _, payload := range slices.Concat([][]byte{checkpoint}, recordFrames, [][]byte{nil}) {
		length := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
		checksum = crc32.Update(checksum, castagnoliTable, slices.Concat(length, payload))
		content = slices.Concat(content, length, binary.BigEndian.AppendUint32(nil, checksum), payload)
	}
	return func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	}
}

// replayLatest returns the last index that a restore from path reaches.
func replayLatest(t *testing.T, path string) (lastIndex uint64, err error) {
	t.Helper()
	g := schemetest.Must(ReadCatalog(path)).Generations
	indexes := g[len(g)-1].SnapshotIndexes
	lastIndex = indexes[len(indexes)-1]
	for entry, err := range g[len(g)-1].ReadLog(lastIndex) {
		if err != nil {
			return lastIndex, err
		}
		if lastIndex++; entry.Index != lastIndex || !bytes.Equal(entry.Command, makeCommand(lastIndex)) {
			t.Fatalf("entry %d is %+v", lastIndex, entry)
		}
	}
	return lastIndex, nil
}

func TestEveryReportedIndexIsRestorable(t *testing.T) {
	const snapshotCount = 2
	for seed := range uint64(10) {
		path, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		s, cluster, centerIndex, checkedCount := openTestStore(path), uint64(1), uint64(5), 0
		for step := range 80 {
			schemetest.Must(0, s.followCenter(&rpc.ReadLogResponse{Cluster: cluster, History: cluster}))
			switch choice := random.IntN(20); {
			case s.tail.lastIndex == 0 || choice == 0: // The center has compacted its log.
				centerIndex += 3
				schemetest.Must(0, s.appendBatch(makeBatch(centerIndex+1, 0)))
			case choice < 5:
				schemetest.Must(s.addSnapshot(writeSnapshot(cluster, centerIndex), fetchNothing, snapshotCount))
			case choice < 9: // A crash interrupts the next frame.
				if writer := s.tail.writer; writer != nil {
					schemetest.Must(writer.file.Write([]byte{0, 0, 0, 9, 0, 0, 0, 0, 1}[:random.IntN(10)]))
				}
				schemetest.Must(0, s.close())
				s = openTestStore(path)
			case choice == 9 && step%3 == 0:
				cluster++
			default:
				centerIndex += 2
				count := 1 + random.IntN(int(centerIndex-s.tail.lastIndex))
				schemetest.Must(0, s.appendBatch(makeBatch(s.tail.lastIndex+1, count)))
			}
			if reported := s.tail.getRestorableIndex(); reported != 0 {
				checkedCount++
				if lastIndex, err := replayLatest(t, path); lastIndex != reported || err != nil {
					t.Fatalf("seed %d, step %d: a restore ends at %d with %v, expected %d", seed, step, lastIndex, err,
						reported)
				}
			}
			if paths := schemetest.Must(filepath.Glob(path + "/*/*" + snapshotExtension)); len(paths) > snapshotCount {
				t.Fatalf("seed %d, step %d: the snapshots are %v, expected at most %d", seed, step, paths,
					snapshotCount)
			}
		}
		if schemetest.Must(0, s.close()); checkedCount == 0 {
			t.Errorf("seed %d reported no index", seed)
		}
	}
}

// newFilledStore returns an archive with a snapshot at 5, and a log file of two entries from each of 6, 8 and 10.
func newFilledStore(t *testing.T) (*store, string) {
	path := t.TempDir()
	s := openTestStore(path)
	t.Cleanup(func() { _ = s.close() })
	schemetest.Must(0, s.followCenter(&rpc.ReadLogResponse{Cluster: 1}))
	for index := uint64(6); index <= 11; index++ {
		if schemetest.Must(0, s.appendBatch(makeBatch(index, 1))); index%2 == 1 {
			schemetest.Must(0, s.tail.closeWriter())
		}
	}
	schemetest.Must(s.addSnapshot(writeSnapshot(1, 5), fetchNothing, 1))
	return s, path
}

func TestNoFlippedBitLosesAnEntrySilently(t *testing.T) {
	s, path := newFilledStore(t)
	for _, firstIndex := range s.tail.generation.logIndexes {
		logPath := s.tail.generation.getFilePath(firstIndex, logExtension)
		content := schemetest.Must(os.ReadFile(logPath))
		for bit := range 8 * len(content) {
			damaged := slices.Clone(content)
			damaged[bit/8] ^= 1 << (bit % 8)
			schemetest.Must(0, os.WriteFile(logPath, damaged, 0o600))
			if lastIndex, err := replayLatest(t, path); lastIndex != 11 && !errors.Is(err, ErrIncompleteLog) {
				t.Fatalf("with bit %d of %s flipped, the log ends at %d with %v", bit, logPath, lastIndex, err)
			}
		}
		schemetest.Must(0, os.WriteFile(logPath, content, 0o600))
	}
}

func TestMissingLogFileNeedsANewSnapshot(t *testing.T) {
	s, path := newFilledStore(t)
	schemetest.Must(0, errors.Join(s.close(), os.Remove(s.tail.generation.getFilePath(8, logExtension))))
	if lastIndex, err := replayLatest(t, path); lastIndex != 7 || !errors.Is(err, ErrIncompleteLog) {
		t.Errorf("the log ends at %d with %v, expected 7 and ErrIncompleteLog", lastIndex, err)
	}
	s = openTestStore(path)
	defer func() { _ = s.close() }()
	if reported := s.tail.getRestorableIndex(); reported != 0 || s.tail.lastIndex != 11 {
		t.Fatalf("the archive reports %d and continues after %d, expected 0 and 11", reported, s.tail.lastIndex)
	}
	schemetest.Must(0, s.appendBatch(makeBatch(12, 3)))
	schemetest.Must(s.addSnapshot(writeSnapshot(1, 12), fetchNothing, 1))
	if lastIndex, err := replayLatest(t, path); lastIndex != 14 || err != nil ||
		len(s.tail.generation.logIndexes) != 1 {
		t.Errorf("the log ends at %d with %v, in the files %v; expected 14 in one", lastIndex, err,
			s.tail.generation.logIndexes)
	}
}

func TestArchiveRefusesAnotherDeploymentAndASecondProcess(t *testing.T) {
	s, path := newFilledStore(t)
	if _, err := openStore(path, []byte{1}, s.logger); err == nil {
		t.Error("a second process opened the archive")
	}
	schemetest.Must(0, s.close())
	if _, err := openStore(path, []byte{2}, s.logger); err == nil {
		t.Error("another deployment opened the archive")
	}
}

func TestRunningArchiveNoticesTheLossOfAnyFileThatARestoreNeeds(t *testing.T) {
	s, path := newFilledStore(t)
	schemetest.Must(0, errors.Join(s.appendBatch(makeBatch(12, 1)), s.checkFiles()))
	for _, lostPath := range append(schemetest.Must(filepath.Glob(path+"/*/*")), filepath.Join(path, stateName)) {
		schemetest.Must(0, os.Rename(lostPath, lostPath+".moved"))
		if s.checkFiles() == nil {
			t.Errorf("the archive has not noticed the loss of %s", lostPath)
		}
		schemetest.Must(0, os.Rename(lostPath+".moved", lostPath))
	}
	openPath := s.tail.writer.file.Name()
	schemetest.Must(0, errors.Join(os.Remove(openPath), os.WriteFile(openPath, nil, 0o600)))
	if s.checkFiles() == nil {
		t.Error("the archive has not noticed the replacement of its open log file")
	}
}

func fetchNothing([]segment.Digest) error { return nil }

func TestArchiveRefusesAnotherBootstrap(t *testing.T) {
	s, _ := newFilledStore(t)
	for _, response := range []*rpc.ReadLogResponse{
		{Cluster: 1, BootstrapId: 7}, {Cluster: 2, History: 1, BootstrapId: 7},
	} {
		if s.checkCenter(response) == nil {
			t.Errorf("the archive accepts %v", response)
		}
	}
	schemetest.Must(0, s.checkCenter(&rpc.ReadLogResponse{Cluster: 2, History: 1}))

	// Neither center has an ID, and the second has compacted the archive's last entry.
	const metadataPrefix = 0x11
	metadata := protowire.AppendBytes(protowire.AppendBytes(nil, []byte{metadataPrefix}),
		schemetest.Must(proto.Marshal(&ledgerpb.Metadata{PublishedCount: 1})))
	schemetest.Must(s.addSnapshot(writeSnapshot(1, 11, metadata), fetchNothing, 1))
	schemetest.Must(0, s.appendBatch(makeBatch(100, 0)))
	if _, err := s.addSnapshot(writeSnapshot(1, 100), fetchNothing, 1); err == nil {
		t.Error("the snapshot of an empty center has displaced one with an outcome")
	}
}

// After a failed fsync, the frame is readable only from the page cache, and has no marker.
func TestRestartWritesAFrameWithoutItsMarkerAgain(t *testing.T) {
	s, path := newFilledStore(t)
	logPath := s.tail.generation.getFilePath(10, logExtension)
	content := schemetest.Must(os.ReadFile(logPath))
	cached := schemetest.Must(os.OpenFile(logPath, os.O_WRONLY, 0))
	defer cached.Close()
	schemetest.Must(0, errors.Join(s.close(), cached.Truncate(int64(len(content)-len(syncMarker)))))
	s = openTestStore(path)
	defer func() { _ = s.close() }()
	schemetest.Must(0, s.appendBatch(makeBatch(s.tail.lastIndex+1, 1)))
	schemetest.Must(0, cached.Truncate(int64(len(content)/2))) // The second of its two frames leaves the cache.
	if lastIndex, err := replayLatest(t, path); lastIndex != s.tail.getRestorableIndex() || err != nil {
		t.Errorf("the log ends at %d with %v, expected the reported %d", lastIndex, err, s.tail.getRestorableIndex())
	}
}
