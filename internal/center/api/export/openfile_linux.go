package export

import (
	"os"
	"syscall"
)

// isFileOpen reports whether a process is known to have the file at path open.
func isFileOpen(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close() // It ends the lease.
	// Linux grants a write lease only to the sole descriptor of a file.
	_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, file.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
	return errno == syscall.EAGAIN
}
