//go:build linux || darwin

package meter

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadRawTimer returns the time on CLOCK_MONOTONIC_RAW, from which Reading.Duration can
// be measured. The monotonic clock of package time does not suit that: Linux lets time
// synchronization change its rate. The timer restarts at a reboot.
func ReadRawTimer() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

func readSteadiestTimer() time.Duration { return ReadRawTimer() }

// readClock is a variable for tests, which cannot slew the system's clocks.
var readClock = func(id int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(id, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", id, err)) // Every kernel that Go supports has these clocks.
	}
	return time.Duration(now.Nano())
}

// convertRawTime returns the Time.Monotonic at which ReadRawTimer returned raw.
func convertRawTime(now Time, raw time.Duration) time.Duration {
	return now.Monotonic - (ReadRawTimer() - raw)
}
