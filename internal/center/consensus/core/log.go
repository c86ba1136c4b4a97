package core

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	defaultRetainedLogBytes = 32 << 20
	// followerRetentionFactor multiplies the retained size while a follower needs the entries.
	followerRetentionFactor = 8
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 128
)

// stableLog is the in-memory copy of the durable log, so the library never
// waits for a disk. It implements raft.Storage.
type stableLog struct {
	*raft.MemoryStorage
	hardState *raftpb.HardState
	applied   *rpc.RaftCheckpoint
	// appliedBytes is the size of the entries up to applied.
	appliedBytes, retainedBytes int
	// newBytes have been applied since the last compaction.
	newBytes int
}

func newStableLog(state State, retainedBytes int) (*stableLog, error) {
	first, applied := state.Compacted.Index, state.Applied.GetIndex()
	for i, entry := range state.Entries {
		if expected := first + 1 + uint64(i); entry.GetIndex() != expected {
			return nil, fmt.Errorf("the log has entry %d where %d is expected", entry.GetIndex(), expected)
		}
	}
	last := first + uint64(len(state.Entries))
	commit := max(state.HardState.GetCommit(), applied)
	if applied < first || commit > last {
		return nil, fmt.Errorf("applied index %d or commit index %d is outside the log [%d, %d]",
			applied, commit, first, last)
	}
	l := &stableLog{
		MemoryStorage: raft.NewMemoryStorage(),
		hardState: &raftpb.HardState{
			Term: new(max(state.HardState.GetTerm(), state.Applied.GetTerm())), Vote: new(state.HardState.GetVote()),
			Commit: &commit,
		},
		retainedBytes: cmp.Or(retainedBytes, defaultRetainedLogBytes),
	}
	if first > 0 {
		if err := l.ApplySnapshot(toRaftSnapshot(&rpc.RaftCheckpoint{Index: first, Term: state.Compacted.Term})); err !=
			nil {
			return nil, err
		}
	}
	l.recordApplied(state.Applied, state.Entries[:applied-first])
	return l, l.Append(state.Entries)
}

func (l *stableLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, toConfState(l.applied.GetMembership()), nil
}

func (l *stableLog) Snapshot() (*raftpb.Snapshot, error) { return toRaftSnapshot(l.applied), nil }

func (l *stableLog) getLastPosition() Position {
	// A MemoryStorage always has the index and term of its last entry.
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return Position{term, index}
}

// findPendingChange returns the index of the last unapplied membership change, or zero.
func (l *stableLog) findPendingChange() uint64 {
	// The only possible error is that of a log without entries.
	entries, _ := l.Entries(l.applied.GetIndex()+1, l.getLastPosition().Index+1, math.MaxUint64)
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() == raftpb.EntryConfChange {
			return entry.GetIndex()
		}
	}
	return 0
}

func (l *stableLog) recordWrite(write Write) error {
	l.hardState = write.HardState
	if write.Snapshot != nil {
		l.applied, l.appliedBytes = write.Snapshot.Checkpoint, 0
		if err := l.ApplySnapshot(toRaftSnapshot(l.applied)); err != nil {
			return fmt.Errorf("record snapshot %d: %w", l.applied.Index, err)
		}
	}
	return l.Append(write.Entries)
}

func (l *stableLog) recordApplied(checkpoint *rpc.RaftCheckpoint, entries []*raftpb.Entry) {
	l.applied = checkpoint
	for _, entry := range entries {
		l.appliedBytes += measureEntry(entry)
		l.newBytes += measureEntry(entry)
	}
}

func measureEntry(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// isCheaperThan reports whether the longest retained log is smaller than a snapshot of stateBytes.
func (l *stableLog) isCheaperThan(stateBytes uint64) bool {
	return uint64(l.retainedBytes*followerRetentionFactor) < stateBytes
}

// compact discards applied entries beyond retainedBytes, in steps of a quarter of
// that, and returns the last one discarded, or zero.
func (l *stableLog) compact(findFollowerIndex func() uint64) Position {
	var last Position
	if l.appliedBytes <= l.retainedBytes || l.newBytes <= l.retainedBytes/4 {
		return last
	}
	l.newBytes = 0
	// Applied entries are within the log, so none of these calls can fail.
	first, _ := l.FirstIndex()
	entries, _ := l.Entries(first, l.applied.Index+1, math.MaxUint64)
	followerIndex := findFollowerIndex()
	for _, entry := range entries {
		limit := l.retainedBytes
		if entry.GetIndex() > followerIndex {
			limit *= followerRetentionFactor
		}
		if l.appliedBytes <= limit {
			break
		}
		l.appliedBytes -= measureEntry(entry)
		last = Position{entry.GetTerm(), entry.GetIndex()}
	}
	if last.Index > 0 {
		_ = l.Compact(last.Index)
	}
	return last
}
