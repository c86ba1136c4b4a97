// Package segment stores the center's sealed history: immutable sets of records, each in a Pebble table file that is
// named by its digest. It does not interpret the records. docs/history.md describes their life.
//
// Invariants:
//   - A file gets its name only after it has been synced, read back and compared with that name.
//   - A damaged file stays until an intact one replaces it, because its other blocks are still readable.
//   - A read returns the stored records or an error. Every block has a CRC-32C, and the file states its digest.
package segment

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

const (
	// DirectoryName is that of the segments in a data directory, an archive or a backup.
	DirectoryName = "segments"
	partialSuffix = ".partial"
)

var (
	// ErrMissing means that a store has no file for a digest.
	ErrMissing = errors.New("the file is missing")
	// ErrDamaged means that a file is unreadable, or does not match its digest.
	ErrDamaged = errors.New("the file is damaged")
)

// Store is a directory of segments, which it creates with the first. It is safe for concurrent use.
type Store struct {
	fs           vfs.FS
	parent, path string
	// damaged has a key for each Digest whose file has failed a read since it was written. The value is an
	// *atomic.Uint64, the number of times that FetchOrMerge has found no intact copy.
	damaged sync.Map
}

// NewStore returns the store in the subdirectory DirectoryName of parent.
func NewStore(fileSystem vfs.FS, parent string) *Store {
	return &Store{fs: fileSystem, parent: parent, path: fileSystem.PathJoin(parent, DirectoryName)}
}

// GetPath returns the file of a segment.
func (s *Store) GetPath(digest Digest) string { return s.fs.PathJoin(s.path, digest.String()) }

// IsDamaged reports whether a read of the segment's current file has failed.
func (s *Store) IsDamaged(digest Digest) bool {
	_, isDamaged := s.damaged.Load(digest)
	return isDamaged
}

// GetIntactSize returns the size of a segment's file, unless that is missing or known to be damaged.
func (s *Store) GetIntactSize(digest Digest) (size int64, isIntact bool) {
	info, err := s.fs.Stat(s.GetPath(digest))
	if err != nil || s.IsDamaged(digest) {
		return 0, false
	}
	return info.Size(), true
}

// HasIntact reports whether the file of a segment exists, and is not known to be damaged.
func (s *Store) HasIntact(digest Digest) bool {
	_, isIntact := s.GetIntactSize(digest)
	return isIntact
}

// OpenFile returns the bytes of a segment.
func (s *Store) OpenFile(digest Digest) (vfs.File, error) {
	file, err := s.fs.Open(s.GetPath(digest))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("segment %s: %w", digest, ErrMissing)
	}
	return file, err
}

func (s *Store) openTable(digest Digest) (*table, error) {
	file, err := s.OpenFile(digest)
	if err != nil {
		return nil, err
	}
	return openTable(file, digest, func(err error) error {
		s.damaged.LoadOrStore(digest, new(atomic.Uint64))
		return describeDamage(digest, err)
	})
}

func describeDamage(digest Digest, err error) error {
	return fmt.Errorf("segment %s: %w: %w", digest, ErrDamaged, err)
}

