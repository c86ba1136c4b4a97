package node

import "time"

// centerClock follows the center's time on the monotonic clock, so that this node's wall
// clock decides nothing. An origin is the time on some wall clock at monotonic time 0.
type centerClock struct {
	origin, wallOrigin time.Time
}

// setWall records a reading of the wall clock, and returns how far that has stepped.
func (c *centerClock) setWall(wall time.Time, now time.Duration) (step time.Duration) {
	previous := c.wallOrigin
	c.wallOrigin = wall.Round(0).Add(-now)
	return c.wallOrigin.Sub(previous)
}

// addSample records that the center's clock showed stated, rounded down to a millisecond,
// between sentAt and receivedAt. Within those bounds, the wall clock is the best estimate.
func (c *centerClock) addSample(stated time.Time, sentAt, receivedAt time.Duration) {
	earliest, latest := stated.Add(-receivedAt), stated.Add(time.Millisecond-sentAt)
	for _, origin := range []time.Time{c.wallOrigin, c.origin, earliest} {
		if !origin.Before(earliest) && !origin.After(latest) {
			c.origin = origin
			return
		}
	}
}
