// Package udp is a non-blocking, batching UDP socket for an event loop.
//
// The socket is not registered with Go's network poller, which wakes a thread
// for every arriving datagram even while no goroutine reads. Here a datagram
// wakes the process only after Watch.
package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	requestedBufferSize = 8 << 20
	batchSize           = 64
	// maxReceiveCount keeps a flood from starving the caller's other work.
	maxReceiveCount = 2048
	// kernelDatagramSize is the buffer space that a datagram takes at most.
	kernelDatagramSize = 2304
)

// Socket belongs to one goroutine.
type Socket struct {
	file     *os.File
	raw      syscall.RawConn
	batches  *ipv4.PacketConn
	incoming []ipv4.Message
	outgoing []ipv4.Message
	capacity int

	// watching is true from Watch until the Receive after the watch has ended.
	watching   bool
	watchEnded chan struct{}
}

// detachedConn makes package ipv4 use a descriptor that the poller does not know.
type detachedConn struct {
	*net.UDPConn
	raw syscall.RawConn
}

func (c detachedConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// Listen opens a socket. The arguments are those of net.ListenPacket.
func Listen(network, address string) (*Socket, error) {
	resolved, err := net.ResolveUDPAddr(network, address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP(network, resolved)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// The kernel caps both at its own limits, and smaller buffers only cost retries.
	_ = conn.SetReadBuffer(requestedBufferSize)
	_ = conn.SetWriteBuffer(requestedBufferSize)
	s := &Socket{outgoing: make([]ipv4.Message, batchSize), incoming: make([]ipv4.Message, batchSize)}
	if err := s.duplicateDescriptor(conn); err != nil {
		return nil, err
	}
	s.batches = ipv4.NewPacketConn(detachedConn{UDPConn: conn, raw: s.raw})
	for index := range batchSize {
		// One byte more than the limit reveals an oversized datagram.
		s.incoming[index].Buffers = [][]byte{make([]byte, wire.MaxDatagramSize+1)}
		s.outgoing[index] = ipv4.Message{Buffers: make([][]byte, 1), Addr: &net.UDPAddr{IP: make(net.IP, net.IPv6len)}}
	}
	s.outgoing = s.outgoing[:0]
	return s, nil
}

func (s *Socket) duplicateDescriptor(conn *net.UDPConn) error {
	original, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var descriptor int
	if controlErr := original.Control(func(source uintptr) {
		descriptor, err = unix.FcntlInt(source, unix.F_DUPFD_CLOEXEC, 0)
	}); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	bufferSize, sizeErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	// os.NewFile registers only non-blocking descriptors. Every call passes MSG_DONTWAIT.
	modeErr := unix.SetNonblock(descriptor, false)
	s.file, s.capacity = os.NewFile(uintptr(descriptor), "udp"), bufferSize/kernelDatagramSize
	if s.raw, err = s.file.SyscallConn(); errors.Join(sizeErr, modeErr, err) != nil {
		return errors.Join(sizeErr, modeErr, err, s.file.Close())
	}
	return nil
}

// LocalAddr returns the address to which the socket is bound.
func (s *Socket) LocalAddr() net.Addr { return s.batches.LocalAddr() }

// Capacity returns a number of datagrams that the receive buffer can hold.
func (s *Socket) Capacity() int { return s.capacity }

// CheckBufferSize returns an error, with the remedy, if the kernel has capped the receive buffer.
func (s *Socket) CheckBufferSize() error {
	if expected := requestedBufferSize / kernelDatagramSize; s.capacity < expected {
		return fmt.Errorf("the receive buffer holds %d datagrams, expected at least %d: set the sysctls "+
			"net.core.rmem_max and net.core.wmem_max to %d", s.capacity, expected, requestedBufferSize)
	}
	return nil
}

// Watch returns a channel that is closed once a datagram is waiting.
func (s *Socket) Watch() <-chan struct{} {
	if !s.watching {
		ended := make(chan struct{})
		s.watching, s.watchEnded = true, ended
		go func() {
			defer close(ended)
			_ = s.raw.Control(func(descriptor uintptr) {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
			})
		}()
	}
	return s.watchEnded
}

// Receive passes waiting datagrams to handle, which must not retain them. If
// drained is false, more may be waiting.
func (s *Socket) Receive(handle func(source netip.AddrPort, datagram []byte)) (receivedCount int, drained bool) {
	if s.watching {
		select {
		case <-s.watchEnded:
			s.watching = false
		default:
			return 0, true
		}
	}
	for receivedCount < maxReceiveCount {
		count, err := s.batches.ReadBatch(s.incoming, unix.MSG_DONTWAIT)
		if err != nil {
			return receivedCount, true
		}
		for _, message := range s.incoming[:count] {
			if source, ok := message.Addr.(*net.UDPAddr); ok {
				address := source.AddrPort()
				handle(netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), message.Buffers[0][:message.N])
			}
		}
		if receivedCount += count; count < batchSize {
			return receivedCount, true
		}
	}
	return receivedCount, false
}

// Send queues datagram, which must not change until Flush.
func (s *Socket) Send(destination netip.AddrPort, datagram []byte) {
	if len(s.outgoing) == batchSize {
		s.Flush()
	}
	s.outgoing = s.outgoing[:len(s.outgoing)+1]
	message := &s.outgoing[len(s.outgoing)-1]
	address, _ := message.Addr.(*net.UDPAddr)
	*(*[net.IPv6len]byte)(address.IP) = destination.Addr().As16()
	message.Buffers[0], address.Port, address.Zone = datagram, int(destination.Port()), destination.Addr().Zone()
}

// Flush sends the queued datagrams. One that the kernel refuses is lost, as it
// might have been on the radio.
func (s *Socket) Flush() {
	for messages := s.outgoing; len(messages) > 0; {
		sentCount, _ := s.batches.WriteBatch(messages, unix.MSG_DONTWAIT)
		messages = messages[max(sentCount, 1):]
	}
	s.outgoing = s.outgoing[:0]
}

// Close ends a watch in progress, and releases the address.
func (s *Socket) Close() error {
	// On an unconnected socket shutdown fails, but on Linux it still ends the poll.
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RD) })
	return s.file.Close()
}
