package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// The leader loses its meters at the freeze, and finds them again by an echo through another replica.
func TestOneLostEchoDoesNotDelayTheChangeOfAGateway(t *testing.T) {
	t.Parallel()
	measurePublishTime := func(lossCount int) time.Duration {
		s, closeTime := newDefaultCutoffRun(1, 15*time.Minute)
		s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0)
		s.scheduleAt(closeTime+s.Timing.Cutoff-10*time.Millisecond, func() {
			s.fogs[0].disconnectFrom(meterEndpoints, s.getHealTime())
			s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
				if header, _, _ := wire.Split(datagram.Data); header.Type == wire.TypeAnswer && lossCount > 0 &&
					datagram.Address != s.fogs[0].address {
					lossCount--
					datagram.Data[len(datagram.Data)-1]++
				}
			}
		})
		requireAllPublished(t, s)
		if lossCount > 0 {
			t.Error("no meter has answered an echo through another replica")
		}
		return s.history.totals[totalID{0, firstInterval}].settledAt
	}
	const maxDelay = 200 * time.Millisecond
	if delay := measurePublishTime(1) - measurePublishTime(0); delay > maxDelay {
		t.Errorf("the lost answer delays the total by %s, expected at most %s", delay, maxDelay)
	}
}
