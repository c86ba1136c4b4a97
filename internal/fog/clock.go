package fog

import (
	"time"

	"fogsum.example/fogsum/internal/platform/host"
)

// maxClockAge bounds how far the node's time can precede the arrival of a datagram. An answer that arrives while
// the process is stalled would otherwise get too short a round trip, and the window's target follows the shortest.
const maxClockAge = 5 * time.Millisecond

// nodeClock gives the state machine its time. It belongs to the event loop.
type nodeClock struct {
	host          host.Host
	start, readAt time.Time
}

func (c *nodeClock) setTime(machine datagramHandler) {
	c.readAt = time.Now()
	machine.SetTime(c.host.Now(), c.readAt.Sub(c.start))
}

func (c *nodeClock) refreshTime(machine datagramHandler) {
	if time.Since(c.readAt) > maxClockAge {
		c.setTime(machine)
	}
}
