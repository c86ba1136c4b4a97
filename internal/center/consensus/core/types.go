package core

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

var (
	// ErrNoLeader means that the request was not started, and may be retried.
	ErrNoLeader = errors.New("the center node has no leader")
	// ErrOverloaded means that the proposal was not started, and may be retried.
	ErrOverloaded = errors.New("the center node's proposal queue is full")
	// ErrOutcomeUnknown means that the proposal may or may not be committed.
	ErrOutcomeUnknown = errors.New("the center's leader changed or did not respond; the proposal may still commit")
)

// Message travels between two nodes, and may be lost, delayed or reordered. A
// duplicate of a forwarded proposal is applied twice. Exactly one of Raft, Poll
// and Reply is set. Messages are immutable.
type Message struct {
	From, To uint32
	Cluster  uint64
	Raft     *raftpb.Message
	Poll     *rpc.GatePoll
	Reply    *rpc.GateReply
	// Snapshot must be attached by the shell to a message for which NeedsSnapshot is true.
	Snapshot *Snapshot
}

// NeedsSnapshot reports whether the sender's shell must transfer its current
// state machine with m, and then call Core.ReportSnapshot.
func (m Message) NeedsSnapshot() bool { return m.Raft.GetType() == raftpb.MsgSnap }

// Snapshot is a copy of a state machine.
type Snapshot struct {
	Checkpoint *rpc.RaftCheckpoint
	// Data belongs to the shell. The core returns it in a Write.
	Data any
}

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBehind reports whether a log that ends at p is less up to date than one
// that ends at other, as defined in section 5.4.1 of the Raft paper.
func (p Position) IsBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// State is the content of a disk. The zero value is an empty disk.
type State struct {
	HardState *raftpb.HardState
	// Compacted precedes Entries[0].
	Compacted Position
	Entries   []*raftpb.Entry
	Applied   *rpc.RaftCheckpoint
}

// Write is an atomic update of the disk. The shell executes writes in order,
// and calls Core.CompleteWrite for each one after its fsync.
type Write struct {
	// Snapshot, if set, replaces the log and the state machine. It must be
	// installed after every earlier Batch has been applied.
	Snapshot  *Snapshot
	HardState *raftpb.HardState
	// Entries replace the log from Entries[0] onwards.
	Entries []*raftpb.Entry
	// Compact, unless zero, is the last entry of a prefix to delete.
	Compact Position
}

// Batch is a sequence of committed entries. The shell applies batches in order,
// atomically with Checkpoint, and calls Core.CompleteBatch for each one. No
// fsync is needed, provided that a later Write makes the batch durable.
type Batch struct {
	Commands   []Command
	Checkpoint *rpc.RaftCheckpoint
}

// Command is a committed proposal.
type Command struct {
	Index uint64
	// Proposal is the ID that this Core gave to the proposal, or else zero.
	Proposal uint64
	// Data is nil for a membership change, which bypasses the state machine.
	Data []byte
	// Err is the reason why a membership change had no effect.
	Err error
}

// Output is the work that a Core requests from its shell.
type Output struct {
	Messages []Message
	Writes   []Write
	Batches  []Batch
	// Unresolved proposals with an ID up to ProposalsAborted fail with ErrOutcomeUnknown.
	ProposalsAborted uint64
	// Unresolved reads with an ID up to ReadsReady succeed. After that, those
	// with an ID up to ReadsAborted fail with ErrNoLeader.
	ReadsReady, ReadsAborted uint64
	// Err, if set, is fatal: the shell must stop without executing the rest.
	Err error
}

// Status describes a node.
type Status struct {
	// Leader is valid if HasLeader is true.
	Leader              uint32
	HasLeader, IsLeader bool
	Term                uint64
	Committed, Applied  uint64
	// Gated is true until the log has every entry that the node may have
	// acknowledged before it started.
	Gated bool
	// CaughtUp is true if a read barrier has completed since the node started, was
	// without a leader for long or had a barrier time out, and its disk is not stalled.
	CaughtUp bool
}

func toRaftID(node uint32) uint64 { return uint64(node) + 1 }

func toNode(raftID uint64) uint32 { return uint32(raftID - 1) }
