package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func toRaftSnapshot(checkpoint *rpc.RaftCheckpoint) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(checkpoint.GetIndex()), Term: new(checkpoint.GetTerm()),
		ConfState: toConfState(checkpoint.GetMembership()),
	}}
}

// stepSnapshot offers the library the checkpoint that was transferred, which may
// be later than the one that the sender's library requested.
func (c *Core) stepSnapshot(m Message) {
	if m.Snapshot == nil || m.Snapshot.Checkpoint.GetTerm() > m.Raft.GetTerm() {
		return // The sender was deposed before it read its state machine.
	}
	c.offeredSnapshot = m.Snapshot
	c.stepRaft(&raftpb.Message{
		Type: m.Raft.Type, From: m.Raft.From, To: m.Raft.To, Term: m.Raft.Term,
		Snapshot: toRaftSnapshot(m.Snapshot.Checkpoint),
	})
	c.processReady()
	c.offeredSnapshot = nil
}

func (c *Core) isInstallingSnapshot() bool {
	return slices.ContainsFunc(c.pendingWrites, func(pending pendingWrite) bool {
		return pending.write.Snapshot != nil
	})
}

// ReportSnapshot reports the end of a transfer to peer. Until then the leader
// sends it no entries.
func (c *Core) ReportSnapshot(peer uint32, delivered bool) {
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(toRaftID(peer), status)
}
