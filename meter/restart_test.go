package meter_test

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func TestFinalAckConfirmsTwoIntervalsAcrossARestart(t *testing.T) {
	for offset, isConfirmed := range map[uint32]bool{1: true, 2: true, 3: false} {
		n := newNetwork(t)
		g := n.startGroup(scheme.ElGamal, 1)
		d := n.devices[0]
		n.runInterval(firstInterval)
		d.isDark, g.isDown = true, allDown
		d.startMeter()
		n.runUntil(firstInterval+offset, 0)
		output := d.logOutput()
		n.recordAndSettle(firstInterval + offset)
		n.runFor(n.timing.Cutoff)
		isSent := slices.ContainsFunc(*output, func(datagram meter.Datagram) bool { return datagram.IsReport })
		if isSent != isConfirmed {
			t.Errorf("%d intervals after the ack, a report was sent: %t, expected %t", offset, isSent, isConfirmed)
		}
	}
}

// A relay may spread its announcement over five minutes only if its parent can deliver its report meanwhile.
func TestRelayAtANewAddressDeliversItsReportWithinTheCutoff(t *testing.T) {
	for name, test := range map[string]struct {
		parent int
		// offset is the number of intervals from the last ack to the first close after the restart.
		offset uint32
	}{"child": {0, 1}, "head": {-1, 1}, "child with an unconfirmed roster": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g := n.startGroup(scheme.ElGamal, 9)
			g.schedule.RoundTime, g.schedule.SendDelay = 2, 1
			g.enableRelaying(append([]int{-1}, slices.Repeat([]int{test.parent}, 8)...)...)
			for _, d := range n.devices {
				d.localAddress = firstAddress
				d.setAddress(firstAddress)
			}
			n.runInterval(firstInterval)
			n.runUntil(firstInterval+test.offset, -n.timing.RadioTimeout())
			hasSent := map[*device]bool{}
			n.observeOutput = func(d *device, datagram meter.Datagram) {
				header, _, _ := wire.ParseHeader(datagram.Data)
				hasSent[d] = hasSent[d] || datagram.IsReport || header.Type == wire.TypeAnswer
			}
			for _, d := range n.devices[1:] {
				d.localAddress = secondAddress
				d.startMeter()
			}
			n.runUntil(firstInterval+test.offset, 0)
			n.recordAndSettle(firstInterval + test.offset)
			n.runUntil(firstInterval+test.offset, n.timing.Cutoff)
			for _, d := range n.devices[1:] {
				if !hasSent[d] {
					t.Errorf("meter %s has sent neither its report nor an announcement", d.id)
				}
			}
		})
	}
}
