package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
)

// source is a snapshot, and the entries that follow it.
type source struct {
	snapshotPath  string
	snapshotIndex uint64
	// generation and catalog are nil for a backup file.
	generation *archive.Generation
	catalog    *archive.Catalog
}

func newArchiveSource(catalog *archive.Catalog, g *archive.Generation, index uint64) source {
	return source{snapshotPath: g.GetSnapshotPath(index), snapshotIndex: index, generation: g, catalog: catalog}
}

// checkEnd fails if the archive has reported a later entry than replica has applied.
func (s source) checkEnd(replica *Replica) error {
	return s.catalog.CheckEnd(archive.Position{Generation: s.generation.Number, Index: replica.lastIndex})
}

type job struct {
	config  *config.Center
	host    host.Host
	options Options
	// previous is empty unless the restored node must check it at its first start.
	previous previousCenter
	// usedIndex is the highest log index in an archive. The new log starts above it, so that an index names one entry.
	usedIndex uint64
}

// Run initializes the data directory of one node of a new center from sourcePath, which is an archive
// directory or a backup file. The other nodes start empty. After an error, Run can be repeated.
func Run(c *config.Center, h host.Host, sourcePath string, options Options) (*Result, error) {
	info, err := os.Stat(sourcePath)
	if err != nil {
		return nil, err
	} else if err := backup.CheckLatest(sourcePath); err != nil {
		return nil, err
	}
	for _, parent := range options.SegmentParents {
		if _, err := h.FS.List(filepath.Join(parent, segment.DirectoryName)); err != nil {
			return nil, fmt.Errorf("--segments is %s, expected a directory that contains segments/: %w", parent, err)
		}
	}
	options.sourcePath = sourcePath
	j, isArchive := job{config: c, host: h, options: options}, info.IsDir() && !backup.IsDirectory(sourcePath)
	switch {
	case options.AfterHistory > ledger.MaxHistory:
		return nil, fmt.Errorf("--after-history is %d, expected at most %d", options.AfterHistory, ledger.MaxHistory)
	case options.KeepsTokens && (options.UntilIndex != 0 || !isArchive):
		return nil, errors.New("--keep-tokens needs a whole archive, because no other source has every revocation")
	case !isArchive && options.UntilIndex != 0:
		return nil, errors.New("--until needs an archive directory, and the source is a backup")
	case !isArchive && options.Stopped.IsZero():
		// The clock of a rebuilt machine may be wrong, so it cannot be the default.
		return nil, errors.New("a restore from a backup file needs --stopped-at")
	}
	if options.Previous != nil && !options.IsDrill {
		j.previous = j.findPreviousCenter(sourcePath)
		if err := j.previous.checkStopped(context.Background(), h, options.Previous.TLS, nil); err != nil {
			return nil, fmt.Errorf("%w: pass --drill to rehearse, or stop those nodes to replace them", err)
		}
	}
	if isArchive {
		return j.restoreArchive(sourcePath)
	}
	return j.restoreSource(source{snapshotPath: sourcePath})
}

// restoreArchive starts from the latest snapshot that is valid and not after UntilIndex.
func (j job) restoreArchive(path string) (*Result, error) {
	catalog, err := archive.ReadCatalog(path)
	if err != nil {
		return nil, err
	} else if err := catalog.CheckDeployment(j.config.Deployment.ID); err != nil {
		return nil, err
	}
	g, warnings, err := selectGeneration(catalog, archive.Position{
		Generation: j.options.UntilGeneration, Index: j.options.UntilIndex,
	})
	if err != nil {
		return nil, err
	}
	for _, other := range catalog.Generations {
		j.usedIndex = max(j.usedIndex, other.FindLastIndex())
	}
	var failures error
	for _, index := range slices.Backward(g.SnapshotIndexes) {
		if j.options.UntilIndex != 0 && index > j.options.UntilIndex {
			continue
		}
		result, err := j.restoreSource(newArchiveSource(catalog, g, index))
		if err == nil {
			result.Warnings = append(warnings, result.Warnings...)
			return result, nil
		}
		if failures = errors.Join(failures, err); g.VerifySnapshot(index) == nil {
			return nil, failures
		}
		warnings = append(warnings, fmt.Sprintf("used an earlier snapshot, because of %v", err))
	}
	for _, earlier := range slices.Backward(catalog.Generations[:slices.Index(catalog.Generations, g)]) {
		if len(earlier.SnapshotIndexes) > 0 {
			return nil, fmt.Errorf("%w; --until %d:%d restores the previous generation, without the changes since",
				failures, earlier.Number, earlier.FindLastIndex())
		}
	}
	return nil, failures
}

func (j job) restoreSource(s source) (result *Result, err error) {
	err = j.loadSnapshot(s, j.config.DataDirectory, func(replica *Replica) (err error) {
		if err := j.previous.store(j.config.DataDirectory); err != nil {
			return err
		}
		if s.catalog == nil {
			result, err = replica.Finish(j.options, nil, nil, j.host.Now())
		} else if err = replica.Replay(s.generation.ReadLog(s.snapshotIndex), j.options.UntilIndex); err != nil {
			return err
		} else if j.options.UntilIndex != 0 {
			result, err = j.finishWithSalvage(s, replica)
		} else if err = s.checkEnd(replica); err == nil {
			result, err = replica.Finish(j.options, nil, s.catalog.IssueHistory, j.host.Now())
		}
		return err
	})
	return result, err
}

// loadSnapshot creates a node in directory from the snapshot of s, as update leaves it.
func (j job) loadSnapshot(s source, directory string, update func(*Replica) error) error {
	file, err := backup.Open(s.snapshotPath)
	if err != nil {
		return err
	}
	defer file.Close()
	segments := Segments{Store: segment.NewStore(j.host.FS, directory), Import: file.ImportSegment}
	segments.Unlisted = append([]*segment.Store{segments.Store}, file.Stores...)
	for _, parent := range j.options.SegmentParents {
		store := segment.NewStore(j.host.FS, parent)
		segments.Unlisted = append(segments.Unlisted, store)
		segments.Fallbacks = append(segments.Fallbacks, store.CopyTo)
	}
	c := j.config
	nodeConfig := consensus.Config{Node: c.Node, Directory: directory, Peers: c.Peers, Host: j.host}
	mark := func(tx consensus.Transaction, _ uint64) error {
		serviceConfig := service.Config{Deployment: c.Deployment, Secrets: c.Secrets}
		replica, err := LoadReplica(serviceConfig, tx, s.snapshotIndex, segments)
		if err != nil {
			return err
		}
		return update(replica)
	}
	err = consensus.RestoreAbove(nodeConfig, file.Snapshot, j.usedIndex, mark)
	if errors.Is(err, consensus.ErrInvalidBackup) && s.catalog != nil {
		return fmt.Errorf("%s: %w", s.snapshotPath, err)
	}
	return err
}
