package segment

// Nodes that run one release write the same bytes for a segment. If every copy is damaged, each block can therefore
// be read from any copy in which its checksum holds. The result is compared with the digest, like any other file.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// mergePeriod bounds the exponential backoff of Merge, in calls.
const mergePeriod = 64

// FetchOrMerge is Fetch. If no source has an intact copy and the local one is damaged, it merges that with the files
// of mergeSources. A merge downloads every copy, so it follows ever fewer of the failures of Fetch.
func (s *Store) FetchOrMerge(digest Digest, sources, mergeSources []Source, pace PaceFunc) error {
	err := s.Fetch(digest, sources, pace)
	failureCount, isDamaged := s.damaged.Load(digest)
	if !isDamaged || !errors.Is(err, ErrLost) {
		return err
	} else if count := failureCount.(*atomic.Uint64).Add(1); bits.OnesCount64(count) > 1 && count%mergePeriod != 0 {
		return err
	} else if mergeErr := s.mergeCopies(digest, mergeSources, pace); mergeErr != nil {
		return fmt.Errorf("%w; merging the damaged copies has failed: %w", err, mergeErr)
	}
	return nil
}

// mergeCopies replaces the file of a segment with the intact blocks of that file and of those of sources.
func (s *Store) mergeCopies(digest Digest, sources []Source, pace PaceFunc) (causes error) {
	paths := []string{s.GetPath(digest)}
	for _, source := range sources {
		path, file, err := s.createPartial()
		if err != nil {
			return err
		}
		defer func() { _ = s.fs.Remove(path) }() // DeletePartial takes what remains.
		// A download that ends at an unreadable sector still has the blocks before that.
		causes = errors.Join(causes, source(digest, newPacedWriter(file, pace)), file.Close())
		paths = append(paths, path)
	}
	var copies []vfs.File
	for _, path := range paths {
		if file, err := s.fs.Open(path); err == nil {
			defer file.Close()
			copies = append(copies, file)
		}
	}
	for index := range copies {
		err := s.rewriteTable(digest, mergedFile(slices.Concat(copies[index:], copies[:index])), pace)
		if err == nil {
			return nil
		}
		causes = errors.Join(causes, err)
	}
	return cmp.Or(causes, ErrMissing)
}

// rewriteTable stores the records of input, if those are the segment digest.
func (s *Store) rewriteTable(digest Digest, input mergedFile, pace PaceFunc) error {
	opened, err := openTable(input, digest, func(err error) error { return describeDamage(digest, err) })
	if err != nil {
		return err
	}
	defer opened.Close()
	_, err = s.addFile(pace, func(file vfs.File) (Digest, error) {
		_, err := writePacedTable(file, func(add AddFunc) (addErr error) {
			scanErr := opened.Scan(nil, nil, func(key, value []byte) bool {
				addErr = add(key, value)
				return addErr == nil
			})
			return errors.Join(scanErr, addErr)
		}, pace)
		return digest, err
	})
	return err
}

// mergedFile reads copies of one file. It has the size and the footer of the first.
type mergedFile []vfs.File

// ReadAt relies on Pebble to read one block with its trailer at a time, or else the footer.
func (copies mergedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for _, file := range copies {
		if count, _ := file.ReadAt(buffer, offset); count == len(buffer) && isIntactBlock(buffer) {
			return count, nil
		}
	}
	return copies[0].ReadAt(buffer, offset)
}

func (copies mergedFile) Stat() (vfs.FileInfo, error) { return copies[0].Stat() }

// Close leaves the copies open for the next attempt.
func (mergedFile) Close() error { return nil }

// isIntactBlock reports whether data is a block, its compression type and the checksum of both.
func isIntactBlock(data []byte) bool {
	length, checksummer := len(data)-block.TrailerLen, block.Checksummer{Type: block.ChecksumTypeCRC32c}
	return length >= 0 &&
		checksummer.Checksum(data[:length], data[length]) == binary.LittleEndian.Uint32(data[length+1:])
}
