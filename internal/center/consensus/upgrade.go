package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// Upgrader is a StateMachine whose commands have had other formats in earlier releases.
type Upgrader interface {
	// IsOutdated reports whether command has such a format.
	IsOutdated(command []byte) bool
}

// upgradeLog deletes the applied log if that has an outdated command. A peer that lacks those
// entries then gets a snapshot, so each node applies only the end of its own log.
func (n *Node) upgradeLog(upgrader Upgrader, state *core.State) error {
	applied := core.Position{Term: state.Applied.Term, Index: state.Applied.Index}
	appliedCount := applied.Index - state.Compacted.Index
	isOutdated := func(entry *raftpb.Entry) bool { return upgrader.IsOutdated(core.GetCommand(entry)) }
	// Core.New reports an applied index outside the log.
	if appliedCount > uint64(len(state.Entries)) || !slices.ContainsFunc(state.Entries[:appliedCount], isOutdated) {
		return nil
	}
	state.Compacted, state.Entries = applied, state.Entries[appliedCount:]
	return n.writer.commitWrites([]core.Write{{HardState: state.HardState, Compact: applied}})
}
