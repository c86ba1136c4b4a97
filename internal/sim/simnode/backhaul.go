package simnode

// Fog nodes dial every connection of the backhaul, so the dialer's end applies its
// delay and counts its bytes, in both directions.

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	counterSize = 8
	segmentSize = 16 << 10
	// maxSegmentsInFlight makes a sender block, as a full TCP window would.
	maxSegmentsInFlight = 4096
)

// DialFunc is the type of host.Host.Dial.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// backhaul is a fog node's link to the other fog nodes and the center.
type backhaul struct {
	roundTrip time.Duration
	byteCount *atomic.Int64
}

// mapCounter returns a counter that is stored in the file at path, so that its value survives SIGKILL.
func mapCounter(path string) (*atomic.Int64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(counterSize); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, counterSize, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_SHARED)
	return (*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(memory))), err
}

func (p Parameters) getCounterPath() string { return p.ConfigPath + ".backhaul-bytes" }

// ReadBackhaulBytes returns the TCP payload of the connections that the node has
// dialed, over all its restarts. It is 0 for a center node.
func (p Parameters) ReadBackhaulBytes() int64 {
	content, err := os.ReadFile(p.getCounterPath())
	if err != nil || len(content) != counterSize {
		return 0 // the node has not created the counter
	}
	return int64(binary.NativeEndian.Uint64(content))
}

func (b backhaul) wrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		select {
		case <-time.After(b.roundTrip): // the TCP handshake
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if b.roundTrip > 0 {
			near, far := net.Pipe()
			go copyWithDelay(connection, far, b.roundTrip/2)
			go copyWithDelay(far, connection, b.roundTrip/2)
			connection = near
		}
		return countingConn{connection, b.byteCount}, nil
	}
}

// delaySiteLinks gives each connection the round trip of its address.
func delaySiteLinks(dial DialFunc, roundTrips map[string]time.Duration) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return DelayConnections(dial, roundTrips[address])(ctx, address)
	}
}

// DelayConnections adds roundTrip to each connection of dial.
func DelayConnections(dial DialFunc, roundTrip time.Duration) DialFunc {
	if roundTrip == 0 {
		return dial
	}
	return backhaul{roundTrip, new(atomic.Int64)}.wrapDial(dial)
}

// copyWithDelay writes each byte of source, and then its end, to destination after delay.
func copyWithDelay(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	inFlight := make(chan segment, maxSegmentsInFlight)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, segmentSize)
		for {
			count, err := source.Read(buffer)
			inFlight <- segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	for next := range inFlight {
		time.Sleep(time.Until(next.arrivalTime))
		if len(next.data) > 0 {
			_, _ = destination.Write(next.data) // after an error, the copy in the other direction closes source
		}
	}
	_ = destination.Close()
}

type countingConn struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.byteCount.Add(int64(count))
	return count, err
}
