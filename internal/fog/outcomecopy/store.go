package outcomecopy

// A file is a sequence of size-delimited rpc.OutcomeCopy messages, and needs no checksum because the center
// authenticates each. Its name has the center's latest interval at their arrival, and an ID of the process, so that
// nothing is appended after a write that a crash has interrupted.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	directoryName = "outcomes"
	// fileNameFormat ends with the version of the file format.
	fileNameFormat = "%010d-%016x.v1"
)

// store is the directory of copies. It is safe for concurrent use.
type store struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	processID uint64

	// queueMutex is never held during I/O.
	queueMutex     sync.Mutex
	queue          []*rpc.OutcomeCopy
	latestInterval uint32

	fileMutex sync.Mutex
	// names lists the files in ascending order.
	names []string
}

// HasCopies reports whether a fog node has stored a copy in dataDirectory.
func HasCopies(dataDirectory string) bool {
	entries, _ := os.ReadDir(filepath.Join(dataDirectory, directoryName)) // openStore reports an error.
	return len(entries) > 0
}

func openStore(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) (*store, error) {
	s := &store{
		fs: fileSystem, directory: fileSystem.PathJoin(dataDirectory, directoryName), logger: logger,
		processID: rand.Uint64(),
	}
	createErr := s.fs.MkdirAll(s.directory, 0o700)
	names, listErr := s.fs.List(s.directory)
	if err := errors.Join(createErr, listErr, s.syncDirectory(dataDirectory)); err != nil {
		return nil, fmt.Errorf("open %s: %w", s.directory, err)
	}
	s.names = slices.DeleteFunc(names, func(name string) bool {
		_, err := fmt.Sscanf(name, fileNameFormat, new(uint32), new(uint64))
		return err != nil
	})
	slices.Sort(s.names)
	return s, nil
}

func (s *store) queueCopies(latestInterval uint32, copies []*rpc.OutcomeCopy) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.queue, s.latestInterval = append(s.queue, copies...), max(s.latestInterval, latestInterval)
}

// flushQueue returns nil once the queued copies are durable.
func (s *store) flushQueue() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.queueMutex.Lock()
	copies, name := s.queue, fmt.Sprintf(fileNameFormat, s.latestInterval, s.processID)
	s.queue = nil
	s.queueMutex.Unlock()
	if len(copies) == 0 {
		return nil
	}
	err := s.appendCopies(name, copies)
	if index, exists := slices.BinarySearch(s.names, name); !exists && err == nil {
		s.names, err = slices.Insert(s.names, index, name), s.syncDirectory(s.directory)
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", s.directory, err)
	}
	return nil
}

func (s *store) appendCopies(name string, copies []*rpc.OutcomeCopy) error {
	var content bytes.Buffer
	for _, sealed := range copies {
		if _, err := protodelim.MarshalTo(&content, sealed); err != nil {
			return err
		}
	}
	file, err := s.fs.OpenReadWrite(s.fs.PathJoin(s.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(content.Bytes(), info.Size())
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (s *store) syncDirectory(path string) error {
	directory, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// deleteExpired counts the center's intervals, so that no clock can expire a copy.
func (s *store) deleteExpired(latestInterval, retainedCount uint32) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	firstName := fmt.Sprintf(fileNameFormat, latestInterval-min(latestInterval, retainedCount), 0)
	expiredCount, _ := slices.BinarySearch(s.names, firstName)
	if expiredCount == 0 {
		return nil
	}
	for _, name := range s.names[:expiredCount] {
		if err := s.fs.RemoveAll(s.fs.PathJoin(s.directory, name)); err != nil {
			return err
		}
	}
	s.names = s.names[expiredCount:]
	return s.syncDirectory(s.directory)
}

// readCopies returns the readable copies of the intervals in held.
func (s *store) readCopies(held *rpc.HeldRange) (copies []*rpc.OutcomeCopy) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	for _, name := range s.names {
		err := s.scanFile(name, func(sealed *rpc.OutcomeCopy) {
			if held.GetFrom() <= sealed.Interval && sealed.Interval < held.GetTo() {
				copies = append(copies, sealed)
			}
		})
		if !errors.Is(err, io.EOF) {
			s.logger.Warn("cannot read all outcome copies of a file", "file", name, "error", err)
		}
	}
	return copies
}

// scanFile returns io.EOF if the file is intact.
func (s *store) scanFile(name string, visit func(*rpc.OutcomeCopy)) error {
	file, err := s.fs.Open(s.fs.PathJoin(s.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := bufio.NewReader(file); ; {
		sealed := &rpc.OutcomeCopy{}
		if err := protodelim.UnmarshalFrom(reader, sealed); err != nil {
			return err
		}
		visit(sealed)
	}
}
