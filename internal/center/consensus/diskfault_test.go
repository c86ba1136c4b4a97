package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// injectFaults makes n's disk call inject before each operation, and returns the underlying disk.
func injectFaults(n *testNode, inject errorfs.InjectorFunc) *vfs.MemFS {
	disk := n.config.Host.FS.(*vfs.MemFS)
	n.config.Host.FS = errorfs.Wrap(disk, inject)
	return disk
}

func crashDisk(disk *vfs.MemFS, unsyncedPercent int) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1))})
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// With two nodes, a command commits only if the faulty one acknowledges it.
func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name            string
		matches         func(errorfs.Op) bool
		err             error
		unsyncedPercent int
	}{
		{"failed and lost", isSync, syscall.EIO, 0},
		{"failed but persisted", isSync, syscall.EIO, 100},
		{"disk full", func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite }, syscall.ENOSPC, 100},
	} {
		for _, isLeader := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,leader=%t", fault.name, isLeader), func(t *testing.T) {
				c := newCluster(t, 2)
				var faulty atomic.Pointer[testNode]
				disks := map[*testNode]*vfs.MemFS{}
				for _, n := range c.nodes {
					disks[n] = injectFaults(n, func(op errorfs.Op) error {
						if faulty.Load() == n && fault.matches(op) {
							return fault.err
						}
						return nil
					})
				}
				c.bootstrapAndStart()
				leader, followers := c.waitForLeader()
				target, healthy := leader, followers[0]
				if !isLeader {
					target, healthy = healthy, target
				}
				c.writeKeys(healthy, 0, 10)

				faulty.Store(target)
				if _, err := healthy.Propose(t.Context(), makeCommand(10)); !errors.Is(err, ErrOutcomeUnknown) {
					t.Errorf("Propose returned %v, expected ErrOutcomeUnknown", err)
				}
				if err := c.waitForExit(target); err == nil || !strings.Contains(err.Error(), fault.err.Error()) {
					t.Errorf("Run returned %v, expected %v", err, fault.err)
				}

				target.config.Host.FS = crashDisk(disks[target], fault.unsyncedPercent)
				c.startNodes(target)
				c.writeKeys(healthy, 10, 20)
				c.requireKeys(20)
			})
		}
	}
}

// Pebble itself retries a failed flush forever, and blocks whatever waits for it.
func TestFullDiskDuringFlushStopsNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	n := c.nodes[0]
	var isFull atomic.Bool
	disk := injectFaults(n, func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})
	c.bootstrapAndStart()
	c.writeKeys(n, 0, 10)
	isFull.Store(true)
	flushErr := n.database.mutate(n.database.pebble.Flush)
	if err := c.waitForExit(n); !errors.Is(err, syscall.ENOSPC) || !errors.Is(flushErr, syscall.ENOSPC) {
		t.Errorf("Run returned %v and the flush %v, expected ENOSPC", err, flushErr)
	}
	n.config.Host.FS = crashDisk(disk, 0)
	isFull.Store(false)
	c.startNodes(n)
	c.requireKeys(10)
}

// inspectDisk returns the applied index and the key count of a stopped node.
func inspectDisk(t *testing.T, config Config, disk vfs.FS) [2]int {
	t.Helper()
	config.Host.FS = disk
	node, err := Open(config, &keyValueMachine{})
	requireNoError(t, err)
	defer func() { requireNoError(t, node.Close()) }()
	if staged, _ := disk.List(node.database.getStagingDirectory()); len(staged) > 0 {
		t.Errorf("staged tables %q remain after a start", staged)
	}
	return [2]int{int(node.Status().Applied), countKeys(t, node.Reader())}
}

func TestPowerLossDuringSnapshotLeavesOldOrNewState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	c.writeKeys(n, 0, 10)
	c.stopNodes(n)
	oldState := inspectDisk(t, n.config, n.copyDisk())
	c.writeKeys(c.nodes[1], 10, 400)
	minNewIndex := int(c.nodes[1].Status().Applied)

	var mutex sync.Mutex
	var images []*vfs.MemFS
	var disk *vfs.MemFS
	disk = injectFaults(n, func(op errorfs.Op) error {
		if isSync(op) || op.Kind == errorfs.OpLink || op.Kind == errorfs.OpRemove {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, crashDisk(disk, 0), crashDisk(disk, 100))
		}
		return nil
	})
	c.startNodes(n)
	c.requireKeys(400)
	c.stopNodes(n)

	imageCounts := map[int]int{}
	for i, image := range images {
		state := inspectDisk(t, n.config, image)
		if imageCounts[state[1]]++; state != oldState && (state[0] < minNewIndex || state[1] != 400) {
			t.Errorf("image %d has applied index and key count %v, expected %v or at least [%d 400]",
				i, state, oldState, minNewIndex)
		}
	}
	if t.Logf("images by key count: %v", imageCounts); imageCounts[10] == 0 || imageCounts[400] == 0 {
		t.Error("the images do not span the installation")
	}
}

