package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

// The simulator skips the hours between key setup and the first close, and must leave its meters in this state.
func TestMeterEncryptsItsFirstTwoIntervalsWithoutAnAck(t *testing.T) {
	for first := uint32(firstInterval); first < firstInterval+12; first++ {
		n := newNetwork(t)
		devices := n.addDevices(40)
		g := n.addGroup(scheme.ElGamal, devices)
		g.rosters = nil
		for _, d := range devices {
			d.nextKey = d.firstEpochKey.Public()
		}
		g.rotateEpoch(scheme.ElGamal, first, devices)
		devices[0].startMeter()
		for interval := uint32(firstInterval); interval < first; interval++ {
			n.runInterval(interval)
		}
		n.runUntil(first, -n.timing.Tick())
		isSent := map[uint32]bool{}
		n.loss, n.observeOutput = 1, func(_ *device, datagram meter.Datagram) {
			isSent[datagram.Interval] = isSent[datagram.Interval] || datagram.IsReport
		}
		for offset, expected := range []bool{true, true, false} {
			interval := first + uint32(offset)
			if n.runInterval(interval); isSent[interval] != expected {
				t.Errorf("key setup %d intervals ahead: report %d was sent: %t, expected %t",
					first-firstInterval, offset, isSent[interval], expected)
			}
		}
	}
}
