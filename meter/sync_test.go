package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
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

func TestRouteUpdateRepeatsALostRequestToTheOnlyLiveReplica(t *testing.T) {
	t.Parallel()
	const meterCount = 40
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, meterCount)
	g.setRoute(2, 3)
	g.isDown = [4]bool{true, true, false, false}
	hasLostRequest := map[*device]bool{}
	n.observe = func(d *device, header wire.Header, _ []byte) {
		if n.loss = 0; header.Type == wire.TypeSyncRequest && !hasLostRequest[d] {
			n.loss, hasLostRequest[d] = 1, true
		}
	}
	n.runInterval(firstInterval)
	n.runUntil(firstInterval+1, -time.Second)
	g.isDown[2] = true
	n.runInterval(firstInterval + 1)
	g.checkTotal(firstInterval+1, meterCount)
}
