// Package consensus replicates the center's state machine with Raft. It is the
// I/O shell of package core: Pebble storage, the gRPC transport and snapshots.
//
// A running node has four main goroutines, so that neither a slow fsync nor a slow
// command delays a heartbeat. The event loop owns the core, the log writer owns
// the log's keys, and the applier owns the state machine. The committer stores
// the writes of one batch while the applier executes the next.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const eventQueueLength = 256

// Node is one member of the center's cluster. It is safe for concurrent use.
type Node struct {
	config   Config
	logger   *slog.Logger
	database *database
	machine  StateMachine
	peers    *peerSet
	loop     *eventLoop
	writer   logWriter

	// events are run by the event loop.
	events        chan func()
	proposals     chan *request
	proposalBytes *semaphore.Weighted
	writes        *queue[core.Write]
	// applies are run by the applier, and commits by the committer.
	applies, commits *queue[func() error]
	stopped          <-chan struct{}

	// nextBarrier is shared by callers until the event loop starts it.
	nextBarrier atomic.Pointer[request]
	published   atomic.Pointer[publishedStatus]
	// cancelSnapshot ends the latest incoming transfer.
	cancelSnapshot atomic.Pointer[context.CancelFunc]
	lanes          laneRegistry
	// leaderlessTime is in nanoseconds.
	leaderlessTime atomic.Int64
}

type publishedStatus struct {
	status     core.Status
	membership *rpc.RaftMembership
}

// Open loads a node's state, and calls machine.Reload. With an empty directory
// the node waits to copy the state of its peers; it never starts a cluster.
// The caller must call Run or Close.
func Open(config Config, machine StateMachine) (*Node, error) {
	d, err := openDatabase(config)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, logger: config.getLogger(), database: d, machine: machine,
		events:        make(chan func(), eventQueueLength),
		proposals:     make(chan *request, maxQueuedProposals),
		proposalBytes: semaphore.NewWeighted(maxPendingProposalBytes),
		writes:        newQueue[core.Write](),
		applies:       newQueue[func() error](),
		commits:       newQueue[func() error](),
		stopped:       d.health.Done(),
	}
	n.peers = newPeerSet(n)
	if err := n.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load %s: %w", config.Directory, err), d.close())
	}
	return n, nil
}

func (n *Node) load() error {
	state, err := n.database.loadState()
	if err != nil {
		return err
	}
	if state.Applied.Index > 0 && state.Applied.Membership == nil {
		return errIncompleteRestore
	}
	n.writer = logWriter{n.database, state.Compacted.Index, state.Compacted.Index + uint64(len(state.Entries))}
	if err := n.machine.Reload(n.Reader()); err != nil {
		return err
	}
	if upgrader, isUpgrader := n.machine.(Upgrader); isUpgrader {
		if err := n.upgradeLog(upgrader, &state); err != nil {
			return err
		}
	}
	c, err := core.New(core.Config{
		Node: n.config.Node, Peers: slices.Sorted(maps.Keys(n.config.Peers)), Seed: rand.Uint64(),
		RetainedLogBytes: n.config.RetainedLogBytes, Logger: n.logger,
	}, state)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	n.loop = &eventLoop{node: n, core: c, proposed: map[uint64]*request{}}
	n.loop.publishStatus()
	return nil
}

// Run serves until ctx ends, and returns nil, or until the disk or the state
// machine fails. It closes the node in either case.
func (n *Node) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { n.database.fail(ErrStopped) })()
	running := n.database.health
	var group sync.WaitGroup
	for _, run := range []func(context.Context) error{
		n.loop.run, n.runLogWriter, n.runApplier, n.runCommitter, n.reportStateSize,
	} {
		group.Go(func() { n.database.fail(run(running)) })
	}
	group.Wait()
	n.peers.goroutines.Wait()
	closeErr := n.Close()
	if cause := context.Cause(running); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return closeErr
}

// Close releases the data directory. It is idempotent.
func (n *Node) Close() error { return n.database.close() }

// Reader returns the local state machine, which is current only after ReadBarrier.
func (n *Node) Reader() Reader { return n.database.newReader() }

// FlushMemTable starts the flush and the compactions that later writes would
// otherwise trigger. Durability does not depend on it. An error stops the node.
func (n *Node) FlushMemTable() error { return n.database.flushMemTable() }

// enqueueEvent has the event loop run event, and returns false if the node has stopped.
func (n *Node) enqueueEvent(event func()) bool {
	select {
	case n.events <- event:
		return true
	case <-n.stopped:
		return false
	}
}
