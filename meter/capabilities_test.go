package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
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

// A fog node of the previous release takes the meters of a late total for dark ones if all of them pause.
func TestMetersPauseBetweenRetryRunsOnlyForUpgradedServers(t *testing.T) {
	t.Parallel()
	for _, isFinalized := range []bool{false, true} {
		n := newNetwork(t)
		n.setTiming(meter.Timing{Interval: 15 * time.Minute, Cutoff: 70 * time.Second, Deadline: 2 * time.Minute})
		g := n.addGroup(scheme.ElGamal, n.addDevices(deployment.MinDeferringMembers))
		g.ignoresCapabilities, g.link.HasNAT, g.schedule = !isFinalized, true, wire.Ack{RoundTime: 45}
		g.setRoute(0, 1, 2)
		for _, d := range n.devices {
			d.route = g.route
			d.startMeter()
		}
		n.runInterval(firstInterval)
		g.isDown, g.status = [4]bool{true, true, true}, wire.StatusPending
		n.runInterval(firstInterval + 1)
		n.runUntil(firstInterval+1, n.timing.Deadline+5*time.Second)
		retryCount := 0
		n.observeOutput = func(_ *device, datagram meter.Datagram) {
			if datagram.IsReport {
				retryCount++
			}
		}
		if n.runUntil(firstInterval+1, n.timing.ListRetryRuns(0)[0].Start); (retryCount == 0) != isFinalized {
			t.Errorf("%d retries at the end of the first pause, with isFinalized %t", retryCount, isFinalized)
		}
	}
}

// One sync of each meter in the same idle period would collapse a large mesh.
func TestStatementsThatAGapHasMadeDueAreSpreadAgain(t *testing.T) {
	t.Parallel()
	const meterCount, gapIntervalCount = 40, 200
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	g.ignoresCapabilities = true
	g.setRoute(0, 1, 2)
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runInterval(firstInterval)
	n.runUntil(firstInterval+1, -time.Second)
	n.elapsed += gapIntervalCount * n.timing.Interval
	requesters := map[*device]bool{}
	n.observe = func(d *device, header wire.Header, datagram []byte) {
		if _, body, _ := wire.Split(datagram); header.Type == wire.TypeSyncRequest && !rostersync.IsTimeRequest(body) {
			requesters[d] = true
		}
	}
	for _, d := range n.devices {
		d.checkError(d.callMeter(d.Tick))
	}
	if n.runFor(n.timing.Interval - 2*n.timing.Cutoff); len(requesters) > 0 {
		t.Errorf("%d meters sync in the interval after the gap, expected 0", len(requesters))
	}
}
