// Package core is the deterministic part of the center's consensus: Raft, the
// restart gate, elections, reads and membership. Messages, ticks and storage
// completions go in, and an Output comes out. It does no I/O, starts no
// goroutine, and draws all randomness from Config.Seed.
package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// TickInterval is the intended time between calls to Core.Tick.
const TickInterval = 50 * time.Millisecond

// MaxMessageBytes bounds the entries of one message, unless it has only one.
const MaxMessageBytes = 1 << 20

// MaxBatchLength bounds the entries of a Batch. That many totals' entries take about 20 ms to apply.
const MaxBatchLength = 256

const (
	maxInflightMessages = 512
	maxInflightBytes    = 32 << 20
	maxApplyingBytes    = 8 << 20
	maxUncommittedBytes = 128 << 20
)

// Config configures a Core.
type Config struct {
	Node uint32
	// Peers are the nodes that the gate polls in addition to the stored members,
	// which an empty disk lacks.
	Peers []uint32
	// Seed must differ at each start, because nonces are derived from it.
	Seed uint64
	// RetainedLogBytes is the size of the applied log that is kept for slow
	// followers. Zero selects 32 MiB.
	RetainedLogBytes int
	// Logger may be nil.
	Logger *slog.Logger
}

// Core is one node's consensus state. It is not safe for concurrent use. After
// any sequence of calls, the shell must execute TakeOutput's result.
type Core struct {
	node    uint32
	session uint64
	random  *rand.Rand
	logger  *slog.Logger
	raft    *raft.RawNode
	log     *stableLog
	output  Output

	// membership includes every change that has been output in a Batch.
	membership *rpc.RaftMembership
	// hardState is the latest one, which may not be durable yet.
	hardState      *raftpb.HardState
	pendingWrites  []pendingWrite
	pendingBatches []pendingBatch
	// writeTicks have passed while waiting for pendingWrites[0].
	writeTicks int
	// recentWriteTicks is the maximum of writeTicks at the completed writes, reduced by a quarter at each later one.
	recentWriteTicks int
	// offeredSnapshot is set while a MsgSnap is processed.
	offeredSnapshot *Snapshot
	lastProposal    uint64
	foreignClusters map[uint32]uint64
	stateBytes      uint64
	// After promotionDelay ticks, a learner that has promotionIndex is promoted.
	promotionDelay int
	promotionIndex uint64

	gate     gate
	election election
	reads    reads
	probes   probes
}

// New starts a node from the content of its disk.
func New(config Config, state State) (*Core, error) {
	log, err := newStableLog(state, config.RetainedLogBytes)
	if err != nil {
		return nil, err
	}
	c := &Core{
		node:            config.Node,
		random:          rand.New(rand.NewPCG(config.Seed, uint64(config.Node))),
		logger:          config.Logger,
		log:             log,
		membership:      state.Applied.GetMembership(),
		hardState:       log.hardState,
		foreignClusters: map[uint32]uint64{},
		probes:          probes{answeredIDs: map[uint32]uint64{}},
	}
	if c.logger == nil {
		c.logger = slog.New(slog.DiscardHandler)
	}
	c.session = c.random.Uint64()
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        toRaftID(config.Node),
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   log,
		Applied:                   state.Applied.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             MaxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{c.logger},
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	c.resetElectionTimer()
	c.startGate(config.Peers)
	return c, nil
}

// SetStateSize reports the approximate size of a snapshot.
func (c *Core) SetStateSize(stateBytes uint64) { c.stateBytes = stateBytes }

// Tick advances the node's timers by TickInterval.
func (c *Core) Tick() {
	if len(c.pendingWrites) > 0 {
		c.writeTicks++
	}
	c.tickGate()
	c.tickElection()
	c.observeLeader()
	c.tickReads()
	c.tickMembership()
}

