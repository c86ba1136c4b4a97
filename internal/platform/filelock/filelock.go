//go:build unix

// Package filelock gives one process the exclusive use of a directory.
package filelock

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("locked by another process")

// Lock is an open file or directory with an exclusive lock.
type Lock struct{ *os.File }

// LockDirectory opens the directory at path, and locks it until the result is closed.
func LockDirectory(path string) (*Lock, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return LockFile(directory)
}

// LockFile locks file until the result is closed. It closes file if it fails.
func LockFile(file *os.File) (*Lock, error) {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		return &Lock{file}, nil
	} else if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
}

// Close releases the lock and closes the file. Closing alone would keep the lock while a copy of the descriptor exists,
// and a child process that any goroutine starts has one from its fork until its exec.
func (l *Lock) Close() error {
	return errors.Join(unix.Flock(int(l.Fd()), unix.LOCK_UN), l.File.Close())
}
