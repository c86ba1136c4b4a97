package meter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

const fiveMinuteWeek = 7 * 24 * 12

func newFiveMinuteNetwork(t testing.TB) *network {
	n := newNetwork(t)
	n.setTiming(meter.Timing{Interval: 5 * time.Minute, Cutoff: n.timing.Cutoff, Deadline: n.timing.Deadline})
	return n
}

func TestFiveMinuteReadingsSurviveSevenDaysWithoutALink(t *testing.T) {
	t.Parallel()
	n := newFiveMinuteNetwork(t)
	n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	for offset := range uint32(fiveMinuteWeek) {
		n.runInterval(firstInterval + offset)
	}
	if d.startMeter(); d.PendingCount() != fiveMinuteWeek || len(d.listEvents(meter.EventDropped)) > 0 {
		t.Fatalf("%d readings are pending, expected all %d", d.PendingCount(), fiveMinuteWeek)
	}
	for offset := range uint32(64) {
		n.runInterval(firstInterval + fiveMinuteWeek + offset)
	}
	if dropped := d.listEvents(meter.EventDropped); !slices.Contains(dropped, firstInterval) {
		t.Errorf("intervals %v are dropped after 7 days and 64 intervals, expected the first", dropped)
	}
}

func TestFiveMinuteHolderAnswersForSevenDaysAndOnlyOnce(t *testing.T) {
	t.Parallel()
	n := newFiveMinuteNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(20))
	r, d := g.getLatestRoster(), n.devices[0]
	d.startMeter()
	const last = firstInterval + fiveMinuteWeek
	for interval := uint32(firstInterval); interval <= last; interval++ {
		n.runUntil(interval, 0)
		g.requestShare(r, 0, interval, makeSet(20))
	}
	d.startMeter()
	if g.requestShare(r, 0, firstInterval+1, makeSet(20)) == nil {
		t.Error("the holder refused the oldest interval of the last 7 days")
	}
	if g.requestShare(r, 0, firstInterval+1, makeSet(19)) != nil {
		t.Error("the holder answered for a second set")
	}
	if g.requestShare(r, 0, firstInterval, makeSet(19)) != nil ||
		!errors.Is(d.events[len(d.events)-1].Err, meter.ErrEvicted) {
		t.Errorf("the last event is %v, expected the refusal of an evicted interval", d.events[len(d.events)-1])
	}
}

// The authority's privacy rules rely on the erasure, and late totals on its delay.
func TestFiveMinuteEpochIsErasedSevenDaysAfterItsEnd(t *testing.T) {
	t.Parallel()
	const end = firstInterval + 3
	n := newFiveMinuteNetwork(t)
	n.startGroup(scheme.ElGamal, 5).rotateEpoch(scheme.ElGamal, end, n.devices)
	n.runInterval(firstInterval)
	d := n.devices[0]
	if n.runUntil(end+fiveMinuteWeek-3, 0); len(d.listEvents(meter.EventErased)) > 0 {
		t.Fatal("the epoch was erased before 7 days had passed")
	}
	if n.runUntil(end+fiveMinuteWeek+3, 0); len(d.listEvents(meter.EventErased)) != 1 {
		t.Error("the epoch was not erased after 7 days")
	}
}
