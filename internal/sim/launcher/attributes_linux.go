package launcher

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes puts a node in its own process group, so that Ctrl-C
// reaches only the simulator, and has the kernel kill it with its parent.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// lowerOwnPriority sets the niceness of each thread, which Linux keeps separately.
// If it fails, only latency suffers.
func lowerOwnPriority(niceness int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
	}
}

// startWithTimerSlack gives the process the TimerSlackNSec of the fog node's
// systemd unit, which it inherits from the starting thread.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(4*time.Millisecond), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
