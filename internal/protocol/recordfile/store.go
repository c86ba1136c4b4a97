package recordfile

import (
	"crypto/sha256"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A Store keeps up to maxBufferedSize bytes of its changes in memory, and beyond that those under maxSmallSize.
const maxBufferedSize, maxSmallSize = 64 << 20, 1 << 10

// readAheadCount is the number of chunks that WriteFile reads at once.
const readAheadCount = 4

// Store holds the records of a file, and changes that only WriteFile makes durable. It is safe for concurrent use.
type Store struct {
	// files is shared with the clones.
	files   *files
	mutex   sync.RWMutex
	records map[uint64]*location
}

type files struct {
	base *os.File

	mutex            sync.Mutex
	scratchDirectory string
	// scratch is nil until it is needed. It has no name, so a crash leaves no uncommitted record behind.
	scratch                   *os.File
	scratchSize, bufferedSize int64
}

// NewStore returns an empty store. Large changes go to a temporary file in scratchDirectory, unless that is "".
func NewStore(scratchDirectory string) *Store {
	return &Store{files: &files{scratchDirectory: scratchDirectory}, records: map[uint64]*location{}}
}

// Open is NewStore with the records of file, which starts with firstLine. Unless it fails, Close closes file.
func Open(file *os.File, firstLine []byte, scratchDirectory string) (*Store, Digest, error) {
	records, digest, err := readManifest(file, firstLine)
	if err != nil {
		return nil, digest, err
	}
	return &Store{files: &files{base: file, scratchDirectory: scratchDirectory}, records: records}, digest, nil
}

// Close ends the use of s and of its clones.
func (s *Store) Close() (err error) {
	for _, file := range []*os.File{s.files.base, s.files.scratch} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// Clone returns a store with the same records, whose changes s does not see.
func (s *Store) Clone() *Store {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &Store{files: s.files, records: maps.Clone(s.records)}
}

func (s *Store) findRecord(key uint64) *location {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if record := s.records[key]; record != nil {
		return record
	}
	return &location{}
}

// Get returns a record, which is empty if it is absent. The caller must not modify it.
func (s *Store) Get(key uint64) ([]byte, error) { return s.findRecord(key).readContent() }

// GetSize returns the length of the result of Get.
func (s *Store) GetSize(key uint64) int { return s.findRecord(key).size }

// ListKeys returns the keys in ascending order.
func (s *Store) ListKeys() []uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.records))
}

// Put adds or replaces a record. The caller must not modify data afterwards.
func (s *Store) Put(key uint64, data []byte) error {
	record := &location{size: len(data), hash: sha256.Sum256(data), data: data}
	if err := s.files.spillRecord(record); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records[key] = record
	return nil
}

// spillRecord moves the data of record to the scratch file, unless it may stay in memory.
func (f *files) spillRecord(record *location) (err error) {
	if f.scratchDirectory == "" || record.size < maxSmallSize {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.bufferedSize += int64(record.size); f.bufferedSize <= maxBufferedSize {
		return nil
	}
	if f.scratch == nil {
		if f.scratch, err = os.CreateTemp(f.scratchDirectory, ".scratch-"); err != nil {
			return err
		} else if err := os.Remove(f.scratch.Name()); err != nil {
			return err
		}
	}
	_, err = f.scratch.WriteAt(record.data, f.scratchSize)
	record.file, record.offset, record.data = f.scratch, f.scratchSize, nil
	f.scratchSize += int64(record.size)
	return err
}

// WriteFile is Write for the records of s. It verifies each, so it copies no damage. s stays usable.
func (s *Store) WriteFile(path string, firstLine []byte) (Digest, error) {
	return Write(path, firstLine, func(w *Writer) (err error) {
		// The next chunks are read and verified during the write of one.
		chunks := make(chan func() error, readAheadCount)
		go func() {
			defer close(chunks)
			var keys []uint64
			size, allKeys := 0, s.ListKeys()
			for index, key := range allKeys {
				keys, size = append(keys, key), size+s.GetSize(key)
				if size >= writeBufferSize || index == len(allKeys)-1 {
					chunks <- s.startCopy(w, keys)
					keys, size = nil, 0
				}
			}
		}()
		for finishCopy := range chunks {
			if err == nil {
				err = finishCopy()
			}
		}
		return err
	})
}

// startCopy reads the records with keys in the background, and returns the function that adds them to w.
func (s *Store) startCopy(w *Writer, keys []uint64) func() error {
	contents := make([][]byte, len(keys))
	var group errgroup.Group
	group.Go(func() (err error) {
		for index := 0; index < len(keys) && err == nil; index++ {
			contents[index], err = s.Get(keys[index])
		}
		return err
	})
	return func() error {
		err := group.Wait()
		for index := 0; index < len(keys) && err == nil; index++ {
			err = w.addHashed(keys[index], contents[index], s.findRecord(keys[index]).hash)
		}
		return err
	}
}
