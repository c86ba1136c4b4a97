package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// FuzzFaultyFogNode alters one authenticated datagram to a meter, by XOR with
// mask at offset and by truncation. Whatever the meter made of it, a later total
// must be exact and include the meter.
func FuzzFaultyFogNode(f *testing.F) {
	for datagramIndex := range uint8(18) {
		for _, offset := range []uint16{4, 10, 14, 20, 24, 200, 208} {
			f.Add(datagramIndex, offset, []byte{1}, uint8(0))
		}
		f.Add(datagramIndex, uint16(0), []byte{}, uint8(1))
	}
	f.Fuzz(func(t *testing.T, datagramIndex uint8, offset uint16, mask []byte, truncation uint8) {
		n := newNetwork(t)
		g := n.addGroup(scheme.ElGamal, n.addDevices(5))
		sentCount := 0
		g.alterBody = func(d *device, body []byte) []byte {
			if d != n.devices[0] {
				return body
			}
			if sentCount++; sentCount-1 != int(datagramIndex) {
				return body
			}
			for index, bits := range mask {
				body[(int(offset)+index)%len(body)] ^= bits
			}
			return body[:max(len(body)-int(truncation), 0)]
		}
		for _, d := range n.devices {
			d.startMeter()
		}
		n.runInterval(firstInterval)
		g.amendRoster(roster.Amendment{Interval: firstInterval + 4})
		g.requestShare(g.getLatestRoster(), 0, firstInterval, makeSet(5))
		g.setRoute(1, 2, 0)
		g.rotateEpoch(scheme.ElGamal, firstInterval+4, n.devices)
		for offset := uint32(1); offset <= 6; offset++ {
			n.runInterval(firstInterval + offset)
		}
		n.runFor(time.Minute)
		g.checkTotal(firstInterval+6, 5)
	})
}
