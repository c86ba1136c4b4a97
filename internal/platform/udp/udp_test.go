package udp_test

import (
	"net/netip"
	"testing"

	"fogsum.example/fogsum/internal/platform/udp"
)

func listen(t *testing.T, address string) (*udp.Socket, netip.AddrPort) {
	socket, err := udp.Listen("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	return socket, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"),
		netip.MustParseAddrPort(socket.LocalAddr().String()).Port())
}

// The wildcard address gives a dual-stack socket, if the system has IPv6.
func TestDatagramsArriveInOrderInBothDirections(t *testing.T) {
	const datagramCount = 150
	sender, senderAddress := listen(t, "127.0.0.1:0")
	receiver, receiverAddress := listen(t, ":0")
	for range 2 {
		for index := range datagramCount {
			sender.Send(receiverAddress, []byte{byte(index)})
		}
		sender.Flush()
		for nextIndex := 0; nextIndex < datagramCount; {
			<-receiver.Watch()
			receiver.Receive(func(source netip.AddrPort, datagram []byte) {
				if source != senderAddress || len(datagram) != 1 || int(datagram[0]) != nextIndex {
					t.Fatalf("received %v from %s, expected [%d] from %s", datagram, source, nextIndex, senderAddress)
				}
				nextIndex++
			})
		}
		sender, senderAddress, receiver, receiverAddress = receiver, receiverAddress, sender, senderAddress
	}
	for _, socket := range []*udp.Socket{sender, receiver} {
		watchEnded := socket.Watch()
		if err := socket.Close(); err != nil {
			t.Error(err)
		}
		<-watchEnded
	}
}
