package radio

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

var server = netip.MustParseAddrPort("192.0.2.1:1")

type testLink struct {
	*Link
	loop *events.Loop
}

func newTestLink(config Config, meterCount int) testLink {
	loop := &events.Loop{}
	l := testLink{newLink(config, meterCount, loop, 1), loop}
	l.SetLimited()
	return l
}

// sendReports has the first meterCount meters send 100 bytes now, and returns the ascending delays.
func (l testLink) sendReports(meterCount int) (delays []time.Duration) {
	start := l.loop.Now()
	for meter := range meterCount {
		l.sendUp(meter, server, 100, func() { delays = append(delays, l.loop.Now()-start) })
	}
	l.loop.RunUntil(start + time.Minute)
	return delays
}

func TestLinkLosesDuplicatesAndDelays(t *testing.T) {
	const meterCount = 100_000
	config := Config{Loss: 0.2, Duplicate: 0.1, Delay: time.Second, Jitter: 2 * time.Second}
	delays := newTestLink(config, meterCount).sendReports(meterCount)
	if math.Abs(float64(len(delays))-88_000) > 600 {
		t.Errorf("%d deliveries, expected about 88,000", len(delays))
	}
	if first, median, last := delays[0], delays[len(delays)/2], delays[len(delays)-1]; first < time.Second ||
		last > 3*time.Second || median.Round(50*time.Millisecond) != 2*time.Second {
		t.Errorf("delays run from %s over %s to %s, expected 1s to 3s", first, median, last)
	}
}

func TestChannelCarriesItsBandwidthAndDropsTheRest(t *testing.T) {
	for _, test := range []struct {
		overheadBytes                   int
		rateFactor                      float64
		queue, expectedAirtime, longest time.Duration
	}{
		{0, 1, 0, 10 * time.Millisecond, time.Second},
		{150, 1, 0, 25 * time.Millisecond, time.Second},
		{150, 0.5, 10 * time.Second, 50 * time.Millisecond, 10 * time.Second},
	} {
		l := newTestLink(Config{BandwidthKbps: 80, FrameOverheadBytes: test.overheadBytes, Queue: test.queue}, 1000)
		l.SetRateFactor(test.rateFactor)
		if delays := l.sendReports(1000); len(delays) != int(test.longest/test.expectedAirtime) ||
			delays[0] != test.expectedAirtime || delays[len(delays)-1] != test.longest {
			t.Errorf("%+v: the delays are %v", test, delays)
		}
	}
}

func TestLinkHasNoLimitUntilSetLimited(t *testing.T) {
	for _, config := range []Config{{BandwidthKbps: 1}, {Multihop: &Multihop{PHYKbps: 50}, Loss: 0.5, Delay: 1}} {
		loop := &events.Loop{}
		if delays := (testLink{newLink(config, 300, loop, 1), loop}).sendReports(300); len(delays) != 300 ||
			delays[299] != 0 {
			t.Errorf("%+v: the delays are %v, expected 300 times 0", config, delays)
		}
	}
}

func TestNATAdmitsOnlyRecentDestinationsOfTheSameMeter(t *testing.T) {
	l := newTestLink(Config{NATTimeout: 30 * time.Second}, 2)
	isDelivered := func(meter int, source netip.AddrPort) (result bool) {
		l.sendDown(meter, source, 100, func() { result = true })
		l.loop.RunUntil(l.loop.Now())
		return result
	}
	l.sendUp(0, server, 100, func() {})
	l.loop.RunUntil(29 * time.Second)
	if !isDelivered(0, server) || isDelivered(0, netip.AddrPortFrom(server.Addr(), 2)) || isDelivered(1, server) {
		t.Error("expected a binding for exactly one meter and one address")
	}
	if l.loop.RunUntil(30 * time.Second); isDelivered(0, server) {
		t.Error("the binding outlasts NATTimeout")
	}
}

func TestMetersAreDividedEvenly(t *testing.T) {
	config := Config{Multihop: &Multihop{Collectors: 3}}
	for meterCount, expected := range map[int][]int{2: {1, 1}, 10: {3, 3, 4}} {
		if counts := config.DivideMeters(meterCount); !slices.Equal(counts, expected) {
			t.Errorf("%d meters are divided into %v, expected %v", meterCount, counts, expected)
		}
	}
}

func TestOnlyARelayReceivesLinkLocalDatagrams(t *testing.T) {
	const meterCount = 1000
	l := newTestLink(Config{Multihop: &Multihop{PHYKbps: 150, Relays: true, NonRelayFraction: 0.2}}, meterCount)
	counts := map[bool]int{}
	for meter := range meterCount {
		address, hasParent := Topology{l.Link, meter}.GetParent()
		if parent, ok := l.findNeighbor(address); ok != hasParent {
			t.Fatalf("meter %d has the parent %s, which is no neighbor", meter, address)
		} else if ok {
			isDelivered := false
			l.sendToNeighbor(meter, parent, 60, func() { isDelivered = true })
			if l.loop.RunUntil(l.loop.Now() + 5*time.Second); isDelivered != l.CanRelay(parent) {
				t.Fatalf("the delivery to meter %d is %t, expected %t", parent, isDelivered, l.CanRelay(parent))
			}
			counts[isDelivered]++
		}
	}
	if fraction := float64(counts[false]) / float64(counts[false]+counts[true]); fraction < 0.1 || fraction > 0.3 {
		t.Errorf("%.2f of the parents cannot relay, expected about 0.2", fraction)
	}
}

func TestSpeedupDividesTheDelaysOfAMultihopMesh(t *testing.T) {
	measure := func(speedup int) []time.Duration {
		return newTestLink(Config{Multihop: &Multihop{PHYKbps: 150, Speedup: speedup}}, 1000).sendReports(1)
	}
	if usual, fast := measure(0), measure(10); (usual[0] - 10*fast[0]).Abs() > time.Microsecond {
		t.Errorf("the delay is %s, and %s with a speedup of 10", usual[0], fast[0])
	}
}
