package meter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/transmit"
)

// maxTickPeriod bounds the time for which a step of the wall clock or a new parent is unnoticed.
const maxTickPeriod = time.Second

// addressCheckTicks bounds the time for which a new IP address is unnoticed. Each check opens a socket.
const addressCheckTicks = 10

// Client runs a Meter on a UDP socket and the system's clocks. It is safe for
// concurrent use.
type Client struct {
	socket      *net.UDPConn
	handleEvent func(Event)

	mutex  sync.Mutex
	timer  hostTimer
	meter  *Meter
	output Output
	// addressDueAt is the monotonic time of the next check of the address.
	addressDueAt time.Duration
	resume       resumeDelay
}

// ListenUDP opens a meter's socket at address, which may be nil. If address has no port, it prefers the one
// that storage records, because the fog nodes then reach the restarted meter without an announcement.
func ListenUDP(storage Storage, address *net.UDPAddr) (*net.UDPConn, error) {
	var preferred net.UDPAddr
	if address != nil {
		preferred = *address
	}
	if preferred.Port == 0 {
		preferred.Port = int(transmit.LoadAddress(storage).Port())
		if socket, err := net.ListenUDP("udp", &preferred); err == nil {
			return socket, nil
		}
	}
	return net.ListenUDP("udp", address)
}

// NewClient starts a meter that uses socket, which must not be connected: see ListenUDP. The
// client calls handleEvent for one event at a time, and handleEvent must not
// call the client. After a crash, it may get the final event of a reading a second time.
// Without a Config.Timeline.ID, the timeline is the time since the host's boot, bridged from one boot to the next.
func NewClient(config Config, socket *net.UDPConn, handleEvent func(Event)) (*Client, error) {
	timer := startHostTimer()
	if timeline := &config.Timeline; timeline.ID == 0 {
		timeline.ID, timeline.Offset, timeline.IsBridged = readBootID(), timer.origin, true
	}
	m, err := New(config)
	if err != nil {
		return nil, err
	}
	m.machine.Outbox.DeferSettlement()
	return &Client{socket: socket, handleEvent: handleEvent, timer: timer, meter: m}, nil
}

// Run receives datagrams and runs timers. It returns nil once ctx is done, and
// an error if the socket or the storage fails.
// It must keep running between readings, because the meter may be a share holder.
func (c *Client) Run(ctx context.Context) error {
	// An error here means a closed socket, which the read reports too.
	stop := context.AfterFunc(ctx, func() { _ = c.socket.SetReadDeadline(time.Now()) })
	defer stop()
	buffer := make([]byte, wire.MaxDatagramSize+1) // the extra byte exposes an oversized datagram
	input := c.tickMeter
	for {
		c.waitForBacklog()
		if err := c.applyInput(input); err != nil {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
		switch size, source, err := c.socket.ReadFromUDPAddrPort(buffer); {
		case err == nil:
			source = netip.AddrPortFrom(source.Addr().Unmap(), source.Port())
			input = func(now Time, out *Output) error { return c.meter.ReceiveFrom(now, source, buffer[:size], out) }
		case errors.Is(err, os.ErrDeadlineExceeded):
			input = c.tickMeter
		default:
			return fmt.Errorf("receive datagram: %w", err)
		}
	}
}

// tickMeter is Meter.Tick. Once in addressCheckTicks it also gives the meter its address.
func (c *Client) tickMeter(now Time, out *Output) error {
	if now.Monotonic >= c.addressDueAt {
		c.addressDueAt = now.Monotonic + addressCheckTicks*c.meter.machine.Link.GetTiming().Tick()
		if address, err := c.findLocalAddress(); err == nil {
			return c.meter.SetLocalAddress(now, address, out)
		}
	}
	return c.meter.Tick(now, out)
}

// findLocalAddress returns the source of the datagrams to the fog, or an error if the system has no route to it.
func (c *Client) findLocalAddress() (netip.AddrPort, error) {
	local, err := netip.ParseAddrPort(c.socket.LocalAddr().String())
	if err != nil || !local.Addr().IsUnspecified() {
		return local, err
	}
	neighborhoods := c.meter.machine.Directory.Neighborhoods
	route := neighborhoods[len(neighborhoods)-1].Route
	// Connecting a UDP socket only looks up the route.
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(route.Replicas[0].Address))
	if err != nil {
		return local, err
	}
	defer probe.Close()
	source, err := netip.ParseAddrPort(probe.LocalAddr().String())
	return netip.AddrPortFrom(source.Addr(), local.Port()), err
}

// Record is Meter.Record. The reading is durable when it returns nil.
func (c *Client) Record(reading Reading) error {
	return c.applyInput(func(now Time, out *Output) error {
		defer func() { c.resume.observeReading(time.Now()) }()
		if reading.ClosedAt != 0 {
			reading.ClosedAt = convertRawTime(now, reading.ClosedAt)
		}
		return c.meter.Record(now, reading, out)
	})
}

// RecordOutage is Meter.RecordOutage.
func (c *Client) RecordOutage(interval uint32) error {
	return c.applyInput(func(now Time, out *Output) error { return c.meter.RecordOutage(now, interval, out) })
}

// ObserveSourceClock is Meter.ObserveSourceClock.
func (c *Client) ObserveSourceClock(clock SourceClock) error {
	return c.applyInput(func(now Time, out *Output) error {
		clock.ReadAt = convertRawTime(now, clock.ReadAt)
		return c.meter.ObserveSourceClock(now, clock, out)
	})
}

// CheckReading is Meter.CheckReading.
func (c *Client) CheckReading(reading Reading) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.CheckReading(reading)
}

// HasReading is Meter.HasReading.
func (c *Client) HasReading(interval uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.HasReading(interval)
}

// EstimateCenterTime is Meter.EstimateCenterTime.
func (c *Client) EstimateCenterTime() (_ time.Time, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.meter.EstimateCenterTime(c.timer.readTime())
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
	instant, now := time.Now(), c.timer.readTime()
	c.resume.observeTime(instant)
	err := input(now, &c.output)
	for _, datagram := range c.output.Datagrams {
		// A failed send is a lost datagram, which the meter or fog node repeats.
		_, _ = c.socket.WriteToUDPAddrPort(datagram.Data, datagram.Address)
	}
	for _, event := range c.output.Events {
		c.handleEvent(event)
	}
	if c.output.Reset(); c.meter.machine.Device.Store.Err() == nil {
		err = cmp.Or(c.meter.machine.Device.Store.CommitDeferred(), err)
	}
	delay := maxTickPeriod
	if wakeup, ok := c.meter.NextWakeup(); ok {
		delay = min(delay, wakeup-now.Monotonic)
	}
	c.resume.wakeAt = time.Now().Add(max(delay, 0))
	_ = c.socket.SetReadDeadline(instant.Add(delay)) // Run reports a closed socket
	return err
}
