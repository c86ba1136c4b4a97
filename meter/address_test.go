package meter_test

import (
	"net"
	"net/netip"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var (
	firstAddress  = netip.MustParseAddrPort("192.0.2.1:7500")
	secondAddress = netip.MustParseAddrPort("192.0.2.1:7501")
)

func (d *device) setAddress(address netip.AddrPort) {
	d.checkError(d.callMeter(func(now meter.Time, out *meter.Output) error {
		return d.SetLocalAddress(now, address, out)
	}))
}

func TestMeterAnnouncesOnlyAnAddressThatTheFogMayLack(t *testing.T) {
	for name, test := range map[string]struct {
		isRestart, isLeaderDown bool
		address                 netip.AddrPort
		expectedCount           int
	}{
		"the same address":              {address: firstAddress},
		"a new address":                 {address: secondAddress, expectedCount: 1},
		"a new address, a dead replica": {address: secondAddress, isLeaderDown: true, expectedCount: 2},
		"a restart at the same address": {isRestart: true, address: firstAddress},
		"a restart at a new address":    {isRestart: true, address: secondAddress, expectedCount: 1},
		"a restart at an unknown one":   {isRestart: true, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g := n.startGroup(scheme.ElGamal, 10)
			d := n.devices[0]
			d.setAddress(firstAddress)
			n.runInterval(firstInterval)
			output := d.logOutput()
			if g.isDown[0] = test.isLeaderDown; test.isRestart {
				d.localAddress = test.address
				d.startMeter()
			} else {
				d.setAddress(test.address)
			}
			n.runFor(n.timing.Interval / 2)
			count := 0
			for _, datagram := range *output {
				if header, _, _ := wire.Split(datagram.Data); header.Type == wire.TypeAnswer &&
					!g.parseAnswer(datagram.Data).Time.IsZero() {
					count++
				}
			}
			if count != test.expectedCount {
				t.Errorf("the meter sent %d announcements, expected %d", count, test.expectedCount)
			}
		})
	}
}

func TestListenUDPKeepsThePortUnlessItIsTaken(t *testing.T) {
	n := newNetwork(t)
	n.startGroup(scheme.ElGamal, 10)
	d, loopback := n.devices[0], &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	openSocket := func() (*net.UDPConn, netip.AddrPort) {
		socket := requireValue(meter.ListenUDP(d.storage, loopback))
		return socket, netip.MustParseAddrPort(socket.LocalAddr().String())
	}
	first, address := openSocket()
	d.setAddress(address)
	n.runInterval(firstInterval)
	second, otherAddress := openSocket()
	requireNoError(second.Close())
	requireNoError(first.Close())
	third, reopenedAddress := openSocket()
	requireNoError(third.Close())
	if otherAddress == address || reopenedAddress != address {
		t.Errorf("ListenUDP bound %s while %s was taken, and then %s", otherAddress, address, reopenedAddress)
	}
}
