package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

func TestRouteUpdateContinuesAfterAShortSetupWindow(t *testing.T) {
	t.Parallel()
	const meterCount = 40
	n := newNetwork(t)
	n.setTiming(meter.Timing{Interval: 2 * time.Minute, Cutoff: 45 * time.Second, Deadline: 115 * time.Second})
	g := n.startGroup(scheme.ElGamal, meterCount)
	g.setRoute(3, 1, 2)
	g.isDown = [4]bool{true, true, false, false}
	n.runInterval(firstInterval)
	n.runInterval(firstInterval + 1)
	g.isDown[2] = true
	n.runInterval(firstInterval + 2)
	g.checkTotal(firstInterval+2, meterCount)
}
