package radio

import (
	"fmt"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

// Collector connects a simulator's meters, of type M, to a Link: a border router or a single channel.
type Collector[M any] struct {
	*Link
	// Meters is indexed by their number on the link. Only AttachMeter may change it.
	Meters []M
}

// NewCollector returns a collector whose random draws follow from seed. It calls onParentChange only for a meter that
// can relay, possibly while that meter is sending.
func NewCollector[M any](
	config Config, meters []M, clock events.Clock, seed uint64, onParentChange func(M),
) *Collector[M] {
	c := &Collector[M]{Link: newLink(config, len(meters), clock, seed), Meters: meters[:len(meters):len(meters)]}
	c.onParentChange = func(number int) { onParentChange(c.Meters[number]) }
	return c
}

// AttachMeter installs one more meter, and returns its number.
func (c *Collector[M]) AttachMeter(m M) int {
	c.Meters = append(c.Meters, m)
	return c.addMeter()
}

type direction int

const (
	directionUp direction = iota
	directionDown
	directionToNeighbor
)

// Path is the sender and the receiver of a datagram on one link.
type Path struct {
	direction       direction
	meter, neighbor int
	server          netip.AddrPort
}

// NewUplinkPath returns the path from a meter to server.
func NewUplinkPath(meter int, server netip.AddrPort) Path {
	return Path{direction: directionUp, meter: meter, server: server}
}

// NewDownlinkPath returns the path from server to a meter.
func NewDownlinkPath(meter int, server netip.AddrPort) Path {
	return Path{direction: directionDown, meter: meter, server: server}
}

// FindNeighborPath returns the meter that has the link-local address destination, and the path to it from sender.
func (c *Collector[M]) FindNeighborPath(sender int, destination netip.AddrPort) (neighbor M, path Path, err error) {
	number, ok := c.findNeighbor(destination)
	if !ok {
		return neighbor, path, fmt.Errorf("no meter of the link has the link-local address %s", destination)
	}
	return c.Meters[number], Path{direction: directionToNeighbor, meter: sender, neighbor: number}, nil
}

// Send sends size bytes of UDP payload. It calls deliver in a later event, up to twice, with Transmission.Airtime.
func (c *Collector[M]) Send(path Path, size int, deliver func(airtime time.Duration)) Transmission {
	var sent Transmission
	arrive := func() { deliver(sent.Airtime) }
	switch path.direction {
	case directionUp:
		sent = c.sendUp(path.meter, path.server, size, arrive)
	case directionDown:
		sent = c.sendDown(path.meter, path.server, size, arrive)
	case directionToNeighbor:
		sent = c.sendToNeighbor(path.meter, path.neighbor, size, arrive)
	}
	return sent
}

// Multicast sends size bytes of UDP payload from sender to all its neighbors. It calls deliver in a later event, for
// each relay that receives them.
func (c *Collector[M]) Multicast(sender, size int, deliver func(neighbor M)) Transmission {
	return c.sendToAllNeighbors(sender, size, func(number int) { deliver(c.Meters[number]) })
}
