package fog

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/wire"
)

const (
	socketBufferSize = 8 << 20
	batchSize        = 64
	// maxDatagramsPerStep keeps a flood from starving timers, peers and the disk.
	maxDatagramsPerStep = 2048
	// kernelDatagramSize is the buffer space that a datagram takes at most.
	kernelDatagramSize = 2304
)

// meterSocket is the meter link. All methods belong to the event loop.
type meterSocket struct {
	conn     *net.UDPConn
	batches  *ipv4.PacketConn
	incoming []ipv4.Message
	outgoing []ipv4.Message
	// isDropped is host.Host.DropDatagram.
	isDropped func(outbound bool) bool

	// pollCapacity is the number of datagrams that fill a quarter of the buffer.
	pollCapacity int
	pollDelay    time.Duration
	lastReceive  time.Time

	// After watch, readable delivers one value once a datagram is waiting.
	// watching is true until the event loop has received that value.
	watchRequests chan struct{}
	readable      chan struct{}
	watching      bool
}

func listenForMeters(address string, isDropped func(outbound bool) bool) (*meterSocket, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", resolved)
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	// The kernel caps both at its own limits, and smaller buffers only cost retries.
	_ = conn.SetReadBuffer(socketBufferSize)
	_ = conn.SetWriteBuffer(socketBufferSize)
	s := &meterSocket{
		conn: conn, batches: ipv4.NewPacketConn(conn), isDropped: isDropped,
		watchRequests: make(chan struct{}, 1), readable: make(chan struct{}, 1),
	}
	_ = raw.Control(func(descriptor uintptr) {
		bufferSize, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		s.pollCapacity = bufferSize / kernelDatagramSize / 4
	})
	for range batchSize {
		// One byte more than the limit reveals an oversized datagram.
		s.incoming = append(s.incoming, ipv4.Message{Buffers: [][]byte{make([]byte, wire.MaxDatagramSize+1)}})
		s.outgoing = append(s.outgoing, ipv4.Message{Buffers: make([][]byte, 1)})
	}
	go s.runWatcher(raw)
	return s, nil
}

func (s *meterSocket) runWatcher(raw syscall.RawConn) {
	for range s.watchRequests {
		err := raw.Read(func(descriptor uintptr) bool {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			return readyCount != 0
		})
		if err != nil {
			return
		}
		s.readable <- struct{}{}
	}
}

func (s *meterSocket) watch() {
	if !s.watching {
		s.watching = true
		s.watchRequests <- struct{}{}
	}
}

// receive passes the waiting datagrams to handle, without blocking. It returns the
// time in which, at the present rate, pollCapacity datagrams arrive.
func (s *meterSocket) receive(handle func(netip.AddrPort, []byte)) time.Duration {
	if s.watching {
		return s.pollDelay
	}
	receivedCount := 0
	for isFull := true; isFull; {
		if receivedCount >= maxDatagramsPerStep {
			s.updatePollDelay(receivedCount)
			return 0
		}
		count, err := s.batches.ReadBatch(s.incoming, unix.MSG_DONTWAIT)
		if err != nil {
			break
		}
		for _, message := range s.incoming[:count] {
			if source, ok := message.Addr.(*net.UDPAddr); ok && (s.isDropped == nil || !s.isDropped(false)) {
				address := source.AddrPort()
				handle(netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), message.Buffers[0][:message.N])
			}
		}
		receivedCount, isFull = receivedCount+count, count == batchSize
	}
	return s.updatePollDelay(receivedCount)
}

// updatePollDelay follows a rising rate at once, and a falling rate gradually.
func (s *meterSocket) updatePollDelay(receivedCount int) time.Duration {
	elapsed := min(time.Since(s.lastReceive), time.Second)
	s.lastReceive, s.pollDelay = time.Now(), min(s.pollDelay+elapsed, time.Second)
	if receivedCount > s.pollCapacity/2 {
		s.pollDelay = min(s.pollDelay, elapsed*time.Duration(s.pollCapacity)/time.Duration(receivedCount))
	}
	return s.pollDelay
}

// send drops a datagram that the socket refuses, as the radio might have.
func (s *meterSocket) send(datagrams []replica.Datagram) {
	if s.isDropped != nil {
		datagrams = slices.DeleteFunc(datagrams, func(replica.Datagram) bool { return s.isDropped(true) })
	}
	for len(datagrams) > 0 {
		messages := s.outgoing[:min(len(datagrams), batchSize)]
		for index := range messages {
			messages[index].Buffers[0] = datagrams[index].Data
			messages[index].Addr = net.UDPAddrFromAddrPort(datagrams[index].Address)
		}
		sentCount, _ := s.batches.WriteBatch(messages, unix.MSG_DONTWAIT)
		datagrams = datagrams[max(sentCount, 1):]
	}
}

func (s *meterSocket) close() {
	close(s.watchRequests)
	_ = s.conn.Close()
}
