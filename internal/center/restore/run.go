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
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// scratchName is the subdirectory of the data directory in which a restore with UntilIndex replays the whole log.
const scratchName = "restore-scratch"

// errScratchUsed discards the scratch database.
var errScratchUsed = errors.New("the scratch database is no longer needed")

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

// findNext returns the first valid snapshot after lastIndex of the generation of s, or in a later generation.
func (s source) findNext(lastIndex uint64) (next source, found bool, damage error) {
	for _, g := range s.catalog.Generations[slices.Index(s.catalog.Generations, s.generation):] {
		for _, index := range g.SnapshotIndexes {
			if g == s.generation && index <= lastIndex {
				continue
			} else if err := g.VerifySnapshot(index); err != nil {
				damage = errors.Join(damage, err)
				continue
			}
			return newArchiveSource(s.catalog, g, index), true, nil
		}
	}
	return source{}, false, damage
}

type job struct {
	config  *config.Center
	host    host.Host
	options Options
	// previous is empty unless the restored node must check it at its first start.
	previous previousCenter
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
	case isArchive && len(options.SignedFiles) > 0:
		return nil, errors.New("--rosters is for a backup file; an archive has every roster")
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
	isUsable := func(index uint64) bool { return j.options.UntilIndex == 0 || index <= j.options.UntilIndex }
	var warnings []string
	for _, g := range slices.Backward(catalog.Generations) {
		if !slices.ContainsFunc(g.SnapshotIndexes, isUsable) {
			if j.options.UntilIndex == 0 {
				warnings = append(warnings, fmt.Sprintf("generation %d has no snapshot, so nothing of it is restored",
					g.Number))
			}
			continue
		}
		var failures error
		for _, index := range slices.Backward(g.SnapshotIndexes) {
			if !isUsable(index) {
				continue
			}
			result, err := j.restoreSource(newArchiveSource(catalog, g, index))
			if err == nil {
				result.Warnings = append(warnings, result.Warnings...)
				return result, nil
			}
			if failures = errors.Join(failures, err); !errors.Is(err, consensus.ErrInvalidBackup) {
				break
			}
			warnings = append(warnings, fmt.Sprintf("used an earlier snapshot, because of %v", err))
		}
		return nil, failures
	}
	if j.options.UntilIndex != 0 {
		return nil, fmt.Errorf("the archive has no snapshot up to entry %d: see fogsum backup list",
			j.options.UntilIndex)
	}
	return nil, errors.New("the archive has no snapshot yet")
}

func (j job) restoreSource(s source) (result *Result, err error) {
	err = j.loadSnapshot(s, j.config.DataDirectory, func(replica *Replica) (err error) {
		if err := j.previous.store(j.config.DataDirectory); err != nil {
			return err
		} else if s.catalog == nil {
			result, err = replica.Finish(j.options, nil, nil, j.host.Now())
		} else if err = replica.Replay(s.generation.ReadLog(s.snapshotIndex), j.options.UntilIndex); err != nil {
			return err
		} else if j.options.UntilIndex == 0 {
			result, err = replica.Finish(j.options, nil, s.catalog.IssueHistory, j.host.Now())
		} else {
			result, err = j.finishWithSalvage(s, replica)
		}
		return err
	})
	return result, err
}

// finishWithSalvage replays the rest of the archive in a scratch database. Where the log ends or is
// damaged, it continues from the next snapshot, also one of a later generation.
func (j job) finishWithSalvage(s source, replica *Replica) (result *Result, err error) {
	scratchPath := filepath.Join(j.config.DataDirectory, scratchName)
	var changes []*rpc.ApplyRequest
	for skippedIndex, hasNext := j.options.UntilIndex, true; hasNext && err == nil; skippedIndex = 0 {
		err = j.loadSnapshot(s, scratchPath, func(later *Replica) error {
			if skippedIndex != 0 {
				if err := later.Replay(s.generation.ReadLog(s.snapshotIndex), skippedIndex); err != nil {
					return err
				}
			}
			later.Changes, later.KeepsChanges = changes, true
			replayErr := later.Replay(s.generation.ReadLog(later.lastIndex), 0)
			var next source
			var damage error
			if next, hasNext, damage = s.findNext(later.lastIndex); hasNext {
				s, changes = next, later.Changes
				return errScratchUsed
			}
			var err error
			if result, err = replica.Finish(j.options, later, s.catalog.IssueHistory, j.host.Now()); err != nil {
				return err
			} else if damage = errors.Join(errors.Unwrap(replayErr), damage); damage != nil {
				result.Warnings = append(result.Warnings, fmt.Sprintf("the rosters and outcomes after entry %d are "+
					"unreadable, so only fog nodes can return those outcomes: %v",
					later.lastIndex, damage))
			}
			return errScratchUsed
		})
		if errors.Is(err, errScratchUsed) {
			err = nil
		}
		err = errors.Join(err, j.host.FS.RemoveAll(scratchPath))
	}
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
		segments.Unlisted = append(segments.Unlisted, segment.NewStore(j.host.FS, parent))
	}
	c := j.config
	nodeConfig := consensus.Config{Node: c.Node, Directory: directory, Peers: c.Peers, Host: j.host}
	err = consensus.Restore(nodeConfig, file.Snapshot, func(tx consensus.Transaction, _ uint64) error {
		serviceConfig := service.Config{Deployment: c.Deployment, Secrets: c.Secrets}
		replica, err := LoadReplica(serviceConfig, tx, s.snapshotIndex, segments)
		if err != nil {
			return err
		}
		return update(replica)
	})
	if errors.Is(err, consensus.ErrInvalidBackup) && s.catalog != nil {
		return fmt.Errorf("%s: %w", s.snapshotPath, err)
	}
	return err
}
