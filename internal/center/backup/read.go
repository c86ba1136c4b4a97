package backup

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
)

// zipMagic begins a ZIP file. A snapshot may contain one by chance, so its end proves nothing.
const zipMagic = "PK\x03\x04"

// ReadManifest verifies the snapshot at path, and returns the segments that it lists.
func ReadManifest(path string) (summary consensus.BackupSummary, digests []segment.Digest, err error) {
	file, err := os.Open(path)
	if err != nil {
		return summary, nil, err
	}
	defer file.Close()
	summary, err = consensus.ScanBackup(file, func(key, value []byte) error {
		listed, err := ledger.ParseManifestRecord(key, value)
		if listed == nil {
			return err
		}
		digest, err := segment.ParseDigest(listed.Digest)
		digests = append(digests, digest)
		return err
	})
	return summary, digests, err
}

// IsDirectory reports whether path is a backup in the form of a directory.
func IsDirectory(path string) bool {
	_, err := os.Stat(filepath.Join(path, SnapshotName))
	return err == nil
}

// CheckLatest fails if path is a directory whose latest backup is incomplete. Its complete one may be of any age,
// because a segment that is lost for good makes every later backup incomplete.
func CheckLatest(path string) error {
	completePath := filepath.Join(path, SnapshotName)
	if _, err := os.Stat(completePath + incompleteSuffix); err != nil {
		return nil // Open reports an unreadable path.
	}
	return fmt.Errorf("the latest backup in %s lacks a part of the history: pass %s to restore it, or %s for the "+
		"last complete one, which lacks everything since", path, completePath+incompleteSuffix, completePath)
}

// Reader is an open backup.
type Reader struct {
	Snapshot io.Reader
	file     *os.File
	// zip is nil unless the backup is such a file. Otherwise the segments are in stores.
	zip    *zip.Reader
	stores []*segment.Store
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
			r.stores = append(r.stores, segment.NewStore(vfs.Default, parent))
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
	for _, store := range r.stores {
		if !store.HasIntact(digest) {
			continue
		} else if target.Link(digest, store) == nil {
			return nil
		}
		return target.Fetch(digest, []segment.Source{store.CopyTo}, segment.Unpaced)
	}
	return fmt.Errorf("segment %s: %w", digest, segment.ErrMissing)
}