// OpenSegment implements ledger.SegmentOpener.
func (s *Store) OpenSegment(encodedDigest []byte) (keyvalue.Table, error) {
	digest, err := ParseDigest(encodedDigest)
	if err != nil {
		return nil, err
	}
	opened, err := s.openTable(digest)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Verify compares all records of a segment with its digest, and updates IsDamaged.
func (s *Store) Verify(digest Digest, pace PaceFunc) error {
	opened, err := s.openTable(digest)
	if err != nil {
		return err
	}
	if err = errors.Join(opened.verifyRecords(digest, pace), opened.Close()); err == nil {
		s.damaged.Delete(digest)
	}
	return err
}

// Write stores the records that build adds as a segment.
func (s *Store) Write(build func(AddFunc) error, pace PaceFunc) (Digest, error) {
	return s.addFile(pace, func(file vfs.File) (Digest, error) { return writePacedTable(file, build, pace) })
}

func writePacedTable(file vfs.File, build func(AddFunc) error, pace PaceFunc) (Digest, error) {
	return writeTable(file, func(add AddFunc) error {
		return build(func(key, value []byte) error {
			if err := pace(len(key) + len(value)); err != nil {
				return err
			}
			return add(key, value)
		})
	})
}

// Receive stores the file that download writes, if that is the segment digest.
func (s *Store) Receive(digest Digest, download func(io.Writer) error, pace PaceFunc) error {
	_, err := s.addFile(pace, func(file vfs.File) (Digest, error) {
		return digest, errors.Join(download(newPacedWriter(file, pace)), file.Sync(), file.Close())
	})
	return err
}

func newPacedWriter(output io.Writer, pace PaceFunc) io.Writer {
	return writerFunc(func(data []byte) (int, error) {
		if err := pace(len(data)); err != nil {
			return 0, err
		}
		return output.Write(data)
	})
}

// CopyTo is the Source for s.
func (s *Store) CopyTo(digest Digest, output io.Writer) error {
	file, err := s.OpenFile(digest)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(output, file)
	return err
}

// Link adds a hard link to the file of source, which is on the same file system. Unlike the other methods it trusts
// that file's name, so its duration does not depend on the size.
func (s *Store) Link(digest Digest, source *Store) error {
	if err := s.createDirectory(); err != nil {
		return err
	} else if err := s.fs.Link(source.GetPath(digest), s.GetPath(digest)); err != nil {
		return err
	}
	return s.syncDirectory(s.path)
}

// addFile calls write, which syncs and closes its argument, and names that file if it has the returned digest.
func (s *Store) addFile(pace PaceFunc, write func(vfs.File) (Digest, error)) (digest Digest, err error) {
	if err := s.createDirectory(); err != nil {
		return digest, err
	}
	path, file, err := s.createPartial()
	if err != nil {
		return digest, err
	}
	defer func() {
		if err != nil {
			_ = s.fs.Remove(path) // DeletePartial takes what remains.
		}
	}()
	if digest, err = write(file); err != nil {
		return digest, err
	}
	if file, err = s.fs.Open(path); err != nil {
		return digest, err
	}
	written, err := openTable(file, digest, func(err error) error { return describeDamage(digest, err) })
	if err != nil {
		return digest, err
	} else if err := errors.Join(written.verifyRecords(digest, pace), written.Close()); err != nil {
		return digest, err
	} else if err := s.fs.Rename(path, s.GetPath(digest)); err != nil {
		return digest, err
	}
	s.damaged.Delete(digest)
	return digest, s.syncDirectory(s.path)
}

func (s *Store) createPartial() (path string, _ vfs.File, _ error) {
	path = s.fs.PathJoin(s.path, rand.Text()+partialSuffix)
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, err
	}
	return path, vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes}), nil
}

func (s *Store) createDirectory() error {
	if err := s.fs.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	return s.syncDirectory(s.parent)
}

// Sync makes the names of all files durable. A process may have been killed between a rename and its fsync.
func (s *Store) Sync() error {
	if _, err := s.fs.Stat(s.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return s.syncDirectory(s.path)
}

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s *Store) listNames() ([]string, error) {
	names, err := s.fs.List(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// ListDigests returns the segments that have a file, in any order.
func (s *Store) ListDigests() (digests []Digest, err error) {
	names, err := s.listNames()
	for _, name := range names {
		if decoded, err := hex.DecodeString(name); err == nil && len(decoded) == len(Digest{}) {
			digests = append(digests, Digest(decoded))
		}
	}
	return digests, err
}

// Delete removes the file of a segment. A reader that has opened it is not affected.
func (s *Store) Delete(digest Digest) error {
	s.damaged.Delete(digest)
	return s.fs.Remove(s.GetPath(digest))
}

// DeletePartial removes the files of interrupted writes. No write may be in progress.
func (s *Store) DeletePartial() error {
	names, err := s.listNames()
	for _, name := range names {
		if strings.HasSuffix(name, partialSuffix) {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.path, name)))
		}
	}
	return err
}
