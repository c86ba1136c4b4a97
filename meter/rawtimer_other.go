//go:build !linux && !darwin

package meter

import "time"

// convertRawTime has no raw timer on this platform, so every value means the present.
func convertRawTime(now Time, _ time.Duration) time.Duration { return now.Monotonic }
