// Package backup writes and reads a snapshot of the ledger together with the segments that it lists. A backup has
// one of three forms:
//
//	a directory  center.backup and segments/DIGEST. A later backup into it adds only the segments that it lacks.
//	a ZIP file   with the same entries, uncompressed
//	a snapshot   alone, if it lists no segment. Every earlier release has written this form.
//
// Invariant: a backup replaces an earlier one only once it is synced, and deletes no only copy of an outcome.
package backup

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
)

const (
	// SnapshotName is that of the snapshot in a directory or a ZIP file.
	SnapshotName = "center.backup"
	// scrubCount is the number of its earlier segments that each backup into a directory reads again.
	scrubCount = 2
)

// ErrIncomplete means that a backup was written, and lacks segments that no source has supplied.
var ErrIncomplete = errors.New("the backup lacks a part of the history")

// Center is what a backup copies.
type Center struct {
	// WriteSnapshot creates and syncs the file at path.
	WriteSnapshot func(path string) error
	// Sources are tried in turn for each segment.
	Sources []segment.Source
}

// Result describes a written backup.
type Result struct {
	// SegmentCount is the number that the snapshot lists, of which CopiedCount were transferred.
	SegmentCount, CopiedCount int
	// UnlistedCount is the number of other files that a directory keeps, because the center lacks their records.
	UnlistedCount int
	// PreviousPath, unless empty, is the new path of the earlier backup, which this one does not continue.
	PreviousPath string
}

// Write backs up center to path. That is a directory if it is one already, or ends with a separator.
func Write(path string, center Center) (Result, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() || strings.HasSuffix(path, string(filepath.Separator)) {
		return writeDirectory(filepath.Clean(path), center)
	} else if err == nil && !info.Mode().IsRegular() {
		return Result{}, fmt.Errorf("%s exists and is not a regular file", path)
	}
	return writeFile(path, center)
}

func (c Center) takeSnapshot(path string) (taken snapshot, err error) {
	if err = c.WriteSnapshot(path); err == nil {
		taken.BackupSummary, taken.Manifest, err = ReadManifest(path)
	}
	return taken, err
}

// copySegments stores each of digests that store lacks, and then calls handle for it. It continues after a segment
// that no source supplies, and then returns ErrIncomplete as missingErr.
func (c Center) copySegments(
	digests []segment.Digest, store *segment.Store, handle func(segment.Digest) error,
) (result Result, missingErr, err error) {
	result.SegmentCount = len(digests)
	var failures []error
	for _, digest := range digests {
		if store.HasIntact(digest) {
			continue
		} else if err := store.Fetch(digest, c.Sources, segment.Unpaced); errors.Is(err, segment.ErrNotStored) {
			return result, nil, err
		} else if err != nil {
			failures = append(failures, err)
		} else if err := handle(digest); err != nil {
			return result, nil, err
		} else {
			result.CopiedCount++
		}
	}
	if len(failures) > 0 {
		missingErr = fmt.Errorf("%w: %d of %d segments; the first: %w", ErrIncomplete, len(failures), len(digests),
			failures[0])
	}
	return result, missingErr, nil
}

func writeDirectory(path string, center Center) (result Result, err error) {
	if err := errors.Join(os.MkdirAll(path, 0o700), atomicfile.SyncDirectory(filepath.Dir(path))); err != nil {
		return result, err
	}
	lock, err := filelock.LockDirectory(path)
	if err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	defer lock.Close()
	if err := checkDirectory(path); err != nil {
		return result, err
	}
	store, partialPath := segment.NewStore(vfs.Default, path), filepath.Join(path, SnapshotName+".partial")
	defer func() { _ = os.Remove(partialPath) }() // After a success it is gone.
	taken, err := center.takeSnapshot(partialPath)
	digests, snapshotPath := taken.Digests, filepath.Join(path, SnapshotName)
	if err = errors.Join(err, store.DeletePartial(), store.Sync()); err != nil {
		return result, err
	}
	for range min(scrubCount, len(digests)) {
		_ = store.Verify(digests[rand.IntN(len(digests))], segment.Unpaced) // A damaged file is then fetched again.
	}
	result, missingErr, err := center.copySegments(digests, store, func(segment.Digest) error { return nil })
	if err != nil {
		return result, err
	} else if _, err := taken.preserveInDirectory(snapshotPath + incompleteSuffix); err != nil {
		return result, err
	} else if missingErr != nil {
		return result, keepIncomplete(partialPath, snapshotPath, missingErr)
	} else if result.PreviousPath, err = taken.preserveInDirectory(snapshotPath); err != nil {
		return result, err
	} else if err := renameDurably(partialPath, snapshotPath); err != nil {
		return result, err
	}
	_ = os.Remove(snapshotPath + incompleteSuffix) // Most often there is none.
	result.UnlistedCount, err = taken.DeleteRedundant(store, nil)
	return result, err
}

// checkDirectory refuses a directory whose segments/ belongs to a center node or an archive.
func checkDirectory(path string) error {
	for _, pattern := range []string{"archive.yaml", "MANIFEST-*"} {
		if matches, _ := fs.Glob(os.DirFS(path), pattern); len(matches) > 0 {
			return fmt.Errorf("%s is an archive or a data directory, expected a directory for backups", path)
		}
	}
	return nil
}

const incompleteSuffix = ".incomplete"

// keepIncomplete leaves an earlier backup at path, which may have the rows that this one lacks.
func keepIncomplete(partialPath, path string, missingErr error) error {
	if err := renameDurably(partialPath, path+incompleteSuffix); err != nil {
		return err
	}
	return fmt.Errorf("wrote %s: %w", path+incompleteSuffix, missingErr)
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(newPath))
}

func writeFile(path string, center Center) (result Result, err error) {
	staging, err := os.MkdirTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return result, fmt.Errorf("create %s: %w", path, err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	snapshotPath, zipPath := filepath.Join(staging, SnapshotName), filepath.Join(staging, "backup.zip")
	taken, err := center.takeSnapshot(snapshotPath)
	digests := taken.Digests
	replaceFile := func(newPath string) (_ Result, err error) {
		if result.PreviousPath, err = taken.preserveFile(path); err != nil {
			return result, err
		}
		return result, renameDurably(newPath, path)
	}
	if err != nil {
		return result, err
	} else if len(digests) == 0 {
		return replaceFile(snapshotPath)
	}
	var missingErr error
	if err := atomicfile.Stream(zipPath, 0o600, func(output io.Writer) (err error) {
		writer, store := zip.NewWriter(output), segment.NewStore(vfs.Default, staging)
		if err := moveIntoZIP(writer, SnapshotName, snapshotPath); err != nil {
			return err
		}
		result, missingErr, err = center.copySegments(digests, store, func(digest segment.Digest) error {
			return moveIntoZIP(writer, getEntryName(digest), store.GetPath(digest))
		})
		return errors.Join(err, writer.Close())
	}); err != nil {
		return result, err
	} else if missingErr == nil {
		return replaceFile(zipPath)
	} else if _, err := taken.preserveFile(path + incompleteSuffix); err != nil {
		return result, err
	}
	return result, keepIncomplete(zipPath, path, missingErr)
}

func getEntryName(digest segment.Digest) string { return segment.DirectoryName + "/" + digest.String() }

func moveIntoZIP(writer *zip.Writer, name, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	entry, err := writer.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: time.Now()})
	if err == nil {
		_, err = io.Copy(entry, file)
	}
	return errors.Join(err, os.Remove(path))
}
