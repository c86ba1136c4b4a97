package fleet

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// testRadio is one neighborhood on one shard, whose event loop does not run.
type testRadio struct {
	*shard
	mesh *mesh
}

func newTestRadio(radio scenario.Radio, meterCount int) testRadio {
	f := &Fleet{Config: Config{Scenario: &scenario.Scenario{Radio: radio}}, origin: time.Now()}
	s, n := &shard{fleet: f, random: rand.New(rand.NewPCG(1, 2))}, &neighborhood{mesh: newMesh(&radio)}
	f.neighborhoods, f.meshes = map[uint32]*neighborhood{0: n}, map[int]*mesh{1: n.mesh}
	for range meterCount {
		s.meters = append(s.meters, &simulatedMeter{neighborhood: n, shard: s})
	}
	n.slots.Store(&map[uint16][]*simulatedMeter{0: s.meters})
	return testRadio{s, n.mesh}
}

// makeDatagram returns 100 bytes.
func makeDatagram(datagramType wire.Type, slot uint16) []byte {
	return append(wire.AppendHeader(nil, wire.Header{Type: datagramType, Slot: slot}),
		make([]byte, 100-wire.HeaderSize)...)
}

// transmitReports has every meter offer a report now, and returns the ascending delays.
func (r testRadio) transmitReports() []time.Duration {
	for _, m := range r.meters {
		m.transmitUnicast(&r.events, makeDatagram(wire.TypeReport, 0), true, func() {})
	}
	return r.takeDelays()
}

func (r testRadio) takeDelays() (delays []time.Duration) {
	for _, command := range r.commands {
		command()
	}
	for r.commands = nil; len(r.events) > 0; r.events.popEvent() {
		delays = append(delays, r.events.getNextDue()-r.fleet.readClock())
	}
	return delays
}

func checkAirtime(t *testing.T, actual, expected record.Airtime) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-9, 0)); difference != "" {
		t.Errorf("airtime:\n%s", difference)
	}
}

type carried = map[record.TrafficClass]float64

func TestRadioLosesDuplicatesAndDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		times := newTestRadio(scenario.Radio{
			Loss: 0.2, Duplicate: 0.1, Delay: time.Second, Jitter: 2 * time.Second,
		}, 100_000).transmitReports()
		if math.Abs(float64(len(times))-88_000) > 600 {
			t.Errorf("%d deliveries, expected about 88,000", len(times))
		}
		if first, median, last := times[0], times[len(times)/2], times[len(times)-1]; first < time.Second ||
			last > 3*time.Second || median.Round(50*time.Millisecond) != 2*time.Second {
			t.Errorf("delays run from %s over %s to %s, expected 1s to 3s", first, median, last)
		}
	})
}

func TestMeshCarriesItsBandwidthAndDropsTheRest(t *testing.T) {
	for _, test := range []struct {
		overheadBytes    int
		degradedFraction float64
		expectedAirtime  time.Duration
	}{{0, 0, 10 * time.Millisecond}, {150, 0, 25 * time.Millisecond}, {150, 0.5, 50 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			r := newTestRadio(scenario.Radio{BandwidthKbps: 80, FrameOverheadBytes: test.overheadBytes}, 1000)
			r.fleet.FinishKeySetup()
			r.fleet.DegradeRadio(0.75)()
			r.fleet.DegradeRadio(test.degradedFraction)
			times := r.transmitReports()
			if len(times) != int(time.Second/test.expectedAirtime) || times[0] != test.expectedAirtime ||
				times[len(times)-1] != time.Second || r.usage.ReportBytes != 100_000 {
				t.Errorf("%+v: delivery times are %v, and %d bytes are counted", test, times, r.usage.ReportBytes)
			}
			offeredS := 1000 * test.expectedAirtime.Seconds()
			checkAirtime(t, r.mesh.airtime, record.Airtime{
				OfferedS: offeredS, DroppedS: offeredS - 1, CarriedS: carried{record.ClassFirstDeliveries: 1},
			})
		})
	}
}

func TestOnlyTheFirstDeliveredCopyOfAReportIsNoRepeat(t *testing.T) {
	r := newTestRadio(scenario.Radio{BandwidthKbps: 80, CapSetup: true}, 1)
	for _, hasReceiver := range []bool{false, true, true} {
		r.meters[0].transmitUnicast(&r.events, makeDatagram(wire.TypeReport, 0), hasReceiver, func() {})
	}
	checkAirtime(t, r.mesh.airtime, record.Airtime{
		OfferedS: 0.03, CarriedS: carried{record.ClassFirstDeliveries: 0.01, record.ClassRepeats: 0.02},
	})
}

func TestKeySetupIsCappedOnlyWithCapSetup(t *testing.T) {
	for isCapped, expected := range map[bool]record.KeySetup{
		false: {},
		true:  {MinAirtimeS: 0.01, Airtime: record.Airtime{OfferedS: 0.03, CarriedS: carried{record.ClassSetup: 0.03}}},
	} {
		r := newTestRadio(scenario.Radio{BandwidthKbps: 80, CapSetup: isCapped}, 1)
		for range 3 {
			r.meters[0].transmitUnicast(&r.events, makeDatagram(wire.TypeOffsets, 0), true, func() {})
		}
		if actual := r.fleet.FinishKeySetup(); !cmp.Equal(actual, expected, cmpopts.EquateApprox(1e-9, 0)) {
			t.Errorf("cap_setup %t: key setup is %+v, expected %+v", isCapped, actual, expected)
		}
	}
}

func TestMulticastIsChargedOnceAndLostIndependently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		radio := scenario.Radio{Loss: 0.2, BandwidthKbps: 80, CapSetup: true}
		r := newTestRadio(radio, 10)
		r.routeInbound(netip.AddrPort{}, makeDatagram(wire.TypeAck, wire.MulticastSlot))
		if times := r.takeDelays(); len(times) > 0 {
			t.Errorf("%d deliveries on a mesh without multicast", len(times))
		}
		radio.MulticastCost = 10
		r = newTestRadio(radio, 5000)
		r.routeInbound(netip.AddrPort{}, makeDatagram(wire.TypeAck, wire.MulticastSlot))
		if times := r.takeDelays(); math.Abs(float64(len(times))-4000) > 100 || times[0] != 100*time.Millisecond {
			t.Errorf("%d deliveries, expected about 4,000 after 100ms", len(times))
		}
		checkAirtime(t, r.mesh.airtime, record.Airtime{OfferedS: 0.1, CarriedS: carried{record.ClassAcks: 0.1}})
	})
}

func TestNATAdmitsOnlyRecentDestinationsOfTheSameMeter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters := newTestRadio(scenario.Radio{NATTimeout: 30 * time.Second}, 2).meters
		first, second := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
		meters[0].refreshBinding(first, 0)
		time.Sleep(29 * time.Second)
		if !meters[0].isReachableFrom(first) || meters[0].isReachableFrom(second) || meters[1].isReachableFrom(first) {
			t.Error("expected a binding for exactly one meter and one address")
		}
		if time.Sleep(time.Second); meters[0].isReachableFrom(first) {
			t.Error("the binding outlasts nat_timeout")
		}
	})
}
