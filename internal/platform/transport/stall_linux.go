package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setStallTimeout closes connection once its data is unacknowledged for timeout.
func setStallTimeout(connection syscall.Conn, timeout time.Duration) error {
	socket, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
