package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// maxLogFileBytes bounds the memory of a reader, and the log that outlasts its snapshot.
	maxLogFileBytes = 16 << 20
	// downloadName is the snapshot in progress. Its index, and so its final name, is in its content.
	downloadName = "snapshot.partial"
)

// store is an archive directory that is open for writing. It is safe for concurrent use.
type store struct {
	lock     *filelock.Lock
	logger   *slog.Logger
	segments *segment.Store
	// manifests caches the segments of each snapshot, by its path. Only the caller of addSnapshot uses it.
	manifests map[string]manifest

	mutex   sync.Mutex
	catalog *Catalog
	tail    tail
}

// tail is the end of the latest generation.
type tail struct {
	// generation is nil in an empty archive.
	generation *Generation
	// The log has every entry in (runStart, lastIndex]. Both are 0 until the center has named a start.
	runStart, lastIndex uint64
	// lastChecksum is that of the command at lastIndex, or nil if the log lacks it.
	lastChecksum *uint32
	// snapshotIndex and snapshotTime are those of the latest snapshot, or zero.
	snapshotIndex uint64
	snapshotTime  time.Time
	// logBytes is the size of the commands since that snapshot.
	logBytes int
	// writer is nil until the next entry starts a file. A restart never appends to a file, whose end may be torn.
	writer *logWriter
}

// getRestorableIndex returns 0 if no snapshot connects to the log.
func (t *tail) getRestorableIndex() uint64 {
	if t.snapshotIndex == 0 || t.snapshotIndex < t.runStart {
		return 0
	}
	return max(t.snapshotIndex, t.lastIndex)
}

func (t *tail) recordCommand(command []byte) {
	t.lastIndex, t.lastChecksum, t.logBytes = t.lastIndex+1, new(ComputeChecksum(command)), t.logBytes+len(command)
}

// scanLog makes the stored entries that follow afterIndex the current run.
func (t *tail) scanLog(afterIndex uint64) error {
	t.runStart, t.lastIndex, t.lastChecksum = afterIndex, afterIndex, nil
	for entry, err := range t.generation.ReadLog(afterIndex) {
		if err != nil {
			return err
		}
		t.recordCommand(entry.Command)
	}
	return nil
}

func (t *tail) closeWriter() (err error) {
	if t.writer != nil {
		err, t.writer = t.writer.file.Close(), nil
	}
	return err
}

// openStore creates the archive at path, unless it exists.
func openStore(path string, deploymentID []byte, logger *slog.Logger) (_ *store, err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	s := &store{logger: logger, segments: segment.NewStore(vfs.Default, path), manifests: map[string]manifest{}}
	if s.lock, err = filelock.LockDirectory(path); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.lock.Close())
		}
	}()
	if s.catalog, err = ReadCatalog(path); errors.Is(err, fs.ErrNotExist) {
		state := stateFile{FormatVersion: formatVersion, DeploymentID: fmt.Sprintf("%x", deploymentID)}
		if err := errors.Join(writeState(path, state), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
			return nil, err
		}
		s.catalog, err = ReadCatalog(path)
	}
	if err != nil {
		return nil, err
	} else if err := s.catalog.CheckDeployment(deploymentID); err != nil {
		return nil, err
	} else if err := errors.Join(s.segments.DeletePartial(), s.segments.Sync()); err != nil {
		return nil, err
	}
	if count := len(s.catalog.Generations); count > 0 {
		return s, s.loadTail(s.catalog.Generations[count-1])
	}
	return s, nil
}

func writeState(path string, state stateFile) error {
	return atomicfile.Write(filepath.Join(path, stateName), yamlfile.Encode(state), 0o644)
}

// loadTail finds the end of the entries that a restore could read. Any damage is left for a new snapshot to supersede.
func (s *store) loadTail(g *Generation) error {
	t := &s.tail
	if t.generation = g; len(g.SnapshotIndexes) == 0 {
		return nil
	}
	if err := g.rewriteNewestLog(); err != nil {
		return err
	}
	index := g.SnapshotIndexes[len(g.SnapshotIndexes)-1]
	snapshotErr := g.VerifySnapshot(index)
	logErr := t.scanLog(index)
	if count := len(g.logIndexes); logErr != nil && count > 0 {
		// The next file must follow all others, because ReadLog begins with the last that starts before its index.
		_ = t.scanLog(max(t.lastIndex, g.logIndexes[count-1]-1))
	}
	if err := errors.Join(snapshotErr, logErr); err != nil {
		s.logger.Error("the archive needs a new snapshot", "error", err)
		return nil
	}
	info, err := os.Stat(g.GetSnapshotPath(index))
	if err != nil {
		return err
	}
	t.snapshotIndex, t.snapshotTime = index, info.ModTime()
	return atomicfile.SyncDirectory(g.path)
}

