package provision

import (
	"errors"
	"time"

	"fogsum.example/fogsum/internal/platform/filelock"
)

const (
	// lockTimeout exceeds the time to rewrite a file of every node. No command holds the lock while it waits for one.
	lockTimeout       = time.Minute
	lockRetryInterval = 20 * time.Millisecond
)

// runUpdate locks the directory, reads it again into d, and calls update. Every change goes
// through it, because another command may have made one since Open. Calls must not nest.
func (d *Directory) runUpdate(update func() error) error {
	lock, err := filelock.LockDirectory(d.Path)
	for start := time.Now(); errors.Is(err, filelock.ErrLocked) && time.Since(start) < lockTimeout; {
		time.Sleep(lockRetryInterval)
		lock, err = filelock.LockDirectory(d.Path)
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := Open(d.Path)
	if err != nil {
		return err
	}
	*d = *current
	return update()
}
