//go:build unix

package meter

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/platform/filelock"
)

// stateDirectory is the file system of a FileStorage. After any error, readFile may
// return data that is not durable, and that no later sync makes durable: Linux marks a
// page clean when its writeback fails.
type stateDirectory interface {
	readFile(name string) ([]byte, error)
	// createFile creates or truncates a file.
	createFile(name string) (durableFile, error)
	// renameFile is atomic, and durable if it returns nil.
	renameFile(oldName, newName string) error
	io.Closer
}

// durableFile is a file whose WriteAt is durable if it returns nil.
type durableFile interface {
	io.WriterAt
	io.Closer
}

// lockedDirectory is an open directory that holds the exclusive lock.
type lockedDirectory struct{ *filelock.Lock }

func (d lockedDirectory) readFile(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.Name(), name))
}

func (d lockedDirectory) createFile(name string) (durableFile, error) {
	file, err := os.OpenFile(filepath.Join(d.Name(), name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|unix.O_DSYNC, 0o600)
	if err != nil {
		return nil, err
	}
	// A command that root runs must leave the state readable for the meter's own user.
	var state unix.Stat_t
	if os.Geteuid() == 0 && unix.Stat(filepath.Join(d.Name(), stateFileName), &state) == nil && state.Uid != 0 {
		if err := file.Chown(int(state.Uid), int(state.Gid)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func (d lockedDirectory) renameFile(oldName, newName string) error {
	if err := os.Rename(filepath.Join(d.Name(), oldName), filepath.Join(d.Name(), newName)); err != nil {
		return err
	}
	return d.Sync()
}