// rewriteNewestLog makes all that the newest log file reads as durable. The previous process may have ended before
// its last fsync, or at a failed one. Linux then keeps the pages readable, and a second fsync writes nothing.
func (g *Generation) rewriteNewestLog() error {
	if len(g.logIndexes) == 0 {
		return nil
	}
	path := g.getFilePath(g.logIndexes[len(g.logIndexes)-1], logExtension)
	content, err := os.ReadFile(path)
	if err != nil || bytes.HasSuffix(content, []byte(syncMarker)) {
		return nil // scanLog reports an unreadable file, and a marker follows only a successful fsync.
	}
	return atomicfile.Write(path, content, 0o600)
}

func (s *store) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.tail.closeWriter(), s.lock.Close())
}

// getState returns copies.
func (s *store) getState() (stateFile, tail) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.catalog.state, s.tail
}

// checkFiles fails if a file of the latest generation has been removed or replaced, as with its
// volume. The open log file would otherwise accept entries that no restore can read.
func (s *store) checkFiles() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, paths := &s.tail, []string{filepath.Join(s.catalog.path, stateName)}
	if t.snapshotIndex > 0 {
		paths = append(paths, t.generation.GetSnapshotPath(t.snapshotIndex))
		position, _ := slices.BinarySearch(t.generation.logIndexes, t.snapshotIndex+2)
		for _, index := range t.generation.logIndexes[max(position-1, 0):] {
			paths = append(paths, t.generation.getFilePath(index, logExtension))
		}
	}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			return fmt.Errorf("the archive has lost a file: %w", err)
		}
	}
	if t.writer == nil {
		return nil
	}
	opened, openedErr := t.writer.file.Stat()
	listed, listedErr := os.Stat(t.writer.file.Name())
	if err := errors.Join(openedErr, listedErr); err != nil || !os.SameFile(opened, listed) {
		return errors.Join(fmt.Errorf("%s is no longer the file that the archive writes", t.writer.file.Name()), err)
	}
	return nil
}

// checkCenter fails if the archive must not follow the center that has sent response.
func (s *store) checkCenter(response *rpc.ReadLogResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, current := s.catalog.state, s.tail.generation
	hasSnapshot := slices.ContainsFunc(s.catalog.Generations,
		func(g *Generation) bool { return len(g.SnapshotIndexes) > 0 })
	switch {
	case hasSnapshot && response.BootstrapId != state.BootstrapID:
		return fmt.Errorf("the center has the bootstrap ID %x, expected %x: it was bootstrapped again, so restore it "+
			"from the archive", response.BootstrapId, state.BootstrapID)
	case current != nil && response.Cluster != current.Cluster && response.History <= state.History:
		return fmt.Errorf("the center has the history %d, and the archive has followed a restore with %d",
			response.History, state.History)
	}
	return nil
}

// followCenter records the center that has sent response, and starts a generation if it is another one.
func (s *store) followCenter(response *rpc.ReadLogResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, current := s.catalog.state, s.tail.generation
	if current == nil || current.Cluster != response.Cluster {
		if err := s.startGeneration(response.Cluster); err != nil {
			return err
		}
		state.FormerMembers = state.Members
	}
	state.History, state.Members = max(state.History, response.History), response.CenterAddresses
	state.Standby, state.BootstrapID = response.StandbyAddresses, response.BootstrapId
	if bytes.Equal(yamlfile.Encode(state), yamlfile.Encode(s.catalog.state)) {
		return nil
	}
	s.catalog.state = state
	return writeState(s.catalog.path, state)
}

