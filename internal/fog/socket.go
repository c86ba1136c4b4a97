package fog

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/platform/udp"
)

// meterSocket is the meter link. It belongs to the event loop.
type meterSocket struct {
	*udp.Socket
	// dropDatagram is host.Host.DropDatagram.
	dropDatagram func(outbound bool) bool
	// pollDelay follows a rising rate at once, and a falling rate gradually.
	pollDelay   time.Duration
	lastReceive time.Time
}

func (s *meterSocket) isDropped(outbound bool) bool {
	return s.dropDatagram != nil && s.dropDatagram(outbound)
}

// deliverDatagrams passes the waiting datagrams to node. maxDelay is the time in
// which, at the present rate, a quarter of the socket's buffer fills again.
func (s *meterSocket) deliverDatagrams(machine *node.Node) (receivedCount int, maxDelay time.Duration) {
	receivedCount, drained := s.Receive(func(source netip.AddrPort, datagram []byte) {
		if !s.isDropped(false) {
			machine.HandleDatagram(source, datagram)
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
		return receivedCount, 0
	}
	return receivedCount, s.pollDelay
}

func (s *meterSocket) sendDatagrams(datagrams []node.Datagram) {
	for _, datagram := range datagrams {
		if !s.isDropped(true) {
			s.Send(datagram.Address, datagram.Data)
		}
	}
	s.Flush()
}
