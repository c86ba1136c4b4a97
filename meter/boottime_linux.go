package meter

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSuspendedTime returns the time for which the host has been suspended since it booted.
func readSuspendedTime() time.Duration {
	// In this order, a delay between both readings cannot pass for a suspension.
	return readClock(unix.CLOCK_BOOTTIME) - readClock(unix.CLOCK_MONOTONIC)
}
