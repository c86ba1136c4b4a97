package fleet

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// transmitReports offers 100-byte reports at one instant, and returns the
// ascending delivery times.
func transmitReports(t *testing.T, radio scenario.Radio, count int) (deliveryTimes []time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &shard{
			fleet:  &Fleet{Config: Config{Scenario: &scenario.Scenario{Radio: radio}}, origin: time.Now()},
			random: rand.New(rand.NewPCG(1, 2)), isBandwidthCapped: radio.BandwidthKbps > 0,
		}
		report := append(wire.AppendHeader(nil, wire.Header{Type: wire.TypeReport}),
			make([]byte, 100-wire.HeaderSize)...)
		var channel mesh
		for range count {
			s.transmitDatagram(&s.events, &channel, report, func() {})
		}
		if s.usage.ReportBytes != int64(100*count) {
			t.Errorf("counted %d bytes, expected %d", s.usage.ReportBytes, 100*count)
		}
		for ; len(s.events) > 0; s.events.popEvent() {
			deliveryTimes = append(deliveryTimes, s.events.getNextDue())
		}
	})
	return deliveryTimes
}

func TestRadioLosesDuplicatesAndDelays(t *testing.T) {
	times := transmitReports(t, scenario.Radio{
		Loss: 0.2, Duplicate: 0.1, Delay: time.Second, Jitter: 2 * time.Second,
	}, 100_000)
	if math.Abs(float64(len(times))-88_000) > 600 {
		t.Errorf("%d deliveries, expected about 88,000", len(times))
	}
	if first, median, last := times[0], times[len(times)/2], times[len(times)-1]; first < time.Second ||
		last > 3*time.Second || median.Round(50*time.Millisecond) != 2*time.Second {
		t.Errorf("delays run from %s over %s to %s, expected 1s to 3s", first, median, last)
	}
}

func TestMeshCarriesItsBandwidthAndDropsTheRest(t *testing.T) {
	times := transmitReports(t, scenario.Radio{BandwidthKbps: 80}, 1000)
	if len(times) != 100 || times[0] != 10*time.Millisecond || times[99] != time.Second {
		t.Errorf("delivery times are %v, expected one every 10ms until the queue of %s is full", times, maxQueueDelay)
	}
}
