package simnode

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// wrapDisk applies Conditions.DiskFull and Conditions.SyncDelay to disk.
func (e *environment) wrapDisk(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		conditions := e.current.Load()
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			time.Sleep(conditions.SyncDelay)
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if conditions.DiskFull {
				return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
		default:
		}
		return nil
	}))
}
