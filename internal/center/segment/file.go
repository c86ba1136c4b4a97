package segment

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The measurements behind these are in journal/history-segments.md.
const (
	blockBytes      = 4 << 10
	indexBlockBytes = 8 << 10
	// syncBytes limits dirty pages, which would delay the fsyncs of the Raft log.
	syncBytes = 1 << 20
)

// Digest is the SHA-256 of a segment's records: of each key and value in ascending order, each after its length
// as a uvarint. It does not depend on the file's compression or table format, so every release computes the same.
type Digest [sha256.Size]byte

// String returns the name of the segment's file.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ParseDigest converts a digest in a message.
func ParseDigest(encoded []byte) (Digest, error) {
	if len(encoded) != sha256.Size {
		return Digest{}, fmt.Errorf("digest has %d bytes, expected %d", len(encoded), sha256.Size)
	}
	return Digest(encoded), nil
}

// AddFunc takes the records of a segment in ascending order of key. It does not retain its arguments.
type AddFunc = func(key, value []byte) error

type recordHash struct {
	hash   hash.Hash
	buffer []byte
}

func newRecordHash() *recordHash { return &recordHash{hash: sha256.New()} }

func (h *recordHash) addRecord(key, value []byte) {
	h.buffer = append(binary.AppendUvarint(h.buffer[:0], uint64(len(key))), key...)
	h.buffer = append(binary.AppendUvarint(h.buffer, uint64(len(value))), value...)
	h.hash.Write(h.buffer)
}

func (h *recordHash) getDigest() Digest { return Digest(h.hash.Sum(nil)) }

// digestProperty is the table property with the Digest. The checksums of the blocks cannot show that a whole file
// has another segment's name.
const digestProperty = "fogsum.digest"

// digestCollector writes digestProperty. Pebble calls the embedded methods only for range keys and suffix rewrites.
type digestCollector struct {
	sstable.BlockPropertyCollector
	records *recordHash
}

func (digestCollector) Name() string                                   { return digestProperty }
func (digestCollector) AddPointKey(sstable.InternalKey, []byte) error  { return nil }
func (digestCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (digestCollector) AddPrevDataBlockToIndexBlock()                  {}
func (digestCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }

func (c digestCollector) FinishTable(buffer []byte) ([]byte, error) {
	return c.records.hash.Sum(buffer), nil
}

// writeTable writes the records of build to file, which it syncs and closes.
func writeTable(file vfs.File, build func(AddFunc) error) (Digest, error) {
	records := newRecordHash()
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, DisableValueBlocks: true, Compression: sstable.SnappyCompression,
		BlockSize: blockBytes, IndexBlockSize: indexBlockBytes,
		BlockPropertyCollectors: []func() sstable.BlockPropertyCollector{
			func() sstable.BlockPropertyCollector { return digestCollector{records: records} },
		},
	})
	err := build(func(key, value []byte) error {
		records.addRecord(key, value)
		return writer.Set(key, value)
	})
	return records.getDigest(), errors.Join(err, writer.Close())
}

// table is an open file. It implements keyvalue.Table.
type table struct {
	reader   *sstable.Reader
	iterator sstable.Iterator
	// wrapError converts a failure of a read.
	wrapError func(error) error
}

// newReader converts a panic to an error. The footer has no checksum, and Pebble panics if that states a later format.
func newReader(file sstable.ReadableFile) (_ *sstable.Reader, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("invalid footer: %v", cause)
		}
	}()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	return sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
}

// openTable closes file if it fails, as it does for a file that was written with another digest than expected.
func openTable(file sstable.ReadableFile, expected Digest, wrapError func(error) error) (*table, error) {
	reader, err := newReader(file)
	if err != nil {
		return nil, wrapError(errors.Join(err, file.Close()))
	}
	t := &table{reader: reader, wrapError: wrapError}
	// Pebble puts the collector's number before the value.
	if !strings.HasSuffix(t.reader.UserProperties[digestProperty], string(expected[:])) {
		err = errors.New("it has the content of another file")
	} else {
		t.iterator, err = t.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	}
	if err != nil {
		return nil, wrapError(errors.Join(err, t.reader.Close()))
	}
	return t, nil
}

func (t *table) Get(key []byte) (value []byte, found bool, err error) {
	err = t.Scan(key, nil, func(storedKey, stored []byte) bool {
		if found = bytes.Equal(storedKey, key); found {
			value = bytes.Clone(stored)
		}
		return false
	})
	return value, found, err
}

func (t *table) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	for record := t.iterator.SeekGE(lower, 0); record != nil; record = t.iterator.Next() {
		value, _, err := record.Value(nil)
		if err != nil {
			return t.wrapError(err)
		} else if upper != nil && bytes.Compare(record.K.UserKey, upper) >= 0 || !visit(record.K.UserKey, value) {
			return nil
		}
	}
	if err := t.iterator.Error(); err != nil {
		return t.wrapError(err)
	}
	return nil
}

func (t *table) Close() error {
	_ = t.iterator.Close() // It only repeats the error of a read.
	return t.reader.Close()
}

// verifyRecords reads every record of t. It calls pace with the size of each, and returns its error.
func (t *table) verifyRecords(expected Digest, pace PaceFunc) (err error) {
	records := newRecordHash()
	scanErr := t.Scan(nil, nil, func(key, value []byte) bool {
		records.addRecord(key, value)
		err = pace(len(key) + len(value))
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil && records.getDigest() != expected {
		return t.wrapError(fmt.Errorf("its records have the digest %s", records.getDigest()))
	}
	return err
}
