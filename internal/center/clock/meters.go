package clock

// The meters' time has no vote, because a total must not close on the meters' clocks alone. It shows whether a change
// that depends on the center's time may be made.

import (
	"maps"
	"math"
	"slices"
	"time"
)

// GetMetersTime returns the median of the meters' times that fog leaders have stated. Without a recent one it uses the
// old ones, because a mesh that has lost the center still has meters with that time.
func (c *Clock) GetMetersTime() (_ time.Time, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, maxAge := range []time.Duration{maxFogReadingAge, math.MaxInt64} {
		if values := selectRecent(c.meterReadings, c.readMonotonic(), maxAge); len(values) > 0 {
			return time.UnixMilli(findMedian(slices.Collect(maps.Values(values)))), true
		}
	}
	return time.Time{}, false
}

// storeForwardedReading stores forwarded for node, unless readings has a later one.
func storeForwardedReading(readings map[uint32]reading, node uint32, forwarded reading) {
	if known, found := readings[node]; !found || known.takenAt < forwarded.takenAt {
		readings[node] = forwarded
	}
}
