package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestQueuedKeySetupSendsNothingUntilItRuns(t *testing.T) {
	t.Parallel()
	const meterCount, holderCount = 70, 64
	n, grantCounts, isGranted := newNetwork(t), map[bool]int{}, false
	n.hook.AcquireKeySetup = func(_ uint16, isHolder bool) bool {
		if isGranted {
			grantCounts[isHolder]++
		}
		return isGranted
	}
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runFor(time.Minute)

	n.observe = func(d *device, header wire.Header, _ []byte) {
		t.Errorf("meter %s sent a datagram of type %s while its key setup was queued", d.id, header.Type)
	}
	for _, d := range n.devices {
		if d.checkError(d.callMeter(d.Tick)); d.IsSetUp() {
			t.Errorf("meter %s is set up before the hook allowed it", d.id)
		}
	}
	n.runFor(time.Minute)
	n.observe, isGranted = nil, true

	for _, d := range n.devices {
		d.checkError(d.callMeter(d.Tick))
	}
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, meterCount)
	if grantCounts[true] != holderCount || grantCounts[false] != meterCount-holderCount {
		t.Errorf("grants of AcquireKeySetup by isHolder = %v, expected %d of %d to be true",
			grantCounts, holderCount, meterCount)
	}
}
