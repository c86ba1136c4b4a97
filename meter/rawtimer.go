//go:build linux || darwin

package meter

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadRawTimer returns the time on CLOCK_MONOTONIC_RAW, from which Reading.Duration can
// be measured. The monotonic clock of package time does not suit that: Linux lets time
// synchronization change its rate. The timer restarts at a reboot.
func ReadRawTimer() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic("clock_gettime(CLOCK_MONOTONIC_RAW): " + err.Error()) // Every kernel that Go supports has it.
	}
	return time.Duration(now.Nano())
}
