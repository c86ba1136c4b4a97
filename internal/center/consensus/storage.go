package consensus

// The layout of the database. The log and the state machine share one
// write-ahead log, of which a crash keeps a prefix. So a state machine update
// needs no fsync: the deletion of its log entries always follows it.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	storageFormat = "fogsum center 1"
	entryPrefix   = 0x01
	// maxReusedBatchBytes covers the writes of a burst, whose buffers would otherwise be garbage.
	maxReusedBatchBytes = 8 << 20
)

var (
	formatKey = []byte{0x00}
	// compactedKey holds a raftpb.Entry without data.
	compactedKey = []byte{0x0d}
	hardStateKey = []byte{0x0e}
	// appliedKey immediately precedes the state machine, so that one iterator
	// reads both at the same point in time.
	appliedKey = []byte{0x0f}
)

func makeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

func (d *database) checkFormat() error {
	format, found, err := d.newReader().Get(formatKey)
	switch {
	case err != nil:
		return err
	case !found:
		return d.mutate(func() error { return d.pebble.Set(formatKey, []byte(storageFormat), pebble.Sync) })
	case string(format) != storageFormat:
		return fmt.Errorf("the storage format is %q, expected %q", format, storageFormat)
	}
	return nil
}

// readRecord leaves record empty if key is absent.
func (d *database) readRecord(key []byte, record proto.Message) error {
	value, _, err := d.newReader().Get(key)
	if err != nil {
		return err
	}
	return decodeRecord(key, value, record)
}

func decodeRecord(key, value []byte, record proto.Message) error {
	if err := proto.Unmarshal(value, record); err != nil {
		return fmt.Errorf("%w: key %x: %w", ErrCorrupt, key, err)
	}
	return nil
}

// setRecord encodes record directly into batch.
func setRecord(batch *pebble.Batch, key []byte, record proto.Message) error {
	operation := batch.SetDeferred(len(key), proto.Size(record))
	copy(operation.Key, key)
	if _, err := (proto.MarshalOptions{}).MarshalAppend(operation.Value[:0], record); err != nil {
		return err
	}
	return operation.Finish()
}

func (d *database) loadState() (core.State, error) {
	state := core.State{HardState: &raftpb.HardState{}, Applied: &rpc.RaftCheckpoint{}}
	var compacted raftpb.Entry
	err := errors.Join(d.readRecord(hardStateKey, state.HardState), d.readRecord(appliedKey, state.Applied),
		d.readRecord(compactedKey, &compacted))
	if err != nil {
		return state, err
	}
	state.Compacted = core.Position{Term: compacted.GetTerm(), Index: compacted.GetIndex()}
	scanErr := d.newReader().scanRange(makeEntryKey(state.Compacted.Index+1), []byte{entryPrefix + 1},
		func(key, value []byte) bool {
			entry := &raftpb.Entry{}
			state.Entries = append(state.Entries, entry)
			err = decodeRecord(key, value, entry)
			return err == nil
		})
	return state, errors.Join(err, scanErr)
}

// logWriter executes the core's writes, other than their snapshots.
type logWriter struct {
	database *database
	// The stored entries are (compactedIndex, lastIndex].
	compactedIndex, lastIndex uint64
}

// commitWrites makes writes durable with one fsync.
func (w *logWriter) commitWrites(writes []core.Write) error {
	return w.database.mutate(func() error {
		batch := w.database.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(maxReusedBatchBytes))
		for _, write := range writes {
			if err := w.addWrite(batch, write); err != nil {
				return err
			}
		}
		return errors.Join(batch.Commit(pebble.Sync), batch.Close())
	})
}

func (w *logWriter) addWrite(batch *pebble.Batch, write core.Write) error {
	err := setRecord(batch, hardStateKey, write.HardState)
	previousLastIndex := w.lastIndex
	for _, entry := range write.Entries {
		w.lastIndex = entry.GetIndex()
		err = errors.Join(err, setRecord(batch, makeEntryKey(w.lastIndex), entry))
	}
	if w.lastIndex < previousLastIndex {
		err = errors.Join(err, batch.DeleteRange(makeEntryKey(w.lastIndex+1), makeEntryKey(previousLastIndex+1), nil))
	}
	if last := write.Compact; last.Index > 0 {
		err = errors.Join(err,
			batch.DeleteRange(makeEntryKey(w.compactedIndex+1), makeEntryKey(last.Index+1), nil),
			setRecord(batch, compactedKey, &raftpb.Entry{Term: &last.Term, Index: &last.Index}))
		w.compactedIndex = last.Index
	}
	return err
}

// updateState commits the writes of update atomically with checkpoint.
func (d *database) updateState(
	checkpoint *rpc.RaftCheckpoint, options *pebble.WriteOptions, update func(Transaction) error,
) error {
	commit, err := d.prepareUpdate(checkpoint, func() error { return nil }, update)
	if err != nil {
		return err
	}
	return commit(options)
}

// prepareUpdate is updateState without the commit, which it returns. awaitEarlier precedes the first read of update.
func (d *database) prepareUpdate(
	checkpoint *rpc.RaftCheckpoint, awaitEarlier func() error, update func(Transaction) error,
) (commit func(*pebble.WriteOptions) error, err error) {
	tx := &lazyTransaction{awaitEarlier: awaitEarlier}
	err = d.runOperation(func() error {
		tx.database, tx.batch = d, d.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(maxReusedBatchBytes))
		if err := update(tx); err != nil {
			return err
		}
		return setRecord(tx.batch, appliedKey, checkpoint)
	})
	return func(options *pebble.WriteOptions) error {
		return d.mutate(func() error { return errors.Join(tx.batch.Commit(options), tx.batch.Close()) })
	}, err
}
