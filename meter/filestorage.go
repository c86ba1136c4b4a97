//go:build unix

package meter

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/platform/filelock"
)

const (
	stateFileName = "meter.state"
	// The temporary file has a fixed name, so that the next commit overwrites
	// the copy of the private key that a crash can leave behind.
	temporaryFileName = "meter.state.tmp"
)

// FileStorage is a Storage in one checksummed file. A small commit writes within one
// 512-byte sector, which the device must do atomically, and any other replaces the
// file. With a single file, no partial loss can keep the private key and
// drop the record of what was sent under it.
type FileStorage struct {
	directory *os.File // holds the exclusive lock
	content   MemoryStorage
	// file is nil until the first commit to a new storage.
	file   *os.File
	logEnd logPosition
}

// OpenFileStorage opens the storage in directory, which must exist, and locks
// it against other processes until Close.
func OpenFileStorage(directory string) (*FileStorage, error) {
	handle, err := filelock.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	storage := &FileStorage{directory: handle}
	if err := storage.loadFile(); err != nil {
		return nil, errors.Join(fmt.Errorf("state directory %s: %w", directory, err), storage.Close())
	}
	return storage, nil
}

func (s *FileStorage) loadFile() (err error) {
	s.file, err = os.OpenFile(filepath.Join(s.directory.Name(), stateFileName), os.O_RDWR|unix.O_DSYNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	data, err := io.ReadAll(s.file)
	if err == nil {
		s.logEnd, err = decodeStateFile(data, &s.content)
	}
	if err != nil {
		return err
	}
	// A previous process may have died before its write or rename was durable. What
	// it wrote must be durable before this process sends it.
	return errors.Join(s.file.Sync(), s.directory.Sync())
}

// readStateFile leaves content empty if directory has no state file.
func readStateFile(directory string, content *MemoryStorage) error {
	data, err := os.ReadFile(filepath.Join(directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = decodeStateFile(data, content)
	return err
}

// ReadPublicKey is LoadPublicKey for the FileStorage in directory. It takes no
// lock, so it works while a meter runs.
func ReadPublicKey(directory string) (PublicKey, error) {
	return readUnlocked(directory, LoadPublicKey)
}

// ReadEnrollmentRecord is to LoadEnrollmentRecord as ReadPublicKey is to LoadPublicKey.
func ReadEnrollmentRecord(directory string) (EnrollmentRecord, error) {
	return readUnlocked(directory, LoadEnrollmentRecord)
}

func readUnlocked[T any](directory string, load func(Storage) (T, error)) (value T, err error) {
	var content MemoryStorage
	if err := readStateFile(directory, &content); err != nil {
		return value, fmt.Errorf("state directory %s: %w", directory, err)
	}
	return load(&content)
}

// Get implements Storage.
func (s *FileStorage) Get(key uint64) []byte { return s.content.Get(key) }

// List implements Storage.
func (s *FileStorage) List(first, last uint64) []uint64 { return s.content.List(first, last) }

// Commit implements Storage. After an error the file's content is unknown, so
// the storage closes itself and must be opened again.
func (s *FileStorage) Commit(changes ...Entry) error {
	if s.directory == nil {
		return fs.ErrClosed
	}
	next := MemoryStorage{entries: slices.Clone(s.content.entries)}
	next.applyChanges(changes)
	if err := s.writeChanges(changes, &next); err != nil {
		return errors.Join(err, s.Close())
	}
	s.content = next
	return nil
}

func (s *FileStorage) writeChanges(changes []Entry, content *MemoryStorage) error {
	data, offset := s.logEnd.encodeCommit(changes)
	if data == nil || slices.ContainsFunc(changes, func(change Entry) bool { return change.Purge }) {
		data, s.logEnd = encodeStateFile(content)
		return s.replaceFile(data)
	}
	_, err := s.file.WriteAt(data, int64(offset))
	return err
}

func (s *FileStorage) replaceFile(data []byte) (err error) {
	_ = s.file.Close() // It may be nil, and has no unwritten data.
	temporaryPath := filepath.Join(s.directory.Name(), temporaryFileName)
	if s.file, err = os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|unix.O_DSYNC, 0o600); err != nil {
		return err
	}
	if _, err := s.file.Write(data); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, filepath.Join(s.directory.Name(), stateFileName)); err != nil {
		return err
	}
	return s.directory.Sync()
}

// Close releases the lock. A closed storage is empty and refuses commits.
func (s *FileStorage) Close() error {
	if s.directory == nil {
		return nil
	}
	_ = s.file.Close()
	err := s.directory.Close()
	*s = FileStorage{}
	return err
}
