package segmentkeeper_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// singleNode is a center of one node, with Pebble and Raft. It has no peer from which to fetch what it loses.
type singleNode struct {
	raft   *consensus.Node
	keeper *segmentkeeper.Keeper
	stop   func()
}

func newNodeConfig(fileSystem vfs.FS) consensus.Config {
	h := host.System()
	h.FS = fileSystem
	return consensus.Config{Directory: "data", Peers: map[uint32]string{0: "127.0.0.1:1"}, Host: h}
}

func startSingleNode(f *centertest.Center, fileSystem vfs.FS) *singleNode {
	machine := ledger.New(f.Signer())
	n := &singleNode{raft: schemetest.Must(consensus.Open(newNodeConfig(fileSystem), machine))}
	n.keeper = &segmentkeeper.Keeper{
		Timing: f.Deployment.Timing, Ledger: machine, Database: n.raft.Reader(),
		Store: segment.NewStore(fileSystem, "data"), Pace: segment.Unpaced,
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.raft.Run(ctx) }()
	n.stop = func() {
		cancel()
		schemetest.Must(0, <-done)
	}
	for deadline := time.Now().Add(time.Minute); n.raft.ReadBarrier(ctx) != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			panic("the node has no leader")
		}
	}
	return n
}

func (n *singleNode) commitEntry(entry []byte) {
	schemetest.Must(n.raft.Propose(context.Background(), entry))
}

// convertHistory finalizes the upgrade, and seals all that is due.
func (n *singleNode) convertHistory(now time.Time) {
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Finalize{Finalize: &ledgerpb.Finalize{}}}
	for command != nil {
		n.commitEntry(n.keeper.Ledger.EncodeCommand(command, now))
		schemetest.Must(n.keeper.DeleteUnlisted())
		schemetest.Must(0, n.keeper.Store.DeletePartial())
		command = schemetest.Must(n.keeper.Advance(segmentkeeper.Role{IsLeader: true, Voters: []uint32{0}}, now))
	}
}

// The ledger has the entries of cluster version 4. The power fails before each write of its conversion.
func TestConversionSurvivesAPowerLossAtAnyWrite(t *testing.T) {
	f := newFixture(1)
	f.Center = centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10), centertest.NewSpec(1, 10),
		centertest.NewSpec(2, 10))
	f.addIntervals(first, 300)
	var images []*vfs.MemFS
	var mutex sync.Mutex
	var isConverting atomic.Bool
	disk := vfs.NewCrashableMem()
	observed := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isConverting.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: 50 * (len(images) % 3), RNG: rand.New(rand.NewPCG(uint64(len(images)), 0)),
			}))
		}
		return nil
	}))
	schemetest.Must(0, consensus.Bootstrap(newNodeConfig(observed)))
	original := startSingleNode(f.Center, observed)
	for _, entry := range f.Log {
		original.commitEntry(entry)
	}
	isConverting.Store(true)
	original.convertHistory(f.Now)
	original.stop()
	if len(images) < 30 {
		t.Fatalf("the conversion has %d writes, expected more", len(images))
	}
	var restarts sync.WaitGroup
	slots := make(chan struct{}, 8) // A restart mostly waits for its election.
	for index, image := range images {
		slots <- struct{}{}
		restarts.Go(func() {
			defer func() { <-slots }()
			n, random := startSingleNode(f.Center, image), rand.New(rand.NewPCG(uint64(index), 0))
			defer n.stop()
			reader := ledger.AttachSegments(n.raft.Reader(), n.keeper.Store)
			checkReads(t, reader, f.feed, random)
			n.convertHistory(f.Now)
			checkReads(t, reader, f.feed, random)
			if state := n.keeper.Ledger.GetState().GetSegmentState(); state.SealedOutcomeCount != (288-first)*3 {
				t.Errorf("image %d ends with the state %v, expected two sealed days", index, state)
			}
		})
	}
	restarts.Wait()
}
