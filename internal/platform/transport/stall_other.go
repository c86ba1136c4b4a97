//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// setStallTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func setStallTimeout(syscall.Conn, time.Duration) error { return nil }
