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

// maxTickPeriod bounds the time for which a step of the wall clock, a new parent or a new address is unnoticed.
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
	// localAddress is the IP address from which the system last sent to the fog.
	localAddress string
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
	buffer := make([]byte, wire.MaxDatagramSize+1) // the extra byte exposes an oversized datagram
	input := c.meter.Tick
	for {
		if err := c.applyInput(input); err != nil || ctx.Err() != nil {
			return err
		}
		switch size, source, err := c.socket.ReadFromUDPAddrPort(buffer); {
		case err == nil:
			source = netip.AddrPortFrom(source.Addr().Unmap(), source.Port())
			input = func(now Time, out *Output) error { return c.meter.ReceiveFrom(now, source, buffer[:size], out) }
		case errors.Is(err, os.ErrDeadlineExceeded):
			input = c.selectTick()
		default:
			return fmt.Errorf("receive datagram: %w", err)
		}
	}
}

// selectTick returns Meter.HandleAddressChange if the system now sends from another address, and else Meter.Tick.
func (c *Client) selectTick() func(Time, *Output) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := c.meter.neighborhoods[len(c.meter.neighborhoods)-1].route
	// Connecting a UDP socket only looks up the route.
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(route.Replicas[0].Address))
	if err != nil {
		return c.meter.Tick
	}
	defer probe.Close()
	previous := c.localAddress
	c.localAddress, _, _ = net.SplitHostPort(probe.LocalAddr().String())
	if previous == "" || previous == c.localAddress {
		return c.meter.Tick
	}
	return c.meter.HandleAddressChange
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
