package meter

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/meter/internal/gate"
)

// readSuspendedTime returns the time for which the host has been suspended since it booted.
func readSuspendedTime() time.Duration {
	// In this order, a delay between both readings cannot pass for a suspension.
	return readClock(unix.CLOCK_BOOTTIME) - readClock(unix.CLOCK_MONOTONIC)
}

// readBootID returns an ID of this boot, or 0 if the kernel does not give one.
func readBootID() uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(bootID) == 0 {
		return 0
	}
	return gate.HashName(string(bootID))
}
