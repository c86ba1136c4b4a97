package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

func runForSizes(t *testing.T, sizes []int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for _, size := range sizes {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) { test(t, startCluster(t, size)) })
	}
}

func TestConcurrentProposalsGetTheirOwnResults(t *testing.T) {
	runForSizes(t, []int{1, 3}, func(t *testing.T, c *testCluster) {
		const keyCount = 300
		var group sync.WaitGroup
		var indexes sync.Map
		for i := range keyCount {
			group.Go(func() {
				n := c.nodes[i%len(c.nodes)]
				index, err := n.Propose(t.Context(), makeCommand(i))
				_, isDuplicate := indexes.LoadOrStore(index, true)
				_, found, _ := n.Reader().Get(fmt.Appendf(nil, "key%06d", i))
				if err != nil || isDuplicate || !found {
					t.Errorf("proposal %d: index %v, duplicate %t, readable %t, error %v",
						i, index, isDuplicate, found, err)
				}
			})
		}
		group.Wait()
		c.requireKeys(keyCount)
	})
}

func TestPowerLossOfAllNodesKeepsCommittedCommands(t *testing.T) {
	runForSizes(t, []int{1, 3, 5}, func(_ *testing.T, c *testCluster) {
		for round := range 3 {
			c.writeKeys(c.nodes[0], 50*round, 50*(round+1))
			c.crashNodes(c.nodes...)
			c.startNodes(c.nodes...)
			c.requireKeys(50 * (round + 1))
		}
	})
}

func TestLeaderIsReplaced(t *testing.T) {
	runForSizes(t, []int{3, 5}, func(_ *testing.T, c *testCluster) {
		leader, followers := c.waitForLeader()
		c.writeKeys(leader, 0, 10)
		c.crashNodes(leader)
		c.writeKeys(followers[0], 10, 20)
		c.startNodes(leader)
		c.requireKeys(20)
	})
}

func TestMinorityWithOldOrEmptyDisksCatchesUp(t *testing.T) {
	runForSizes(t, []int{3, 5}, func(t *testing.T, c *testCluster) {
		minority, survivor := c.nodes[:len(c.nodes)/2], c.nodes[len(c.nodes)-1]
		c.writeKeys(survivor, 0, 5)
		var oldDisks, emptyDisks []vfs.FS
		for _, n := range minority {
			oldDisks, emptyDisks = append(oldDisks, n.copyDisk()), append(emptyDisks, vfs.NewCrashableMem())
		}
		c.writeKeys(survivor, 5, 300) // More than the retained log.
		for _, disks := range [][]vfs.FS{oldDisks, emptyDisks} {
			c.stopNodes(minority...)
			for i, n := range minority {
				n.config.Host.FS = disks[i]
			}
			c.startNodes(minority...)
			c.requireKeys(300)
			if count := minority[0].machine.reloadCount.Load(); count < 2 {
				t.Errorf("Reload was called %d times, expected once at start and once for a snapshot", count)
			}
		}
	})
}

// requireUnavailable checks that nodes refuse requests for two election timeouts.
func requireUnavailable(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for start := time.Now(); time.Since(start) < 2500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		for _, n := range nodes {
			_, err := n.Propose(t.Context(), []byte("other=value"))
			if readErr := n.ReadBarrier(t.Context()); !IsUnavailable(err) || !IsUnavailable(readErr) {
				t.Fatalf("node %d: Propose returned %v and ReadBarrier %v, expected unavailability",
					n.config.Node, err, readErr)
			}
		}
	}
}

func TestEmptyDisksNeverBootstrap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.startNodes(c.nodes...)
	requireUnavailable(t, c.nodes...)

	c.stopNodes(c.nodes[1])
	requireNoError(t, Bootstrap(c.nodes[1].config))
	c.startNodes(c.nodes[1])
	c.writeKeys(c.nodes[0], 0, 3)
	c.stopNodes(c.nodes[0])
	if err := Bootstrap(c.nodes[0].config); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("Bootstrap of a member returned %v, expected ErrNotEmpty", err)
	}
}

func TestRestartedNodeWaitsForAbsentPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.writeKeys(c.nodes[0], 0, 3)
	c.stopNodes(c.nodes[0], c.nodes[1])
	c.nodes[1].config.Host.FS = vfs.NewCrashableMem()
	c.startNodes(c.nodes[1])
	waitUntil(t, "node 2 has no leader", func() bool { return !c.nodes[2].Status().HasLeader })
	requireUnavailable(t, c.nodes[1:]...)
	c.startNodes(c.nodes[0])
	c.requireKeys(3)
}

func TestCommandSizeLimit(t *testing.T) {
	t.Parallel()
	c := newDiskCluster(t, 3) // Under the race detector, MemFS needs 10 s for such a write.
	c.bootstrapAndStart()
	_, followers := c.waitForLeader()
	command := append([]byte("large="), make([]byte, MaxCommandSize-6)...)
	c.retryWhileUnavailable(func(ctx context.Context) error {
		_, err := followers[0].Propose(ctx, command)
		return err
	})
	if value, _, err := followers[0].Reader().Get([]byte("large")); !bytes.Equal(value, command[6:]) {
		t.Errorf("read %d bytes, error %v", len(value), err)
	}
	if _, err := followers[0].Propose(t.Context(), append(command, 0)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Propose returned %v, expected ErrTooLarge", err)
	}
}

func TestProposalQueueIsBounded(t *testing.T) {
	t.Parallel()
	node, err := Open(newCluster(t, 1).nodes[0].config, &keyValueMachine{})
	requireNoError(t, err)
	defer func() { requireNoError(t, node.Close()) }()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	command := make([]byte, 1<<20)
	for range maxPendingProposalBytes / len(command) {
		_, err = node.Propose(ctx, command)
	}
	if !errors.Is(err, ErrOverloaded) {
		t.Errorf("Propose returned %v, expected ErrOverloaded", err)
	}
}

func TestApplyErrorStopsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.nodes[0].Node
	if _, err := node.Propose(t.Context(), []byte("\x01reserved=value")); !errors.Is(err, ErrStopped) {
		t.Errorf("Propose returned %v, expected ErrStopped", err)
	}
	if err := c.waitForExit(c.nodes[0]); err == nil || !strings.Contains(err.Error(), "the first byte must be") {
		t.Errorf("Run returned %v, expected the error of Apply", err)
	}
	if _, _, err := node.Reader().Get([]byte("key")); !errors.Is(err, ErrStopped) {
		t.Errorf("Get returned %v, expected ErrStopped", err)
	}
}

func TestOnlyCenterCertificatesAreServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for _, role := range []pki.Role{pki.RoleFog, pki.RoleOperator} {
		files := pkitest.IssueFiles(t, c.ca, pki.Identity{Role: role})
		connection, err := transport.Dial(host.System(), files, c.peers[0], pki.Identity{Role: pki.RoleCenter})
		requireNoError(t, err)
		messages, err := rpcgrpc.NewRaftClient(connection).Deliver(t.Context())
		requireNoError(t, err)
		snapshots, err := rpcgrpc.NewRaftClient(connection).InstallSnapshot(t.Context())
		requireNoError(t, err)
		lane, err := rpcgrpc.NewRaftClient(connection).CarrySnapshot(t.Context())
		requireNoError(t, err)
		for _, stream := range []grpc.ClientStream{messages, snapshots, lane} {
			if err := stream.RecvMsg(&rpc.RaftReceipt{}); status.Code(err) != codes.PermissionDenied {
				t.Errorf("role %v: the stream ended with %v, expected PermissionDenied", role, err)
			}
		}
		requireNoError(t, connection.Close())
	}
}
