package meter

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// In 12 hours, time synchronization slews the host's clocks by one hour. The host is then suspended for two.
func TestHostTimerIgnoresASlewAndCountsASuspension(t *testing.T) {
	original, clocks := readClock, map[int32]time.Duration{}
	t.Cleanup(func() { readClock = original })
	readClock = func(id int32) time.Duration { return time.Minute + clocks[id] }
	first := startHostTimer()
	clocks[unix.CLOCK_MONOTONIC_RAW] = 12 * time.Hour
	clocks[unix.CLOCK_MONOTONIC], clocks[unix.CLOCK_BOOTTIME] = 13*time.Hour, 15*time.Hour
	elapsed, restarted := first.readTime().Monotonic, startHostTimer()
	if expected := 14 * time.Hour; elapsed != expected || restarted.origin-first.origin != expected {
		t.Errorf("%s have elapsed, and %s for a new process, expected %s",
			elapsed, restarted.origin-first.origin, expected)
	}
}
