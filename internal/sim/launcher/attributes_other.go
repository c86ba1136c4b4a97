//go:build !linux

package launcher

import (
	"os/exec"
	"syscall"
)

// newProcessAttributes puts a node in its own process group, so that Ctrl-C
// reaches only the simulator.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func lowerOwnPriority(niceness int) { _ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, niceness) }

func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
