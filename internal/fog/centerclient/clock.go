package centerclient

import "time"

// clock follows the center's time on the monotonic clock, so that this node's wall clock decides nothing.
// An origin is the time on some wall clock at monotonic time 0.
type clock struct {
	// origin is that of the center's clock, and wallOrigin that of this node's wall clock.
	origin, wallOrigin time.Time
	// respondedWallOrigin is wallOrigin as of the last response.
	respondedWallOrigin time.Time
	// metersOrigin is the latest that RecordMetersOrigin has got since the last request, or zero.
	metersOrigin time.Time
	alignment    alignment
}

// alignment caches the last result of AlignDelay, which is called for every stored record and divides a time.Time.
type alignment struct {
	origin        time.Time
	period, endAt time.Duration
}

// addSample records that the center's clock showed stated, rounded down to a millisecond, between sentAt and
// receivedAt. Within those bounds wallOrigin is the best estimate, and an unchanged origin the next best.
func (c *clock) addSample(stated time.Time, sentAt, receivedAt time.Duration) {
	earliest, latest := stated.Add(-receivedAt), stated.Add(time.Millisecond-sentAt)
	for _, origin := range []time.Time{c.wallOrigin, c.origin, earliest} {
		if !origin.Before(earliest) && !origin.After(latest) {
			c.origin = origin
			return
		}
	}
}

// SetWallTime records a reading of the wall clock. After a step of more than maxStep the client polls, because
// the host may have been suspended.
func (c *Client) SetWallTime(wall time.Time, maxStep time.Duration) {
	previous := c.clock.wallOrigin
	c.clock.wallOrigin = wall.Round(0).Add(-c.Timer.Now)
	if c.clock.wallOrigin.Sub(previous).Abs() > maxStep {
		c.RequestPoll()
	}
}

// RecordMetersOrigin states the time of a mesh's meters in the next request.
func (c *Client) RecordMetersOrigin(origin time.Time) {
	if origin.After(c.clock.metersOrigin) {
		c.clock.metersOrigin = origin
	}
}

// takeMetersUnixMs returns ExchangeRequest.MetersUnixMs at the monotonic time now.
func (c *clock) takeMetersUnixMs(now time.Duration) (unixMs int64) {
	if !c.metersOrigin.IsZero() {
		unixMs, c.metersOrigin = c.metersOrigin.Add(now).UnixMilli(), time.Time{}
	}
	return unixMs
}

// GetOrigin returns the center's time at monotonic time 0.
func (c *Client) GetOrigin() time.Time { return c.clock.origin }

// GetTime returns the center's present time.
func (c *Client) GetTime() time.Time { return c.clock.origin.Add(c.Timer.Now) }

// GetWallOrigin returns the time on this node's wall clock at monotonic time 0.
func (c *Client) GetWallOrigin() time.Time { return c.clock.wallOrigin }

// GetSuspendedTime returns how far the wall clock has stepped forward since the last response. The monotonic clock
// stops while the host is suspended, so GetTime may be behind by that much.
func (c *Client) GetSuspendedTime() time.Duration {
	return max(c.clock.wallOrigin.Sub(c.clock.respondedWallOrigin), 0)
}

// AlignDelay returns the time until the next multiple of period on the center's clock. The envelopes of
// all peers then arrive together, and share a wake-up and an fsync.
func (c *Client) AlignDelay(period time.Duration) time.Duration {
	a := &c.clock.alignment
	if a.period != period || c.Timer.Now >= a.endAt || a.origin != c.clock.origin {
		*a = alignment{c.clock.origin, period, c.GetTime().Truncate(period).Add(period).Sub(c.clock.origin)}
	}
	return a.endAt - c.Timer.Now
}
