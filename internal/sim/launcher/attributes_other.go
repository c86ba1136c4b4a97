//go:build !linux

package launcher

import "syscall"

// newProcessAttributes puts a node in its own process group, so that Ctrl-C
// reaches only the simulator.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