func TestSnapshotIsRetriedAfterDiskWasFull(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	c.writeKeys(n, 0, 10)
	c.stopNodes(n)
	n.config.Host.FS = vfs.NewCrashableMem()
	var writeCount atomic.Int32
	disk := injectFaults(n, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") && writeCount.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	})
	c.startNodes(n)
	c.requireKeys(10)
	if staged, _ := disk.List(n.database.getStagingDirectory()); len(staged) > 0 || writeCount.Load() < 2 {
		t.Errorf("staged tables %q remain after %d writes", staged, writeCount.Load())
	}
}

// corruptFiles inverts one byte of text in each file with suffix.
func corruptFiles(t *testing.T, config Config, suffix, text string) {
	t.Helper()
	fs := config.Host.FS
	names, err := fs.List(config.Directory)
	requireNoError(t, err)
	isCorrupted := false
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		file, err := fs.OpenReadWrite(fs.PathJoin(config.Directory, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		requireNoError(t, err)
		if offset := strings.Index(string(content), text); offset >= 0 {
			_, err = file.WriteAt([]byte{^text[0]}, int64(offset))
			isCorrupted = true
		}
		requireNoError(t, errors.Join(err, file.Close()))
	}
	if !isCorrupted {
		t.Fatalf("no %s file contains %q", suffix, text)
	}
}

func TestCorruptTableStopsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	n := c.nodes[0]
	const value = "Zq3#xW9!pLm"
	_, err := n.Propose(t.Context(), []byte("marker="+value))
	requireNoError(t, err)
	c.writeKeys(n, 0, 400) // Compacts the marker's log entry.
	requireNoError(t, n.database.pebble.Flush())
	c.stopNodes(n)
	corruptFiles(t, n.config, ".sst", value)

	if err = n.start(); err == nil {
		if actual, _, err := n.Reader().Get([]byte("marker")); err == nil {
			t.Errorf("read %q from a corrupt table", actual)
		}
		err = c.waitForExit(n)
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("the node ended with %v, expected ErrCorrupt", err)
	}
	n.config.Host.FS = vfs.NewCrashableMem()
	c.startNodes(n)
	c.requireKeys(400)
}

// Pebble reports damage to its write-ahead log, except near the end, where it
// looks like a torn write. That is a rollback, which the gate repairs.
func TestCorruptWriteAheadLogLosesNothing(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"key000003", "key000099"} {
		c := startCluster(t, 3)
		n := c.nodes[0]
		c.writeKeys(n, 0, 100)
		c.crashNodes(n)
		corruptFiles(t, n.config, ".log", key)
		err := n.start()
		if t.Logf("start with damage at %s: %v", key, err); errors.Is(err, ErrCorrupt) {
			n.config.Host.FS = vfs.NewCrashableMem()
			err = n.start()
		}
		requireNoError(t, err)
		c.requireKeys(100)
	}
}

func TestSnapshotTransferOutlivesItsTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, slow, other := c.nodes[0], c.addNode(), c.addNode()
	c.writeKeys(leader, 0, 10)
	// The state exceeds gRPC's flow control window, so a slow receiver blocks the sender.
	for _, key := range []string{"large1=", "large2="} {
		_, err := leader.Propose(t.Context(), append([]byte(key), make([]byte, 3<<20)...))
		requireNoError(t, err)
	}
	var tableCount atomic.Int32
	unblocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	injectFaults(slow, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "staging") {
			tableCount.Add(1)
			<-unblocked.Done()
		}
		return nil
	})
	for _, n := range []*testNode{slow, other} {
		requireNoError(t, leader.AddMember(t.Context(), n.config.Node, c.peers[n.config.Node], 0))
	}
	c.startNodes(slow)
	waitUntil(t, "the transfer starts", func() bool { return tableCount.Load() > 0 })
	c.startNodes(other) // Its gate starts a term.
	waitUntil(t, "the other node is promoted", func() bool { return len(listVoters(leader)) == 2 })
	unblock()
	c.requireKeys(10)
	if count := tableCount.Load(); count != 2 {
		t.Errorf("the node staged %d tables, expected one for the state and one for its checkpoint", count)
	}
}
