//go:build unix

package meter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/meter/internal/state"
)

const (
	stateFileName = "meter.state"
	// The temporary file has a fixed name, so that the next commit overwrites
	// the copy of the private key that a crash can leave behind.
	temporaryFileName = "meter.state.tmp"
)

// FileStorage is a Storage in one checksummed file. A small commit writes within one
// 512-byte sector of each of the two copies of its log, and any other replaces the
// file. With a single file, no partial loss can keep the private key and
// drop the record of what was sent under it.
type FileStorage struct {
	directory stateDirectory
	content   MemoryStorage
	// file is nil until the first commit to a new storage.
	file   durableFile
	logEnd logPosition
}

// OpenFileStorage opens the storage in directory, which must exist, and locks
// it against other processes until Close. It writes the state file anew.
func OpenFileStorage(directory string) (*FileStorage, error) {
	handle, err := filelock.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	storage := &FileStorage{directory: lockedDirectory{handle}}
	if err := storage.loadFile(); err != nil {
		return nil, errors.Join(fmt.Errorf("state directory %s: %w", directory, err), storage.Close())
	}
	return storage, nil
}

func (s *FileStorage) loadFile() error {
	data, err := s.directory.readFile(stateFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := decodeStateFile(data, &s.content); err != nil {
		return err
	}
	// The last commit of a previous process may be in the page cache only. If its sync
	// failed, another sync would succeed without writing it. The meter would then send
	// a share response, forget it at a power failure, and answer a second time.
	return s.replaceFile(&s.content)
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
	data, err := os.ReadFile(filepath.Join(directory, stateFileName))
	if err == nil {
		err = decodeStateFile(data, &content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return value, fmt.Errorf("state directory %s: %w", directory, err)
	}
	return load(&content)
}

// Get implements Storage.
func (s *FileStorage) Get(key uint64) []byte { return s.content.Get(key) }

// List implements Storage.
func (s *FileStorage) List(first, last uint64) []uint64 { return s.content.List(first, last) }

// Commit implements Storage. After an error the file's content is unknown, so
// the storage closes itself and must be opened again. Reads still return the earlier content.
func (s *FileStorage) Commit(changes ...Entry) error {
	if s.directory == nil {
		return fs.ErrClosed
	}
	next := state.CopyWithChanges(&s.content, changes)
	if err := s.writeChanges(changes, &next); err != nil {
		confirmed := s.content
		err = errors.Join(err, s.Close())
		s.content = confirmed
		return err
	}
	s.content = next
	return nil
}

func (s *FileStorage) writeChanges(changes []Entry, content *MemoryStorage) error {
	data, offset := s.logEnd.encodeCommit(changes)
	if data == nil || slices.ContainsFunc(changes, func(change Entry) bool { return change.Purge }) {
		return s.replaceFile(content)
	}
	if _, err := s.file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	_, err := s.file.WriteAt(data, int64(offset+logSize))
	return err
}

func (s *FileStorage) replaceFile(content *MemoryStorage) error {
	file, err := s.directory.createFile(temporaryFileName)
	if err != nil {
		return err
	}
	s.closeFile()
	data, logEnd := encodeStateFile(content)
	s.file, s.logEnd = file, logEnd
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return s.directory.renameFile(temporaryFileName, stateFileName)
}

func (s *FileStorage) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // It has no unwritten data.
	}
}

// Close releases the lock. A closed storage is empty and refuses commits.
func (s *FileStorage) Close() error {
	if s.directory == nil {
		return nil
	}
	s.closeFile()
	err := s.directory.Close()
	*s = FileStorage{}
	return err
}
