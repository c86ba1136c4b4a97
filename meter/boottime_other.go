//go:build !linux

package meter

import "time"

func readSuspendedTime() time.Duration { return 0 }

func readBootID() uint64 { return 0 }
