package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

func (c *testCluster) writeBackup(n *testNode) []byte {
	c.t.Helper()
	var backup bytes.Buffer
	c.retryWhileUnavailable(func(ctx context.Context) error { return n.Backup(ctx, &backup) })
	return backup.Bytes()
}

func makeSmallBackup(t testing.TB) []byte {
	c := startCluster(t, 1)
	defer c.stopNodes(c.nodes...)
	c.writeKeys(c.nodes[0], 0, 3)
	return c.writeBackup(c.nodes[0])
}

func TestRestoreStartsSeparateCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeKeys(c.nodes[0], 0, 600) // More than one frame.
	backup := c.writeBackup(c.nodes[1])
	c.writeKeys(c.nodes[0], 600, 610)
	lastIndex := c.nodes[0].Status().Applied
	c.stopNodes(c.nodes...)

	c.nodes[0].config.Host.FS, c.nodes[1].config.Host.FS = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	requireNoError(t, Restore(c.nodes[0].config, bytes.NewReader(backup), func(tx Transaction, index uint64) error {
		if count := countKeys(t, tx); count != 600 || index <= lastIndex {
			t.Errorf("mark sees %d keys at index %d, expected 600 above index %d", count, index, lastIndex)
		}
		return tx.Set([]byte("restored"), nil)
	}))
	c.nodes[0].config.Host.FS = c.nodes[0].copyDisk()
	c.startNodes(c.nodes...)
	requireUnavailable(t, c.nodes...) // Node 2 belongs to the old cluster.

	c.stopNodes(c.nodes[2])
	if err := Restore(c.nodes[2].config, bytes.NewReader(backup), nil); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("Restore over a member returned %v, expected ErrNotEmpty", err)
	}
	c.nodes[2].config.Host.FS = vfs.NewCrashableMem()
	c.startNodes(c.nodes[2])
	c.requireKeys(600)
	if _, found, err := c.nodes[2].Reader().Get([]byte("restored")); !found {
		t.Errorf("node 2 lacks the mark, error %v", err)
	}
	c.writeKeys(c.nodes[2], 600, 601)
}

func TestFailedRestoreCanBeRepeated(t *testing.T) {
	t.Parallel()
	backup := makeSmallBackup(t)
	c := newCluster(t, 1)
	n := c.nodes[0]
	if err := Restore(n.config, bytes.NewReader(backup[:len(backup)-1]), nil); !errors.Is(err, ErrInvalidBackup) {
		t.Errorf("Restore of a truncated backup returned %v", err)
	}
	if state := inspectDisk(t, n.config, n.config.Host.FS); state != [2]int{} {
		t.Errorf("a truncated backup left applied index and key count %v", state)
	}
	markErr := errors.New("mark failed")
	if err := Restore(n.config, bytes.NewReader(backup), func(Transaction, uint64) error {
		return markErr
	}); !errors.Is(err, markErr) {
		t.Errorf("Restore returned %v, expected the error of mark", err)
	}
	if err := n.start(); !errors.Is(err, errIncompleteRestore) {
		t.Errorf("Open of an unmarked restore returned %v", err)
	}
	requireNoError(t, Restore(n.config, bytes.NewReader(backup), nil))
	c.startNodes(n)
	c.requireKeys(3)
}

func TestBackupIgnoresConcurrentWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	n := c.nodes[0]
	c.writeKeys(n, 0, 1200)
	source, destination := io.Pipe()
	go func() { destination.CloseWithError(n.Backup(t.Context(), destination)) }()
	start := make([]byte, 1000)
	_, err := io.ReadFull(source, start)
	requireNoError(t, err)
	c.writeKeys(n, 1200, 1210)
	if summary, err := VerifyBackup(io.MultiReader(bytes.NewReader(start), source)); err != nil ||
		summary.RecordCount != 1200 {
		t.Errorf("VerifyBackup returned %+v and %v, expected 1200 records", summary, err)
	}

	c.stopNodes(n)
	var offline bytes.Buffer
	_, err = BackupOffline(n.config, &keyValueMachine{}, &offline)
	requireNoError(t, err)
	if summary, err := VerifyBackup(&offline); err != nil || summary.RecordCount != 1210 {
		t.Errorf("VerifyBackup returned %+v and %v, expected 1210 records", summary, err)
	}
}

func TestOfflineBackupHasEveryConfirmedCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, _ := c.waitForLeader()
	c.writeKeys(leader, 0, 5)
	c.writeKeys(leader, 5, 6)
	var configs []Config
	for _, n := range c.nodes {
		config := n.config
		config.Host.FS = n.copyDisk()
		configs = append(configs, config)
	}
	completeCount := 0
	for _, config := range configs {
		before := fmt.Sprint(config.Host.FS)
		var backup bytes.Buffer
		last, err := BackupOffline(config, &keyValueMachine{}, &backup)
		requireNoError(t, err)
		summary, err := VerifyBackup(&backup)
		requireNoError(t, err)
		if summary.RecordCount == 6 && summary.Index == last.Index {
			completeCount++
		}
		if after := fmt.Sprint(config.Host.FS); after != before {
			t.Errorf("the backup changed the directory from\n%s\nto\n%s", before, after)
		}
	}
	if completeCount < 2 {
		t.Errorf("%d backups have all 6 commands, expected a majority", completeCount)
	}
}

