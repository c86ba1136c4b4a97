package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// restoreIndexGap is added to a backup's log index, so that the new cluster
// repeats no index that the old one used after the backup.
const restoreIndexGap = 1 << 36

var errIncompleteRestore = errors.New("a restore into this data directory was interrupted; repeat it")

// ErrIncompleteBackup means that BackupOffline has written a valid backup, which lacks the end of the log.
var ErrIncompleteBackup = errors.New("the backup is valid, but lacks the last log entries")

// Backup writes a consistent copy of the state machine that includes every
// command committed before the call. The node keeps serving meanwhile.
func (n *Node) Backup(ctx context.Context, destination io.Writer) error {
	if err := n.ReadBarrier(ctx); err != nil {
		return err
	}
	// An open iterator prevents Close, so a blocked destination must not hold it
	// once the node has stopped.
	reader, writer := io.Pipe()
	defer context.AfterFunc(n.database.health, func() { writer.CloseWithError(ErrStopped) })()
	go func() { writer.CloseWithError(n.database.newReader().writeStream(writer)) }()
	_, err := io.CopyBuffer(destination, reader, make([]byte, 2*targetFrameBytes))
	reader.CloseWithError(err)
	return err
}

// BackupOffline writes the state machine of a stopped node as of the end of its log, whose position
// it returns. It is the last resort of a cluster that has lost its quorum, and writes nothing to the directory.
//
// Neither applying nor the commit index is synced, so any entry may have been confirmed. The node would
// commit them all if it were elected.
func BackupOffline(config Config, machine StateMachine, destination io.Writer) (last core.Position, err error) {
	d, err := openPebble(config, true)
	if err != nil {
		return last, err
	}
	defer func() { err = errors.Join(err, d.close()) }()
	state, err := d.loadState()
	if err != nil {
		return last, err
	}
	if state.Applied.Membership == nil {
		return last, fmt.Errorf("%s holds no center state", config.Directory)
	}
	batch := d.pebble.NewIndexedBatch() // It is never committed.
	defer func() { err = errors.Join(err, batch.Close()) }()
	tx := transaction{reader{d, batch}, batch}
	replayErr := replayLog(machine, tx, state)
	if err := setRecord(batch, appliedKey, state.Applied); err != nil {
		return last, err
	}
	last = core.Position{Term: state.Applied.Term, Index: state.Applied.Index}
	if err := tx.writeStream(destination); err != nil || replayErr == nil {
		return last, err
	}
	return last, fmt.Errorf("%w: %w", ErrIncompleteBackup, replayErr)
}

// replayLog loads machine, applies the unapplied entries of state to tx, and advances state.Applied, until one fails.
func replayLog(machine StateMachine, tx Transaction, state core.State) error {
	entries := slices.DeleteFunc(state.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= state.Applied.Index
	})
	if err := machine.Reload(tx); err != nil {
		return err
	}
	defer func() { machine.PrepareCommit(state.Applied.Index)() }()
	for _, entry := range entries {
		command := core.Command{Index: entry.GetIndex(), Data: core.GetCommand(entry)}
		if _, err := ApplyCommands(machine, tx, []core.Command{command}); err != nil {
			return err
		}
		state.Applied.Index, state.Applied.Term = entry.GetIndex(), entry.GetTerm()
	}
	return nil
}

// BackupSummary describes a valid backup.
type BackupSummary struct {
	// Index is the log index of the last command included.
	Index uint64
	// Cluster identifies the Raft cluster of that log.
	Cluster     uint64
	RecordCount int64
}

// VerifyBackup reads a backup to its end and checks its checksums.
func VerifyBackup(source io.Reader) (BackupSummary, error) {
	return ScanBackup(source, func(_, _ []byte) error { return nil })
}

// ScanBackup is VerifyBackup, and also passes each record to visit.
func ScanBackup(source io.Reader, visit func(key, value []byte) error) (BackupSummary, error) {
	var summary BackupSummary
	checkpoint, err := readStream(source, func(key, value []byte) error {
		summary.RecordCount++
		return visit(key, value)
	})
	summary.Index, summary.Cluster = checkpoint.GetIndex(), checkpoint.GetMembership().GetCluster()
	return summary, err
}

// ReadBackupAddresses returns the RPC addresses of the cluster of a backup. It reads only the start of source.
func ReadBackupAddresses(source io.Reader) (addresses []string, err error) {
	checkpoint, err := (&frameReader{source: source}).readCheckpoint()
	for _, member := range checkpoint.GetMembership().GetMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses, err
}

// Restore creates a new cluster of config.Peers from a backup. Run it on exactly
// one node, and start all others with empty data directories: the new cluster
// ignores nodes of the old one, and of any other restore.
//
// mark, unless nil, updates the restored state as if it were the command at
// index. It need not be deterministic, and may write more than fits in memory.
// After any error, the node cannot be
// opened with part of the backup, and Restore can be repeated.
func Restore(config Config, source io.Reader, mark func(tx Transaction, index uint64) error) error {
	return RestoreAbove(config, source, 0, mark)
}

// RestoreAbove is Restore for a cluster whose log must also start well above usedIndex.
func RestoreAbove(
	config Config, source io.Reader, usedIndex uint64, mark func(tx Transaction, index uint64) error,
) error {
	return initializeDatabase(config, func(d *database) error {
		tables, original, err := d.stageStream(source)
		if err != nil {
			return err
		}
		firstIndex := max(original.Index, usedIndex) + restoreIndexGap
		checkpoint := core.NewInitialCheckpoint(rand.Uint64()|1, firstIndex, config.Peers)
		// The restore is incomplete until the membership is committed, after the writes of mark.
		if err := tables.install(&rpc.RaftCheckpoint{
			Index: checkpoint.Index, Term: checkpoint.Term,
		}, &raftpb.HardState{}); err != nil {
			return err
		}
		if mark != nil {
			tx := newBulkTransaction(d)
			if err := mark(tx, checkpoint.Index); err != nil {
				return errors.Join(err, tx.batch.Close())
			} else if err := tx.commitBatch(); err != nil {
				return err
			}
		}
		return d.updateState(checkpoint, pebble.Sync, func(Transaction) error { return nil })
	})
}
