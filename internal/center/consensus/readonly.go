package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readOnlyFS lets Pebble open a directory that cannot be written, as on a rescued disk.
type readOnlyFS struct{ vfs.FS }

// Lock falls back to a read lock, which needs no write access, and still conflicts with the lock of a running node.
func (r readOnlyFS) Lock(name string) (io.Closer, error) {
	lock, err := r.FS.Lock(name)
	if !errors.Is(err, unix.EROFS) && !errors.Is(err, fs.ErrPermission) {
		return lock, err
	}
	file, err := r.Open(name)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", name, err), file.Close())
	}
	return file, nil
}
