package fleet

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/multihop"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// runSpreadTransmissions has 200 meters send 200 ms apart, on a shard that runs once in each wakeupPeriod.
func runSpreadTransmissions(t *testing.T, wakeupPeriod time.Duration) (times []time.Duration, stats multihop.Stats) {
	t.Helper()
	synctest.Test(t, func(*testing.T) {
		f := newPlacedFleet(scenario.Radio{Config: radio.Config{Multihop: &radio.Multihop{PHYKbps: 150}}}, 1, 200)
		f.Deployment = &deployment.Deployment{Timing: deployment.DefaultTiming()}
		s := f.shards[0]
		s.startReadings()
		for index, m := range f.neighborhoods[0].initialMeters {
			s.events.Push(time.Duration(index)*200*time.Millisecond, func() {
				times = append(times, s.readClock())
				m.sendTestDatagram(wire.TypeShareResponse, true)
			})
		}
		for ; f.readClock() < time.Minute; time.Sleep(wakeupPeriod) {
			s.runTimeSlice()
		}
		stats = s.collectors[0].GetStats()
	})
	return times, stats
}

func TestStallsOfTheSimulatorCauseNoCollisions(t *testing.T) {
	expectedTimes, expectedStats := runSpreadTransmissions(t, time.Millisecond)
	times, stats := runSpreadTransmissions(t, 5*time.Second)
	if stats != expectedStats || stats.AttemptCount == 0 {
		t.Errorf("the mesh counts %+v with stalls, expected %+v", stats, expectedStats)
	}
	if !slices.Equal(times, expectedTimes) {
		t.Error("stalls have changed the meters' time at their transmissions")
	}
}
