package gate_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
)

var timing = deployment.DefaultTiming()

// In these tests the monotonic time 0 is the true close of interval 100.
func setAnchor(g *gate.Gate, centerError, metersError time.Duration) (contradicted []gate.HeldReading) {
	closeTime := timing.CloseTime(100)
	contradicted, _ = g.SetAnchor(0, rostersync.Times{
		Center: closeTime.Add(centerError), Meters: closeTime.Add(metersError),
	})
	return contradicted
}

func TestOnlyTheCentersTimeVerifiesALabel(t *testing.T) {
	for name, test := range map[string]struct {
		centerError, metersError, closedAt time.Duration
		expected                           gate.LabelState
	}{
		"error within the tolerance": {timing.Interval / 2, time.Hour, 0, gate.LabelVerified},
		"only the meters agree":      {timing.Interval/2 + 1, 0, 0, gate.LabelDisputed},
		"nobody agrees":              {time.Hour, time.Hour, 0, gate.LabelContradicted},
		"beyond the coverage":        {0, 0, deployment.Retention + 1, gate.LabelUnanchored},
	} {
		g := gate.New(&timing, gate.Timeline{ID: 1})
		setAnchor(g, test.centerError, test.metersError)
		metertest.CheckEqual(t, name, test.expected, g.CheckReading(100, state.Energy{Wh: 1}, test.closedAt, 0).State)
	}
}

func TestVerifiedIsTheOnlyFinalState(t *testing.T) {
	g := gate.New(&timing, gate.Timeline{ID: 1})
	g.HoldReading(g.CheckReading(100, state.Energy{Wh: 1}, 0, 0))
	metertest.CheckEqual(t, "AwaitsAnchorFor", []bool{false, true},
		[]bool{g.AwaitsAnchorFor(99), g.AwaitsAnchorFor(100)})
	var states []gate.LabelState
	contradictedCount := 0
	for _, clockError := range []time.Duration{time.Hour, time.Hour, 0, time.Hour} {
		contradictedCount += len(setAnchor(g, clockError, clockError))
		states = append(states, g.FindReading(100).State)
	}
	metertest.CheckEqual(t, "states", []gate.LabelState{
		gate.LabelContradicted, gate.LabelContradicted, gate.LabelVerified, gate.LabelVerified,
	}, states)
	metertest.CheckEqual(t, "count of first contradictions", 1, contradictedCount)
}

func TestBridgeCarriesAReadingOverARestart(t *testing.T) {
	store := &metertest.NewUnenrolled(metertest.Options{}).Device.Store
	before := gate.New(&timing, gate.Timeline{ID: 1, IsBridged: true})
	before.ObserveSource(time.Hour, timing.CloseTime(99), 0)
	changes := before.HoldReading(before.CheckReading(99, state.Energy{Wh: 1}, time.Hour, 0))
	metertest.CheckError(t, before.CheckInvariants(store), "1 readings, 0 records")
	metertest.Must(0, store.Commit(changes...))
	after := gate.New(&timing, gate.Timeline{ID: 2, IsBridged: true})
	metertest.Must(0, after.Load(store, 0))
	after.ObserveSource(0, timing.CloseTime(100), 0)
	setAnchor(after, 0, 0)
	metertest.CheckEqual(t, "state", gate.LabelVerified, after.FindReading(99).State)
}
