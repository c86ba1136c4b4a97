// Package recordfile reads and writes immutable files of numbered records. A file may be far larger than memory, and
// a reader loads only the records that it needs.
//
//	first line
//	records
//	manifest    for each record: uint64 key, uint32 size, SHA-256
//	uint32 record count
//	Digest      SHA-256 of the first line, the manifest and the count
//
// Invariants:
//   - A record is returned only if it matches the manifest, so the Digest names everything that a reader sees.
//   - Write refuses what Open would, and replaces a file atomically.
package recordfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"fogsum.example/fogsum/internal/platform/atomicfile"
)

const (
	manifestEntrySize = 8 + 4 + sha256.Size
	trailerSize       = 4 + sha256.Size
	writeBufferSize   = 1 << 20
)

// MaxRecordSize is the limit of a protobuf message. A test lowers it.
var MaxRecordSize = math.MaxInt32

// Digest identifies the content of a file. Two people can compare it to confirm that they hold the same one.
type Digest [sha256.Size]byte

// location says where a record is. Its content is data if file is nil.
type location struct {
	file   *os.File
	offset int64
	size   int
	hash   Digest
	data   []byte
}

func (l *location) readContent() ([]byte, error) {
	if l.file == nil {
		return l.data, nil
	}
	data := make([]byte, l.size)
	if _, err := l.file.ReadAt(data, l.offset); err != nil {
		return nil, err
	} else if sha256.Sum256(data) != l.hash {
		return nil, DescribeDamage(l.file.Name())
	}
	return data, nil
}

// DescribeDamage returns the error for a file that does not match its checksum.
func DescribeDamage(path string) error {
	return fmt.Errorf("%s is truncated or corrupt: its checksum does not match", path)
}

// readManifest returns the records of file, which starts with firstLine.
func readManifest(file *os.File, firstLine []byte) (records map[uint64]*location, digest Digest, err error) {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, digest, err
	}
	offset, trailer := int64(len(firstLine)), make([]byte, trailerSize)
	if end -= trailerSize; end < offset {
		return nil, digest, DescribeDamage(file.Name())
	} else if _, err := file.ReadAt(trailer, end); err != nil {
		return nil, digest, err
	}
	count := int64(binary.BigEndian.Uint32(trailer))
	if end -= count * manifestEntrySize; end < offset {
		return nil, digest, DescribeDamage(file.Name())
	}
	// The count is not verified yet, so it must not size an allocation.
	hash, section := sha256.New(), io.NewSectionReader(file, end, count*manifestEntrySize+4)
	if _, err := io.Copy(hash, io.MultiReader(bytes.NewReader(firstLine), section)); err != nil {
		return nil, digest, err
	} else if !bytes.Equal(hash.Sum(nil), trailer[4:]) {
		return nil, digest, DescribeDamage(file.Name())
	}
	manifest := make([]byte, count*manifestEntrySize)
	if _, err := file.ReadAt(manifest, end); err != nil {
		return nil, digest, err
	}
	records = make(map[uint64]*location, count)
	for entry := range slices.Chunk(manifest, manifestEntrySize) {
		size := int64(binary.BigEndian.Uint32(entry[8:]))
		if size > int64(MaxRecordSize) {
			return nil, digest, DescribeDamage(file.Name())
		}
		records[binary.BigEndian.Uint64(entry)] = &location{
			file: file, offset: offset, size: int(size), hash: Digest(entry[12:]),
		}
		offset += size
	}
	if digest = computeDigest(firstLine, manifest); offset != end || int64(len(records)) != count ||
		digest != Digest(trailer[4:]) {
		return nil, digest, DescribeDamage(file.Name())
	}
	return records, digest, nil
}

func computeDigest(firstLine, manifest []byte) Digest {
	count := binary.BigEndian.AppendUint32(nil, uint32(len(manifest)/manifestEntrySize))
	return sha256.Sum256(slices.Concat(firstLine, manifest, count))
}

// Writer appends the records of a new file.
type Writer struct {
	path     string
	output   *bufio.Writer
	manifest []byte
	hasKey   map[uint64]bool
}

// Add appends a record.
func (w *Writer) Add(key uint64, data []byte) error {
	return w.addHashed(key, data, sha256.Sum256(data))
}

func (w *Writer) addHashed(key uint64, data []byte, hash Digest) error {
	if len(data) > MaxRecordSize {
		return fmt.Errorf("%s: a record has %d bytes, expected at most %d", w.path, len(data), MaxRecordSize)
	} else if w.hasKey[key] {
		return fmt.Errorf("%s: two records have the key %#x", w.path, key)
	}
	w.hasKey[key] = true
	w.manifest = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(w.manifest, key), uint32(len(data)))
	w.manifest = append(w.manifest, hash[:]...)
	_, err := w.output.Write(data)
	return err
}

// Write atomically and durably creates or replaces the file at path, with the records that write adds.
func Write(path string, firstLine []byte, write func(*Writer) error) (digest Digest, err error) {
	err = atomicfile.Stream(path, 0o644, func(output io.Writer) error {
		w := &Writer{path: path, output: bufio.NewWriterSize(output, writeBufferSize), hasKey: map[uint64]bool{}}
		_, _ = w.output.Write(firstLine) // Flush repeats the first error.
		if err := write(w); err != nil {
			return err
		}
		digest = computeDigest(firstLine, w.manifest)
		_, _ = w.output.Write(append(binary.BigEndian.AppendUint32(w.manifest, uint32(len(w.hasKey))), digest[:]...))
		return w.output.Flush()
	})
	return digest, err
}
