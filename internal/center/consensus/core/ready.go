package core

// Translation between the library's asynchronous storage protocol and Output.
// Invariant: a vote, acknowledgment or gate reply is released only after every
// Write that was requested before it is durable.

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

type pendingWrite struct {
	write     Write
	callbacks []func()
}

type pendingBatch struct {
	checkpoint *rpc.RaftCheckpoint
	entries    []*raftpb.Entry
	// request is the library's, in the last of the batches into which it was divided, and otherwise nil.
	request *raftpb.Message
}

func (c *Core) processReady() {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		if ready.HardState != nil {
			c.hardState = ready.HardState
		}
		for _, state := range ready.ReadStates {
			c.handleReadState(state)
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				c.requestWrite(m, ready.MustSync)
			case raft.LocalApplyThread:
				c.requestBatches(m)
			default:
				c.trimProbe(m)
				c.send(Message{To: toNode(m.GetTo()), Raft: m})
			}
		}
		c.observeLeader()
	}
}

// trimProbe removes the entries from a large probe. The library repeats a probe
// after every heartbeat response, which saturates a link that needs longer than
// a heartbeat to carry it. The entries follow once the probe has succeeded.
func (c *Core) trimProbe(m *raftpb.Message) {
	const maxProbeBytes = 16 << 10
	size := 0
	for _, entry := range m.GetEntries() {
		size += measureEntry(entry)
	}
	if m.GetType() != raftpb.MsgApp || size <= maxProbeBytes {
		return
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == m.GetTo() && progress.State == tracker.StateProbe {
			m.Entries = nil
		}
	})
}

// requestWrite omits a write that changes only the commit index. The next one
// includes it, so a log never holds two membership changes above its commit index.
func (c *Core) requestWrite(request *raftpb.Message, mustSync bool) {
	write := Write{HardState: c.hardState, Entries: request.GetEntries()}
	if request.GetSnapshot() != nil {
		write.Snapshot = c.offeredSnapshot
		c.membership = write.Snapshot.Checkpoint.Membership
		c.abortRequests() // The snapshot may contain proposals of this node.
	}
	if mustSync || write.Snapshot != nil {
		if write.Snapshot == nil && !c.isInstallingSnapshot() {
			write.Compact = c.log.compact(c.findFollowerIndex)
		}
		c.enqueueWrite(write)
	}
	c.runWhenDurable(func() { c.deliverResponses(request) })
}

func (c *Core) enqueueWrite(write Write) {
	c.output.Writes = append(c.output.Writes, write)
	c.pendingWrites = append(c.pendingWrites, pendingWrite{write: write})
}

func (c *Core) runWhenDurable(callback func()) {
	if len(c.pendingWrites) == 0 {
		callback()
		return
	}
	last := &c.pendingWrites[len(c.pendingWrites)-1]
	last.callbacks = append(last.callbacks, callback)
}

func (c *Core) deliverResponses(request *raftpb.Message) {
	for _, m := range request.GetResponses() {
		switch {
		case m.GetTo() != toRaftID(c.node):
			c.send(Message{To: toNode(m.GetTo()), Raft: m})
		case m.GetType() == raftpb.MsgPreVoteResp:
			c.stepRaft(m)
		default:
			c.stepLibrary(m)
		}
	}
}

// CompleteWrite reports that the oldest incomplete Write is durable.
func (c *Core) CompleteWrite() {
	pending := c.pendingWrites[0]
	c.pendingWrites[0] = pendingWrite{}
	c.recentWriteTicks = max(c.writeTicks, c.recentWriteTicks*3/4)
	c.pendingWrites, c.writeTicks = c.pendingWrites[1:], 0
	if err := c.log.recordWrite(pending.write); err != nil {
		c.output.Err = err
		return
	}
	for _, callback := range pending.callbacks {
		callback()
	}
	c.observeLeader()
	c.openGateIfCaughtUp()
	c.releaseReads()
}

// requestBatches divides a backlog, so that the results of its first entries do not wait for the last.
func (c *Core) requestBatches(request *raftpb.Message) {
	for entries := range slices.Chunk(request.GetEntries(), MaxBatchLength) {
		if c.requestBatch(entries); c.output.Err != nil {
			return
		}
	}
	c.pendingBatches[len(c.pendingBatches)-1].request = request
}

func (c *Core) requestBatch(entries []*raftpb.Entry) {
	commands := make([]Command, 0, len(entries))
	for _, entry := range entries {
		if len(entry.GetData()) == 0 {
			continue // A new leader's first entry.
		}
		command := Command{Index: entry.GetIndex()}
		var err error
		if entry.GetType() == raftpb.EntryNormal {
			command.Proposal, command.Data, err = c.decodeEnvelope(entry.GetData())
		} else {
			command, err = c.applyChangeEntry(entry)
		}
		if err != nil {
			c.output.Err = fmt.Errorf("decode log entry %d: %w", entry.GetIndex(), err)
			return
		}
		commands = append(commands, command)
	}
	last := entries[len(entries)-1]
	checkpoint := &rpc.RaftCheckpoint{Index: last.GetIndex(), Term: last.GetTerm(), Membership: c.membership}
	c.output.Batches = append(c.output.Batches, Batch{commands, checkpoint})
	c.pendingBatches = append(c.pendingBatches, pendingBatch{checkpoint: checkpoint, entries: entries})
}

// CompleteBatch reports that the oldest incomplete Batch is applied and readable.
func (c *Core) CompleteBatch() {
	pending := c.pendingBatches[0]
	c.pendingBatches[0] = pendingBatch{}
	c.pendingBatches = c.pendingBatches[1:]
	c.log.recordApplied(pending.checkpoint, pending.entries)
	c.deliverResponses(pending.request)
	c.releaseReads()
}

// findFollowerIndex returns the highest index that can be compacted without
// forcing a snapshot on a follower that is making progress or, if snapshots are large, on one that is down.
func (c *Core) findFollowerIndex() uint64 {
	index := c.log.applied.GetIndex()
	if c.isLeader() {
		c.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			switch {
			case progress.State == tracker.StateReplicate,
				progress.State == tracker.StateProbe && c.log.isCheaperThan(c.stateBytes):
				index = min(index, progress.Match)
			case progress.State == tracker.StateSnapshot || progress.RecentActive:
				index = min(index, progress.Next-1)
			}
		})
	}
	return index
}
