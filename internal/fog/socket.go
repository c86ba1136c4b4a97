package fog

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/udp"
)

// datagramHandler is the part of a node.Node that receives from the meter link.
type datagramHandler interface {
	SetTime(wall time.Time, monotonic time.Duration)
	HandleDatagram(source netip.AddrPort, datagram []byte)
	HandleOverload()
}

// meterSocket is the meter link. It belongs to the event loop.
type meterSocket struct {
	*udp.Socket
	host host.Host
	// pollDelay follows a rising rate at once, and a falling rate gradually.
	pollDelay   time.Duration
	lastReceive time.Time
}

func (s *meterSocket) isDropped(outbound bool) bool {
	return s.host.DropDatagram != nil && s.host.DropDatagram(outbound)
}

func (s *meterSocket) mapAddress(address netip.AddrPort, outbound bool) netip.AddrPort {
	if s.host.MapAddress == nil {
		return address
	}
	return s.host.MapAddress(address, outbound)
}

// deliverDatagrams passes the waiting datagrams to node. maxDelay is the time in
// which, at the present rate, a quarter of the socket's buffer fills again.
func (s *meterSocket) deliverDatagrams(machine datagramHandler, clock *nodeClock) (maxDelay time.Duration) {
	receivedCount, drained := s.Receive(func(source netip.AddrPort, datagram []byte) {
		if !s.isDropped(false) {
			clock.refreshTime(machine)
			machine.HandleDatagram(s.mapAddress(source, false), datagram)
		}
	})
	elapsed, limit := min(time.Since(s.lastReceive), time.Second), s.Capacity()/4
	s.lastReceive, s.pollDelay = time.Now(), min(s.pollDelay+elapsed, time.Second)
	if receivedCount > limit/2 {
		s.pollDelay = min(s.pollDelay, elapsed*time.Duration(limit)/time.Duration(receivedCount))
	}
	if !drained || receivedCount >= s.Capacity() {
		machine.HandleOverload()
	}
	if !drained {
		return 0
	}
	return s.pollDelay
}

func (s *meterSocket) sendDatagrams(datagrams []gateway.Datagram) {
	for _, datagram := range datagrams {
		if !s.isDropped(true) {
			s.Send(s.mapAddress(datagram.Address, true), datagram.Data)
		}
	}
	s.Flush()
}
