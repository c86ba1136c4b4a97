package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ReadApplied returns the checkpoint of the state machine. Unlike Status, it includes every
// command whose Propose has returned.
func (n *Node) ReadApplied() (*rpc.RaftCheckpoint, error) {
	applied := &rpc.RaftCheckpoint{}
	return applied, n.database.readRecord(appliedKey, applied)
}

// ReadCommands returns the commands of the entries from firstIndex to lastIndex, which must be applied, and
// stops after maxBytes. An entry without a command yields nil. The result is empty if the log has lost firstIndex.
func (n *Node) ReadCommands(firstIndex, lastIndex uint64, maxBytes int) (commands [][]byte, err error) {
	if firstIndex > lastIndex {
		return nil, nil
	}
	scanErr := n.database.newReader().scanRange(makeEntryKey(firstIndex), makeEntryKey(lastIndex+1),
		func(key, value []byte) bool {
			var entry raftpb.Entry
			if err = decodeRecord(key, value, &entry); err != nil ||
				entry.GetIndex() != firstIndex+uint64(len(commands)) {
				return false
			}
			commands, maxBytes = append(commands, core.GetCommand(&entry)), maxBytes-len(value)
			return maxBytes > 0
		})
	if err == nil {
		err = scanErr
	}
	return commands, err
}
