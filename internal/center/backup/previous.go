package backup

// After a restore or a second bootstrap, the earlier backup may have the only copy of rosters and outcomes. So a
// backup replaces only one that it continues, and moves any other aside.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/platform/atomicfile"
)

const previousPrefix = "previous-"

// snapshot describes a verified snapshot.
type snapshot struct {
	consensus.BackupSummary
	Manifest
}

// findUncontinued returns the valid backup in the file at path, or nil if there is none or s continues it.
func (s snapshot) findUncontinued(path string) (*snapshot, error) {
	summary, manifest, err := ReadManifest(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, consensus.ErrInvalidBackup) ||
		err == nil && summary.Cluster == s.Cluster && summary.Index <= s.Index && s.Lineage.Follows(manifest.Lineage) {
		return nil, nil
	}
	return &snapshot{summary, manifest}, err
}

// findUnusedPath returns a path for s that starts with prefix, and at which fileName does not exist.
func (s snapshot) findUnusedPath(prefix, fileName string) string {
	base := fmt.Sprintf("%s%s%016x-%d", prefix, previousPrefix, s.Cluster, s.Index)
	for number, path := 2, base; ; number, path = number+1, fmt.Sprintf("%s-%d", base, number) {
		if _, err := os.Lstat(filepath.Join(path, fileName)); err != nil {
			return path
		}
	}
}

// preserveFile renames the backup file at path, and returns its new path, unless s may replace it.
func (s snapshot) preserveFile(path string) (previousPath string, err error) {
	previous, err := s.findUncontinued(path)
	if previous == nil || err != nil {
		return "", err
	}
	previousPath = previous.findUnusedPath(path+".", "")
	return previousPath, renameDurably(path, previousPath)
}

// preserveInDirectory is preserveFile for a snapshot of a backup directory. It creates a subdirectory, which also
// gets the segments.
func (s snapshot) preserveInDirectory(snapshotPath string) (previousPath string, err error) {
	previous, err := s.findUncontinued(snapshotPath)
	if previous == nil || err != nil {
		return "", err
	}
	path := filepath.Dir(snapshotPath)
	previousPath = previous.findUnusedPath(path+string(filepath.Separator), SnapshotName)
	if err := errors.Join(os.MkdirAll(previousPath, 0o700), atomicfile.SyncDirectory(path)); err != nil {
		return "", err
	}
	source := Reader{Stores: []*segment.Store{segment.NewStore(vfs.Default, path)}}
	target := segment.NewStore(vfs.Default, previousPath)
	for _, digest := range previous.Digests {
		if target.HasIntact(digest) {
			continue
		} else if err := source.ImportSegment(digest, target); err != nil && !errors.Is(err, segment.ErrMissing) &&
			!errors.Is(err, segment.ErrDamaged) {
			return "", err
		}
	}
	return previousPath, renameDurably(snapshotPath, filepath.Join(previousPath, SnapshotName))
}

// checkNotEmpty fails if the backup directory at path has no outcome, and has moved an earlier backup aside.
func checkNotEmpty(path string) error {
	names, _ := fs.Glob(os.DirFS(path), previousPrefix+"*") // The pattern is valid.
	if len(names) == 0 {
		return nil
	}
	if _, manifest, err := ReadManifest(path); err != nil || manifest.Lineage.OutcomeCount > 0 {
		return nil // Open reports an unreadable path.
	}
	return fmt.Errorf("the latest backup in %s has no outcome, as after a second bootstrap: pass one of its "+
		"subdirectories %v, or %s to restore it all the same", path, names, filepath.Join(path, SnapshotName))
}