func (s *store) startGeneration(cluster uint64) error {
	g := &Generation{Number: 1, Cluster: cluster}
	if s.tail.generation != nil {
		g.Number = s.tail.generation.Number + 1
	}
	g.path = filepath.Join(s.catalog.path, fmt.Sprintf(generationPattern, g.Number, g.Cluster))
	err := errors.Join(s.tail.closeWriter(), os.Mkdir(g.path, 0o700), atomicfile.SyncDirectory(s.catalog.path))
	s.catalog.Generations, s.tail = append(s.catalog.Generations, g), tail{generation: g}
	s.logger.Info("following a new generation of the center", "generation", g.Number)
	return err
}

// appendBatch stores batch. Unless that follows the log, the archive needs a new snapshot.
func (s *store) appendBatch(batch *rpc.LogBatch) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, g := &s.tail, s.tail.generation
	if batch.FirstIndex != t.lastIndex+1 {
		t.runStart, t.lastIndex, t.lastChecksum = batch.FirstIndex-1, batch.FirstIndex-1, nil
		if err := t.closeWriter(); err != nil {
			return err
		}
	}
	if len(batch.Commands) == 0 {
		return nil
	}
	if t.writer == nil {
		if t.writer, err = createLogFile(g.getFilePath(batch.FirstIndex, logExtension)); err != nil {
			return err
		}
		g.logIndexes = insertSorted(g.logIndexes, batch.FirstIndex)
	}
	if err := t.writer.appendBatch(batch); err != nil {
		return err
	}
	for _, command := range batch.Commands {
		t.recordCommand(command)
	}
	if t.writer.size >= maxLogFileBytes {
		err = t.closeWriter()
	}
	return errors.Join(err, s.recordEnd())
}

func insertSorted(indexes []uint64, index uint64) []uint64 {
	if position, found := slices.BinarySearch(indexes, index); !found {
		return slices.Insert(indexes, position, index)
	}
	return indexes
}

// addSnapshot stores what download writes, if that is a valid snapshot of the latest generation, and then keeps
// snapshotCount snapshots. It first passes the snapshot's segments to fetch. It must not be called concurrently.
func (s *store) addSnapshot(
	download func(io.Writer) error, fetch func([]segment.Digest) error, snapshotCount int,
) (index uint64, err error) {
	path := filepath.Join(s.catalog.path, downloadName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() { _ = os.Remove(path) }() // After a success it is gone.
	if err := errors.Join(download(file), file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	summary, listed, err := backup.ReadManifest(path)
	if err != nil {
		return 0, err
	} else if err := s.checkLineage(summary.Cluster, listed); err != nil {
		return 0, err
	} else if err := fetch(listed.Digests); err != nil {
		return 0, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, g := &s.tail, s.tail.generation
	if summary.Cluster != g.Cluster || summary.Index < max(t.runStart, t.snapshotIndex) {
		return 0, fmt.Errorf("the snapshot at entry %d of cluster %x does not continue the archive",
			summary.Index, summary.Cluster)
	}
	if err := os.Rename(path, g.GetSnapshotPath(summary.Index)); err != nil {
		return 0, err
	} else if err := atomicfile.SyncDirectory(g.path); err != nil {
		return 0, err
	}
	s.manifests[g.GetSnapshotPath(summary.Index)] = manifest{Manifest: listed}
	g.SnapshotIndexes = insertSorted(g.SnapshotIndexes, summary.Index)
	t.snapshotIndex, t.snapshotTime, t.logBytes = summary.Index, time.Now(), 0
	return summary.Index, errors.Join(s.recordEnd(), s.catalog.deleteExpired(snapshotCount))
}

// checkLineage fails unless next, a snapshot of cluster, follows the latest one of that cluster. After a gap in the
// log, nothing else shows that a center without a bootstrap ID has lost its data.
func (s *store) checkLineage(cluster uint64, next backup.Manifest) error {
	_, t := s.getState()
	if t.generation.Cluster != cluster || len(t.generation.SnapshotIndexes) == 0 {
		return nil
	}
	if _, latest, _ := s.listKeptSegments(); !next.Lineage.Follows(latest.Lineage) { // A damaged one is empty.
		return errors.New("the center lacks outcomes or changes of the archive's latest snapshot, so it has lost " +
			"data or was bootstrapped again; restore it from the archive")
	}
	return nil
}
