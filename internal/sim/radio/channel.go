package radio

import "time"

// DefaultQueue is the default of Config.Queue.
const DefaultQueue = time.Second

// Channel is one first-in, first-out queue for both directions. The zero value is idle.
type Channel struct {
	freeTime time.Duration
}

// ComputeAirtime returns the time for which a frame of frameSize bytes occupies a channel.
func ComputeAirtime(frameSize int, bitsPerSecond float64) time.Duration {
	return time.Duration(float64(8*frameSize) * float64(time.Second) / bitsPerSecond)
}

// ReserveAirtime returns the end of a transmission, or false if it would be later than
// maxDelay after now. An idle channel accepts any airtime.
func (c *Channel) ReserveAirtime(now, airtime, maxDelay time.Duration) (endTime time.Duration, ok bool) {
	if c.freeTime > now && c.freeTime+airtime > now+maxDelay {
		return 0, false
	}
	c.freeTime = max(c.freeTime, now) + airtime
	return c.freeTime, true
}
