package loopback

import (
	"fmt"
	"os"
	"syscall"
)

// bindPort binds the TCP port without listening. The kernel then never uses it as an
// ephemeral port, a node can still listen on it, and while none does, connections are refused.
func (r *PortReservation) bindPort(port uint16) error {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		r.locks = append(r.locks, os.NewFile(uintptr(descriptor), "reserved port"))
		err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: int(port), Addr: Address.As4()})
	}
	if err != nil {
		return fmt.Errorf("bind TCP port %d: %w", port, err)
	}
	return nil
}
