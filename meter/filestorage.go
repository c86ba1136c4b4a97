//go:build unix

package meter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	stateFileName = "meter.state"
	// The temporary file has a fixed name, so that the next commit overwrites
	// the copy of the private key that a crash can leave behind.
	temporaryFileName = "meter.state.tmp"
)

// FileStorage is a Storage in one checksummed file, which every commit replaces
// atomically. With a single file, no partial loss can keep the private key and
// drop the record of what was sent under it.
type FileStorage struct {
	directory *os.File // holds the exclusive lock
	content   MemoryStorage
}

// OpenFileStorage opens the storage in directory, which must exist, and locks
// it against other processes until Close.
func OpenFileStorage(directory string) (*FileStorage, error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	storage := &FileStorage{directory: handle}
	if err := storage.lockAndLoad(); err != nil {
		return nil, errors.Join(fmt.Errorf("state directory %s: %w", directory, err), handle.Close())
	}
	return storage, nil
}

func (s *FileStorage) lockAndLoad() error {
	if err := unix.Flock(int(s.directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("locked by another meter process")
	} else if err != nil {
		return err
	}
	// A previous process may have died between its rename and its fsync. What it
	// wrote must be durable before this process sends it.
	if err := s.directory.Sync(); err != nil {
		return err
	}
	return readStateFile(s.directory.Name(), &s.content)
}

// readStateFile leaves content empty if directory has no state file.
func readStateFile(directory string, content *MemoryStorage) error {
	data, err := os.ReadFile(filepath.Join(directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return content.UnmarshalBinary(data)
}

// ReadPublicKey is LoadPublicKey for the FileStorage in directory. It takes no
// lock, so it works while a meter runs.
func ReadPublicKey(directory string) (PublicKey, error) {
	var content MemoryStorage
	if err := readStateFile(directory, &content); err != nil {
		return PublicKey{}, fmt.Errorf("state directory %s: %w", directory, err)
	}
	return LoadPublicKey(&content)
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
	if err := s.replaceFile(next.encodeEntries()); err != nil {
		return errors.Join(err, s.Close())
	}
	s.content = next
	return nil
}

func (s *FileStorage) replaceFile(data []byte) error {
	temporaryPath := filepath.Join(s.directory.Name(), temporaryFileName)
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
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
	err := s.directory.Close()
	*s = FileStorage{}
	return err
}
