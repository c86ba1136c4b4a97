package backup

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
)

// zipMagic begins a ZIP file. A snapshot may contain one by chance, so its end proves nothing.
const zipMagic = "PK\x03\x04"

// Manifest is that of a snapshot.
type Manifest struct {
	Entries ledger.Manifest
	// Digests has the segments of Entries.
	Digests []segment.Digest
	Lineage ledger.Lineage
}

// ReadManifest verifies the snapshot of the backup at path, and returns the segments that it lists.
func ReadManifest(path string) (summary consensus.BackupSummary, manifest Manifest, err error) {
	file, err := Open(path)
	if err != nil {
		return summary, manifest, err
	}
	defer file.Close()
	if summary, err = consensus.ScanBackup(file.Snapshot, func(key, value []byte) error {
		return errors.Join(manifest.Entries.AddRecord(key, value), manifest.Lineage.AddRecord(key, value))
	}); err != nil {
		return summary, Manifest{}, err
	}
	for _, listed := range manifest.Entries.ListSegments() {
		digest, err := segment.ParseDigest(listed.Digest)
		if err != nil {
			return summary, Manifest{}, err
		}
		manifest.Digests = append(manifest.Digests, digest)
	}
	return summary, manifest, nil
}

// DeleteRedundant deletes each file of store that is not in kept, if the segments of m have its outcomes or the
// retention has deleted those. It returns the number of other files that neither lists.
func (m Manifest) DeleteRedundant(store *segment.Store, kept []segment.Digest) (unlistedCount int, err error) {
	digests, err := store.ListDigests()
	if err != nil {
		return 0, err
	}
	isKept := make(map[segment.Digest]bool, len(kept))
	for _, digest := range kept {
		isKept[digest] = true
	}
	digests = slices.DeleteFunc(digests, func(digest segment.Digest) bool { return isKept[digest] })
	return segmentkeeper.DeleteRedundant(store, digests, m.Entries, nil, segment.Unpaced)
}

// IsDirectory reports whether path is a backup in the form of a directory.
func IsDirectory(path string) bool {
	_, err := os.Stat(filepath.Join(path, SnapshotName))
	return err == nil
}

// CheckLatest fails if path is a directory whose latest backup is empty or incomplete. Its complete one may be of any
// age, because a segment that is lost for good makes every later backup incomplete.
func CheckLatest(path string) error {
	completePath := filepath.Join(path, SnapshotName)
	if _, err := os.Stat(completePath + incompleteSuffix); err != nil {
		return checkNotEmpty(path)
	}
	return fmt.Errorf("the latest backup in %s lacks a part of the history: pass %s to restore it, or %s for the "+
		"last complete one, which lacks everything since", path, completePath+incompleteSuffix, completePath)
}

// Reader is an open backup.
type Reader struct {
	Snapshot io.Reader
	file     *os.File
	// zip is nil unless the backup is such a file. Otherwise the segments are in Stores.
	zip    *zip.Reader
	Stores []*segment.Store
}

// Open reads a backup of any form. The segments of a bare snapshot are in segments/ beside it, as in a backup
// directory, or beside its directory, as in an archive.
func Open(path string) (r *Reader, err error) {
	if IsDirectory(path) {
		path = filepath.Join(path, SnapshotName)
	}
	r = &Reader{}
	if r.file, err = os.Open(path); err != nil {
		return nil, err
	}
	var magic [len(zipMagic)]byte
	if _, err := r.file.ReadAt(magic[:], 0); err != nil || string(magic[:]) != zipMagic {
		for _, parent := range []string{filepath.Dir(path), filepath.Join(filepath.Dir(path), "..")} {
			r.Stores = append(r.Stores, segment.NewStore(vfs.Default, parent))
		}
		r.Snapshot = r.file
		return r, nil
	}
	info, err := r.file.Stat()
	if err == nil {
		r.zip, err = zip.NewReader(r.file, info.Size())
	}
	if err == nil {
		r.Snapshot, err = r.zip.Open(SnapshotName)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", consensus.ErrInvalidBackup, err), r.Close())
	}
	return r, nil
}

// Close ends all reads.
func (r *Reader) Close() error { return r.file.Close() }

// ImportSegment gives a segment to target. On the backup's file system that is a hard link, which the
// node's scrub verifies later, so that totals do not wait for a read of all history.
func (r *Reader) ImportSegment(digest segment.Digest, target *segment.Store) error {
	if r.zip != nil {
		return target.Receive(digest, func(output io.Writer) error {
			entry, err := r.zip.Open(getEntryName(digest))
			if err == nil {
				_, err = io.Copy(output, entry)
			}
			return err
		}, segment.Unpaced)
	}
	for _, store := range r.Stores {
		if !store.HasIntact(digest) {
			continue
		} else if target.Link(digest, store) == nil {
			return nil
		}
		return target.Fetch(digest, []segment.Source{store.CopyTo}, segment.Unpaced)
	}
	return fmt.Errorf("segment %s: %w", digest, segment.ErrMissing)
}