// failingMachine cannot apply any command.
type failingMachine struct{ keyValueMachine }

func (*failingMachine) Apply(Transaction, uint64, []byte) (any, error) {
	return nil, errors.New("unknown command")
}

func TestOfflineBackupEndsBeforeAnEntryThatCannotBeApplied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.writeKeys(c.nodes[0], 0, 5)
	c.writeKeys(c.nodes[0], 5, 6)
	config := c.nodes[0].config
	config.Host.FS = c.nodes[0].copyDisk()
	var backup bytes.Buffer
	if _, err := BackupOffline(config, &failingMachine{}, &backup); !errors.Is(err, ErrIncompleteBackup) {
		t.Errorf("BackupOffline returned %v, expected ErrIncompleteBackup", err)
	}
	if summary, err := VerifyBackup(&backup); err != nil || summary.RecordCount != 5 {
		t.Errorf("VerifyBackup returned %+v and %v, expected 5 records", summary, err)
	}
}

func TestEveryDamageToBackupIsDetected(t *testing.T) {
	t.Parallel()
	backup := makeSmallBackup(t)
	for offset := range backup {
		flipped := bytes.Clone(backup)
		flipped[offset] ^= 1 << (offset % 8)
		for name, damaged := range map[string][]byte{
			"flipped": flipped, "truncated": backup[:offset],
			"extended": slices.Insert(bytes.Clone(backup), offset+1, 0),
		} {
			if _, err := VerifyBackup(bytes.NewReader(damaged)); !errors.Is(err, ErrInvalidBackup) {
				t.Fatalf("%s at offset %d: error %v, expected ErrInvalidBackup", name, offset, err)
			}
		}
	}
}

// FuzzReadStream frames its inputs, so that they pass the checksums.
func FuzzReadStream(f *testing.F) {
	f.Add([]byte{0x08, 1, 0x1a, 0}, []byte("\x01a\x01x\x01b\x00"))
	f.Fuzz(func(t *testing.T, checkpoint, records []byte) {
		stream := bytes.NewBuffer(append([]byte(streamMagic), streamVersion))
		w := frameWriter{destination: stream, frame: make([]byte, frameHeaderBytes)}
		for _, payload := range [][]byte{checkpoint, records, nil} {
			w.frame = append(w.frame, payload...)
			requireNoError(t, w.flushFrame())
		}
		previous := ""
		_, err := readStream(stream, func(key, _ []byte) error {
			if string(key) <= previous || key[0] < keyvalue.MinKeyPrefix {
				t.Errorf("accepted key %x after %x", key, previous)
			}
			previous = string(key)
			return nil
		})
		if err != nil && !errors.Is(err, ErrInvalidBackup) {
			t.Errorf("error %v, expected ErrInvalidBackup", err)
		}
	})
}

func TestStalledBackupDoesNotPreventAStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.writeKeys(c.nodes[0], 0, 600)
	n := c.nodes[0].Node
	source, destination := io.Pipe()
	defer func() { _ = source.Close() }()
	backupResult, closeResult := make(chan error, 1), make(chan error, 1)
	go func() { backupResult <- n.Backup(t.Context(), destination) }()
	_, err := io.ReadFull(source, make([]byte, 1024))
	requireNoError(t, err)

	go func() { closeResult <- n.Close() }()
	waitUntil(t, "the node has closed", func() bool { return len(closeResult) > 0 })
	go func() { _, _ = io.Copy(io.Discard, source) }()
	if err := <-backupResult; !errors.Is(err, ErrStopped) {
		t.Errorf("Backup returned %v, expected ErrStopped", err)
	}
}

// committedIndexMachine records the argument of the last call of Committed.
type committedIndexMachine struct {
	keyValueMachine
	committedIndex uint64
}

func (m *committedIndexMachine) PrepareCommit(index uint64) func() {
	return func() { m.committedIndex = index }
}

// The caller reads the history of the backup from the machine.
func TestOfflineBackupCommitsTheReplayedCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.writeKeys(c.nodes[0], 0, 5)
	c.writeKeys(c.nodes[0], 5, 6)
	config, machine := c.nodes[0].config, &committedIndexMachine{}
	config.Host.FS = c.nodes[0].copyDisk()
	last, err := BackupOffline(config, machine, &bytes.Buffer{})
	requireNoError(t, err)
	if machine.committedIndex != last.Index {
		t.Errorf("the committed index is %d, expected %d", machine.committedIndex, last.Index)
	}
}