// Step processes a message from an authenticated peer.
func (c *Core) Step(m Message) {
	if m.From == c.node {
		return
	}
	if c.gate.clusters[m.From] = m.Cluster; c.isForeignCluster(m.Cluster) {
		c.logForeignCluster(m.From, m.Cluster)
		return
	}
	switch {
	case m.Poll != nil:
		c.handlePoll(m.From, m.Poll)
	case m.Reply != nil:
		c.handleReply(m.From, m.Reply)
	case m.Raft.GetFrom() != toRaftID(m.From) || !c.gate.acceptsMessage(m.Raft):
	case m.NeedsSnapshot():
		c.stepSnapshot(m)
	default:
		c.stepRaft(m.Raft)
	}
	c.observeLeader()
}

// stepRaft passes a peer's message to the library, if its type is in use.
func (c *Core) stepRaft(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgReadIndexResp:
	case raftpb.MsgAppResp:
		// A follower answers a message of an earlier term with its own term and index 0. If the sender leads that
		// term too, the library takes this for an accepted probe of an empty log, and sends a snapshot. No real
		// probe has index 0, because every log starts after a checkpoint.
		if !m.GetReject() && m.GetIndex() == 0 && m.GetTerm() == c.getTerm() {
			return
		}
	case raftpb.MsgHeartbeat:
		if m.GetTerm() >= c.getTerm() && m.GetCommit() > c.log.getLastPosition().Index {
			// The leader's Progress.Match is beyond this log, on which the library
			// panics. Only a new term resets it. The gate's fence normally has.
			c.raiseTerm(m.GetTerm() + 1)
		}
	case raftpb.MsgPreVote:
		c.raiseTerm(max(m.GetTerm(), 1) - 1) // Invariant 1 in gate.go.
	case raftpb.MsgPreVoteResp:
		// The library also counts a delayed grant for the current term, which
		// does not show that its sender has reached that term.
		if !m.GetReject() && m.GetTerm() != c.getTerm()+1 {
			return
		}
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		if !c.isLeader() || len(m.GetEntries()) == 0 {
			return
		}
	default:
		return
	}
	c.stepLibrary(m)
	c.observeLeader()
	if m.GetFrom() == c.election.leader && m.GetTerm() == c.election.term {
		c.election.elapsed = 0
	}
}

// stepLibrary steps a message whose rejection is equivalent to its loss.
func (c *Core) stepLibrary(m *raftpb.Message) {
	if err := c.raft.Step(m); err != nil {
		c.logger.Debug("dropped a Raft message", "type", m.GetType(), "error", err)
	}
}

// isForeignCluster reports whether cluster is another history, such as that of a node
// whose disk predates a restore.
func (c *Core) isForeignCluster(cluster uint64) bool {
	joined := c.getJoinedMembership().GetCluster()
	return cluster != joined && cluster != 0 && joined != 0
}

func (c *Core) logForeignCluster(peer uint32, cluster uint64) {
	if c.foreignClusters[peer] != cluster {
		c.foreignClusters[peer] = cluster
		c.logger.Error("ignoring a center node of another cluster; after a restore, all other nodes must start with "+
			"empty data directories",
			"peer", peer, "peer_cluster", cluster, "cluster", c.GetMembership().GetCluster())
	}
}

func (c *Core) send(m Message) {
	m.From, m.Cluster = c.node, c.getJoinedMembership().GetCluster()
	c.output.Messages = append(c.output.Messages, m)
}

// TakeOutput returns the work that has accumulated since the last call.
func (c *Core) TakeOutput() Output {
	c.processReady()
	for c.startRead() {
		c.processReady()
	}
	output := c.output
	c.output = Output{}
	return output
}

// GetStatus returns the node's current status.
func (c *Core) GetStatus() Status {
	status := Status{
		HasLeader: c.hasLeader(),
		IsLeader:  c.isLeader(),
		Term:      c.hardState.GetTerm(),
		Committed: c.hardState.GetCommit(),
		Applied:   c.log.applied.GetIndex(),
		Gated:     c.gate.phase != phaseOpen,
		CaughtUp:  c.reads.caughtUp && !c.isDiskStalled(),
	}
	if status.HasLeader {
		status.Leader = toNode(c.election.leader)
	}
	return status
}
