package launcher

import "syscall"

// newProcessAttributes puts a node in its own process group, so that Ctrl-C
// reaches only the simulator, and has the kernel kill it with its parent.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
