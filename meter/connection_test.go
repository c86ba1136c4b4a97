package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

func TestMeterSaysWhetherItIsUnreachableOrNotEnrolled(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices[1:])
	n.runIntervals(firstInterval, firstInterval+1)
	if len(n.devices[0].listEvents(meter.EventNotEnrolled)) != 0 {
		t.Error("a meter calls itself not enrolled before its removal takes effect")
	}
	n.devices[1].isDark = true
	n.runIntervals(firstInterval+2, firstInterval+6)
	for index, expected := range [][2]int{{1, 0}, {0, 1}, {0, 0}} {
		d := n.devices[index]
		actual := [2]int{len(d.listEvents(meter.EventNotEnrolled)), len(d.listEvents(meter.EventUnreachable))}
		if actual != expected {
			t.Errorf("meter %d: counts of not_enrolled and unreachable are %v, expected %v", index, actual, expected)
		}
	}
}
