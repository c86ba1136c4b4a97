//go:build !linux && !darwin

package meter

import "time"

var startedAt = time.Now()

func readSteadiestTimer() time.Duration { return time.Since(startedAt) }

// convertRawTime has no raw timer on this platform, so every value means the present.
func convertRawTime(now Time, _ time.Duration) time.Duration { return now.Monotonic }
