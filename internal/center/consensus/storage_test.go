package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func openTestDatabase(t testing.TB, config Config) *database {
	t.Helper()
	d, err := openDatabase(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, d.close()) })
	return d
}

func makeWrite(term, firstIndex, lastIndex uint64) core.Write {
	write := core.Write{HardState: &raftpb.HardState{Term: &term}}
	for index := firstIndex; index <= lastIndex; index++ {
		write.Entries = append(write.Entries, &raftpb.Entry{Term: &term, Index: &index})
	}
	return write
}

// requireLog compares the log that survives a power loss, as "index:term" pairs
// from the compacted entry onwards.
func requireLog(t *testing.T, n *testNode, expected string) {
	t.Helper()
	config := n.config
	config.Host.FS = n.copyDisk()
	state, err := openTestDatabase(t, config).loadState()
	requireNoError(t, err)
	actual := fmt.Sprintf("%d:%d", state.Compacted.Index, state.Compacted.Term)
	for _, entry := range state.Entries {
		actual += fmt.Sprintf(" %d:%d", entry.GetIndex(), entry.GetTerm())
	}
	if actual != expected {
		t.Errorf("the log is %q, expected %q", actual, expected)
	}
}

func TestLogIsTruncatedAndCompacted(t *testing.T) {
	n := newCluster(t, 1).nodes[0]
	writer := logWriter{database: openTestDatabase(t, n.config)}
	requireNoError(t, writer.commitWrites([]core.Write{makeWrite(1, 1, 6), makeWrite(2, 3, 4)}))
	requireLog(t, n, "0:0 1:1 2:1 3:2 4:2")
	write := makeWrite(3, 3, 3)
	write.Compact = core.Position{Term: 1, Index: 2}
	requireNoError(t, writer.commitWrites([]core.Write{write}))
	requireLog(t, n, "2:1 3:3")
	if _, found, err := writer.database.newReader().Get(makeEntryKey(2)); found || err != nil {
		t.Errorf("a compacted entry is still stored, error %v", err)
	}
}

func TestSnapshotReplacesKeysAndLog(t *testing.T) {
	backup := makeSmallBackup(t)
	for _, isFlushed := range []bool{false, true} {
		n := newCluster(t, 1).nodes[0]
		d := openTestDatabase(t, n.config)
		requireNoError(t, (&logWriter{database: d}).commitWrites([]core.Write{makeWrite(1, 1, 100)}))
		requireNoError(t, d.updateState(&rpc.RaftCheckpoint{}, pebble.NoSync, func(tx Transaction) error {
			return tx.Set([]byte("key9"), nil)
		}))
		if isFlushed {
			requireNoError(t, d.pebble.Flush())
		}
		tables, checkpoint, err := d.stageStream(bytes.NewReader(backup))
		requireNoError(t, err)
		requireNoError(t, tables.install(checkpoint, &raftpb.HardState{}))
		if _, found, err := d.newReader().Get([]byte("key9")); found || err != nil || countKeys(t, d.newReader()) != 3 {
			t.Errorf("flushed %t: the keys differ from the snapshot's, error %v", isFlushed, err)
		}
		requireLog(t, n, fmt.Sprintf("%d:%d", checkpoint.Index, checkpoint.Term))
	}
}

func TestUnknownStorageFormatIsRefused(t *testing.T) {
	n := newCluster(t, 1).nodes[0]
	d := openTestDatabase(t, n.config)
	requireNoError(t, errors.Join(d.pebble.Set(formatKey, []byte("fogsum center 2"), pebble.Sync), d.close()))
	if err := n.start(); err == nil || !strings.Contains(err.Error(), "fogsum center 2") {
		t.Errorf("Open returned %v, expected an error that names the format", err)
	}
}

func TestOnlyALargeMemTableIsFlushedEarly(t *testing.T) {
	d := openTestDatabase(t, newCluster(t, 1).nodes[0].config)
	for range 8 { // Pebble starts with a small memtable, and doubles it after each flush.
		requireNoError(t, errors.Join(d.pebble.Set([]byte("key"), make([]byte, minFlushBytes), pebble.NoSync),
			d.pebble.Flush()))
	}
	for _, size := range []int{minFlushBytes / 2, minFlushBytes} {
		requireNoError(t, d.pebble.Set([]byte("key"), make([]byte, size), pebble.Sync))
		flushCount := d.pebble.Metrics().Flush.Count
		requireNoError(t, d.flushMemTable())
		metrics := d.pebble.Metrics()
		if isFlushing := metrics.MemTable.Count > 1 ||
			metrics.Flush.Count > flushCount; isFlushing != (size == minFlushBytes) {
			t.Errorf("after a write of %d bytes, flushing is %t", size, isFlushing)
		}
	}
}
