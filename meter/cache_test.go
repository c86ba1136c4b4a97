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
	n, queuedCounts := newNetwork(t), map[bool]int{}
	n.cache.QueueKeySetup = func(_ uint16, isHolder bool) { queuedCounts[isHolder]++ }
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	for _, d := range n.devices {
		d.startMeter()
		d.checkError(d.callMeter(d.RunKeySetup)) // Nothing is queued yet.
	}
	n.runFor(time.Minute)

	n.observe = func(d *device, header wire.Header, _ []byte) {
		t.Errorf("meter %s sent a datagram of type %s while its key setup was queued", d.id, header.Type)
	}
	for _, d := range n.devices {
		if d.checkError(d.callMeter(d.Tick)); d.IsSetUp() {
			t.Errorf("meter %s is set up before RunKeySetup", d.id)
		}
	}
	n.runFor(time.Minute)
	n.observe = nil

	for _, d := range n.devices {
		d.checkError(d.callMeter(d.RunKeySetup))
	}
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, meterCount)
	if queuedCounts[true] != holderCount || queuedCounts[false] != meterCount-holderCount {
		t.Errorf("calls of QueueKeySetup by isHolder = %v, expected %d of %d to be true",
			queuedCounts, holderCount, meterCount)
	}
}
