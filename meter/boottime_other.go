//go:build !linux

package meter

import "time"

func readSuspendedTime() time.Duration { return 0 }

func readBootTimer() (id uint64, elapsed time.Duration) { return 0, 0 }
