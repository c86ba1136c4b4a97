package consensus

// A received state machine is staged in table files, and then ingested.
// Invariant: one atomic ingestion replaces the state machine, the log and the
// hard state, so a crash leaves either all of the old or all of the new.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	stagedTableBytes = 32 << 20
	// stagedSyncBytes limits dirty pages, which would delay the log's fsyncs.
	stagedSyncBytes = 1 << 20
	bottomLevel     = 6
)

// stagedTables is a set of table files with disjoint key ranges.
type stagedTables struct {
	database *database
	paths    []string
	// writer is the open table, which has writtenBytes of records.
	writer       *sstable.Writer
	writtenBytes int
}

func (d *database) getStagingDirectory() string { return d.fs.PathJoin(d.directory, "staging") }

// stageStream verifies a snapshot or backup and writes it to table files.
func (d *database) stageStream(source io.Reader) (*stagedTables, *rpc.RaftCheckpoint, error) {
	tables := &stagedTables{database: d}
	checkpoint, err := readStream(source, tables.addRecord)
	if err = errors.Join(err, tables.closeTable()); err != nil {
		tables.discard()
		return nil, nil, err
	}
	return tables, checkpoint, nil
}

func (s *stagedTables) addRecord(key, value []byte) error {
	if s.writer == nil {
		if err := s.openTable(); err != nil {
			return err
		}
	}
	if err := s.writer.Set(key, value); err != nil {
		return err
	}
	if s.writtenBytes += len(key) + len(value); s.writtenBytes >= stagedTableBytes {
		return s.closeTable()
	}
	return nil
}

func (s *stagedTables) openTable() error {
	d := s.database
	if err := d.fs.MkdirAll(d.getStagingDirectory(), 0o700); err != nil {
		return err
	}
	path := d.fs.PathJoin(d.getStagingDirectory(), rand.Text()+".sst")
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: stagedSyncBytes})
	options := d.options.MakeWriterOptions(bottomLevel, d.pebble.TableFormat())
	s.paths = append(s.paths, path)
	s.writer, s.writtenBytes = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), 0
	return nil
}

// closeTable also fsyncs the table.
func (s *stagedTables) closeTable() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// discard deletes the files. The next start deletes any that remain.
func (s *stagedTables) discard() {
	for _, path := range s.paths {
		if err := s.database.fs.Remove(path); err != nil {
			s.database.logger.Warn("cannot delete a staged table", "error", err)
		}
	}
}

// install makes the tables the state machine at checkpoint, with an empty log.
func (s *stagedTables) install(checkpoint *rpc.RaftCheckpoint, hardState *raftpb.HardState) error {
	records := []struct {
		key    []byte
		record proto.Message
	}{
		{compactedKey, &raftpb.Entry{Term: &checkpoint.Term, Index: &checkpoint.Index}},
		{hardStateKey, &raftpb.HardState{Term: hardState.Term, Vote: hardState.Vote, Commit: &checkpoint.Index}},
		{appliedKey, checkpoint},
	}
	for _, r := range records {
		value, err := proto.Marshal(r.record)
		if err = errors.Join(err, s.addRecord(r.key, value)); err != nil {
			return err
		}
	}
	if err := s.closeTable(); err != nil {
		return err
	}
	return s.database.mutate(func() error {
		replaced := pebble.KeyRange{Start: []byte{entryPrefix}, End: stateUpperBound}
		_, err := s.database.pebble.IngestAndExcise(context.Background(), s.paths, nil, nil, replaced)
		return err
	})
}
