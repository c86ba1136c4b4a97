package radio

import (
	"sync"
	"time"
)

// DefaultQueue is the default of Config.Queue.
const DefaultQueue = time.Second

// Channel is one first-in, first-out queue for both directions. The zero value is idle.
// It is safe for concurrent use.
type Channel struct {
	mutex    sync.Mutex
	freeTime time.Duration
}

// computeAirtime returns the time for which a frame of frameSize bytes occupies a channel.
func computeAirtime(frameSize int, bitsPerSecond float64) time.Duration {
	return time.Duration(float64(8*frameSize) * float64(time.Second) / bitsPerSecond)
}

// reserveAirtime returns the end of a transmission, or false if it would be later than
// maxDelay after now. An idle channel accepts any airtime.
func (c *Channel) reserveAirtime(now, airtime, maxDelay time.Duration) (endTime time.Duration, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.freeTime > now && c.freeTime+airtime > now+maxDelay {
		return 0, false
	}
	c.freeTime = max(c.freeTime, now) + airtime
	return c.freeTime, true
}
