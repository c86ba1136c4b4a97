package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestMeterSyncsUntilItsCapabilitiesAreStored(t *testing.T) {
	t.Parallel()
	const meterCount = 6
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	g.ignoresCapabilities = true
	g.setRoute(0, 1, 2)
	requestCounts, interval := map[*device]int{}, uint32(firstInterval)
	n.observe = func(d *device, header wire.Header, datagram []byte) {
		if _, body, _ := wire.Split(datagram); header.Type == wire.TypeSyncRequest && !rostersync.IsTimeRequest(body) {
			requestCounts[d]++
			if stated, isStored := header.GetCapabilities(); !stated.Has(wire.CapabilityBase) || isStored {
				t.Errorf("a sync request has %#x in place of the epoch", header.Epoch)
			}
		}
	}
	runIntervals := func(count, minRequestCount, maxRequestCount int) {
		t.Helper()
		clear(requestCounts)
		for range count {
			n.runInterval(interval)
			interval++
		}
		g.checkTotal(interval-1, meterCount)
		for index, d := range n.devices {
			if actual := requestCounts[d]; actual < minRequestCount || actual > maxRequestCount {
				t.Errorf("meter %d sent %d sync requests in %d intervals, expected %d to %d",
					index, actual, count, minRequestCount, maxRequestCount)
			}
		}
	}
	startMeters := func() {
		for _, d := range n.devices {
			d.startMeter()
		}
	}
	startMeters()
	runIntervals(1, 1, 20)
	startMeters()
	runIntervals(10, 1, 1)
	runIntervals(100, 1, 2)
	g.ignoresCapabilities = false
	runIntervals(146, 1, 1)
	startMeters()
	runIntervals(10, 0, 0)
}
