package meter

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxTickPeriod bounds the time for which a step of the wall clock is unnoticed.
const maxTickPeriod = time.Second

// Client runs a Meter on a UDP socket and the system's clocks. It is safe for
// concurrent use.
type Client struct {
	socket      *net.UDPConn
	handleEvent func(Event)
	origin      time.Time

	mutex  sync.Mutex
	meter  *Meter
	output Output

	// groupSocket receives the multicast datagrams of group. Only Run uses both.
	group       netip.AddrPort
	groupSocket *net.UDPConn
}

// NewClient starts a meter that uses socket, which must not be connected. The
// client calls handleEvent for one event at a time, and handleEvent must not
// call the client.
func NewClient(config Config, socket *net.UDPConn, handleEvent func(Event)) (*Client, error) {
	m, err := New(config)
	if err != nil {
		return nil, err
	}
	return &Client{socket: socket, handleEvent: handleEvent, origin: time.Now(), meter: m}, nil
}

// Run receives datagrams and runs timers. It returns nil once ctx is done, and
// an error if the socket or the storage fails.
// It must keep running between readings, because the meter may be a share holder.
func (c *Client) Run(ctx context.Context) error {
	// An error here means a closed socket, which the read reports too.
	stop := context.AfterFunc(ctx, func() { _ = c.socket.SetReadDeadline(time.Now()) })
	defer stop()
	var readers sync.WaitGroup
	defer readers.Wait()
	defer c.leaveGroup()
	buffer := make([]byte, wire.MaxDatagramSize+1) // the extra byte exposes an oversized datagram
	input := c.meter.Tick
	for {
		if err := c.applyInput(input); err != nil || ctx.Err() != nil {
			return err
		}
		c.joinGroup(&readers)
		switch size, _, err := c.socket.ReadFromUDPAddrPort(buffer); {
		case err == nil:
			input = func(now Time, out *Output) error { return c.meter.Receive(now, buffer[:size], out) }
		case errors.Is(err, os.ErrDeadlineExceeded):
			input = c.meter.Tick
		default:
			return fmt.Errorf("receive datagram: %w", err)
		}
	}
}

// joinGroup follows the route's multicast group. If joining fails, the meter is still
// asked by unicast, and the next call tries again.
func (c *Client) joinGroup(readers *sync.WaitGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	group := c.meter.MulticastGroup()
	isNew := group != c.group
	if isNew {
		c.leaveGroup()
	}
	if c.group = group; c.groupSocket != nil || !group.Addr().IsMulticast() {
		return
	}
	socket, err := net.ListenMulticastUDP("udp", nil, net.UDPAddrFromAddrPort(group))
	if err != nil {
		if isNew {
			c.handleEvent(Event{Kind: EventRefused, Err: fmt.Errorf("join the route's multicast group: %w", err)})
		}
		return
	}
	c.groupSocket = socket
	readers.Go(func() {
		buffer := make([]byte, wire.MaxDatagramSize+1)
		for size, err := socket.Read(buffer); err == nil; size, err = socket.Read(buffer) {
			// An error stops the meter, so Run gets it too.
			_ = c.applyInput(func(now Time, out *Output) error { return c.meter.Receive(now, buffer[:size], out) })
		}
	})
}

func (c *Client) leaveGroup() {
	if c.groupSocket != nil {
		_ = c.groupSocket.Close() // nothing was written to it
		c.groupSocket = nil
	}
}

// Record is Meter.Record. The reading is durable when it returns nil.
func (c *Client) Record(reading Reading) error {
	return c.applyInput(func(now Time, out *Output) error { return c.meter.Record(now, reading, out) })
}

// CheckReading is Meter.CheckReading.
func (c *Client) CheckReading(reading Reading) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.CheckReading(reading)
}

// PendingCount is Meter.PendingCount.
func (c *Client) PendingCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.PendingCount()
}

// applyInput calls the meter and carries out its output. The read deadline is
// the meter's timer.
func (c *Client) applyInput(input func(Time, *Output) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	instant := time.Now()
	now := Time{Wall: instant.Round(0), Monotonic: instant.Sub(c.origin)}
	err := input(now, &c.output)
	for _, datagram := range c.output.Datagrams {
		// A failed send is a lost datagram, which the meter or fog node repeats.
		_, _ = c.socket.WriteToUDPAddrPort(datagram.Data, datagram.Address)
	}
	for _, event := range c.output.Events {
		c.handleEvent(event)
	}
	c.output.Reset()
	delay := maxTickPeriod
	if wakeup, ok := c.meter.NextWakeup(); ok {
		delay = min(delay, wakeup-now.Monotonic)
	}
	_ = c.socket.SetReadDeadline(instant.Add(delay)) // Run reports a closed socket
	return err
}
