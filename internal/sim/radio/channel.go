// Package radio models the channel that the meters of a mesh share. The simulator
// and the deterministic simulation both use it. It has neither hops nor collisions.
package radio

import "time"

// MaxQueueDelay is the airtime that may wait for a channel. Beyond it, datagrams are dropped.
const MaxQueueDelay = time.Second

// Channel is one first-in, first-out queue for both directions. The zero value is
// idle. It is not safe for concurrent use.
type Channel struct {
	freeTime time.Duration
}

// ComputeAirtime returns the time for which a frame of frameSize bytes occupies a channel.
func ComputeAirtime(frameSize int, bitsPerSecond float64) time.Duration {
	return time.Duration(float64(8*frameSize) * float64(time.Second) / bitsPerSecond)
}

// ReserveAirtime returns the end of a transmission, or false if the queue is full.
// An idle channel accepts any airtime.
func (c *Channel) ReserveAirtime(now, airtime time.Duration) (endTime time.Duration, ok bool) {
	if c.freeTime > now && c.freeTime+airtime > now+MaxQueueDelay {
		return 0, false
	}
	c.freeTime = max(c.freeTime, now) + airtime
	return c.freeTime, true
}
