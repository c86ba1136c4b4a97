package fleet

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// newPlacedFleet returns a fleet without sockets or event loops, whose neighborhoods are one mesh.
func newPlacedFleet(settings scenario.Radio, shardCount int, meterCounts ...int) *Fleet {
	f := &Fleet{Config: Config{Scenario: &scenario.Scenario{Radio: settings}}, origin: time.Now()}
	f.neighborhoods = map[uint32]*neighborhood{}
	for number, meterCount := range meterCounts {
		placed := scenario.Neighborhood{Number: number, MeterCount: meterCount, Fog: []int{0}}
		f.neighborhoods[uint32(number)] = &neighborhood{Neighborhood: &placed, firstLocalMeter: f.meterCount}
		f.Neighborhoods, f.meterCount = append(f.Neighborhoods, placed), f.meterCount+meterCount
	}
	for range shardCount {
		f.shards = append(f.shards, &shard{fleet: f})
	}
	f.placeMeters()
	for _, s := range f.shards {
		for _, command := range s.commands {
			command()
		}
	}
	return f
}

var slowChannel = scenario.Radio{Config: radio.Config{BandwidthKbps: 80}, CapSetup: true}

// sendTestDatagram sends 100 bytes, which take 10 ms on slowChannel.
func (m *simulatedMeter) sendTestDatagram(datagramType wire.Type, hasReceiver bool) {
	datagram := append(wire.AppendHeader(nil, wire.Header{Type: datagramType}), make([]byte, 100-wire.HeaderSize)...)
	path := radio.NewUplinkPath(int(m.linkNumber), netip.AddrPort{})
	m.transmitDatagram(datagram, path, func() bool { return hasReceiver })
}

type carried = map[record.TrafficClass]float64

func checkAirtime(t *testing.T, f *Fleet, expected record.Airtime) {
	t.Helper()
	time.Sleep(time.Minute)
	var actual record.Airtime
	for _, s := range f.shards {
		s.advanceRadio()
		actual.Merge(s.collectors[0].airtime.buildRecord(s.collectors[0].GetStats()))
	}
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-9, 0)); difference != "" {
		t.Errorf("airtime:\n%s", difference)
	}
}

func TestShardsOfAMeshShareItsChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPlacedFleet(slowChannel, 20, 1000)
		for _, m := range f.neighborhoods[0].initialMeters {
			m.sendTestDatagram(wire.TypeShareResponse, true)
		}
		checkAirtime(t, f, record.Airtime{OfferedS: 10, DroppedS: 9, CarriedS: carried{record.ClassShareExchanges: 1}})
	})
}

func TestOnlyTheFirstDeliveredCopyOfAMessageIsNoRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPlacedFleet(slowChannel, 1, 1)
		m := f.neighborhoods[0].initialMeters[0]
		for _, hasReceiver := range []bool{false, true, true} {
			m.sendTestDatagram(wire.TypeShareResponse, hasReceiver)
			m.sendTestDatagram(wire.TypeOffsets, hasReceiver)
		}
		checkAirtime(t, f, record.Airtime{OfferedS: 0.06, CarriedS: carried{
			record.ClassShareExchanges: 0.01, record.ClassRepeats: 0.02, record.ClassSetup: 0.03,
		}})
		if usage := m.shard.usage; m.collector.airtime.minSetup != 10*time.Millisecond || usage.SetupBytes != 300 {
			t.Errorf("key setup needs %s and has sent %d bytes, expected 10ms and 300",
				m.collector.airtime.minSetup, usage.SetupBytes)
		}
	})
}

func TestCollectorsTakeTheMetersInOrderAndHaveDistinctShards(t *testing.T) {
	settings := scenario.Radio{Config: radio.Config{Multihop: &radio.Multihop{PHYKbps: 150, Collectors: 3}}}
	f := newPlacedFleet(settings, 4, 40, 20)
	for index, m := range append(f.neighborhoods[0].initialMeters, f.neighborhoods[1].initialMeters...) {
		if m.shard != f.shards[index/20] || m.collector != m.shard.collectors[0] || int(m.linkNumber) != index%20 {
			t.Fatalf("meter %d is not number %d of the collector of shard %d", index, index%20, index/20)
		}
	}
}
