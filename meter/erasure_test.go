package meter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter"
)

const day = 24 * time.Hour

func TestEpochIsErasedOneRetentionPeriodAfterItsEnd(t *testing.T) {
	const end = firstInterval + 3
	for name, endEpoch := range map[string]func(*group) uint32{
		"removal": func(g *group) uint32 {
			g.amendRoster(roster.Amendment{Interval: end, Remove: []string{"m0"}})
			return end
		},
		"rotation": func(g *group) uint32 { g.rotateEpoch(scheme.ElGamal, end, g.network.devices); return end },
		"omission": func(g *group) uint32 { g.rotateEpoch(scheme.ElGamal, end, g.network.devices[1:]); return end },
		"expiry":   func(g *group) uint32 { return g.getLatestRoster().ExpiryInterval },
	} {
		for _, skew := range []time.Duration{0, -365 * day, 365 * day} {
			t.Run(name+"/skew="+skew.String(), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t)
				erasure := endEpoch(n.startGroup(scheme.ElGamal, 20)) + deployment.DefaultRetainedIntervals
				n.runInterval(firstInterval)
				n.runUntil(end, 0)
				d := n.devices[0]
				d.skew, d.isDark = skew, true
				n.runUntil(erasure-3, 0)
				d.startMeter()
				earlyCount := len(d.listEvents(meter.EventErased))
				n.runUntil(erasure+3, 0)
				if erased := d.listEvents(meter.EventErased); earlyCount != 0 ||
					!slices.Equal(erased, []uint32{firstInterval}) {
					t.Errorf("erased the epochs from %v, %d of them early, expected the first on time",
						erased, earlyCount)
				}
				d.startMeter() // fails without the long-term key
			})
		}
	}
}

func TestNextRosterErasesWhatExpiredWithoutPower(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d, first := n.devices[0], uint32(firstInterval+60*96)
	n.queue, n.elapsed = nil, 60*day+day
	g.rotateEpoch(scheme.ElGamal, first, n.devices)
	d.startMeter()
	d.checkError(d.recordReading(d.makeReading(first + 95)))
	n.runFor(n.timing.Interval)
	d.checkError(d.recordReading(d.makeReading(first + 96)))
	n.runFor(time.Minute)
	if len(d.listEvents(meter.EventErased)) != 1 || len(d.listEvents(meter.EventAcked)) != 2 {
		t.Errorf("events are %v, expected an erasure and two acks", d.events)
	}
}

func TestRunningMeterKeepsItsReadingsLongAfterTheExpiry(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	interval := g.getLatestRoster().ExpiryInterval + 2*deployment.DefaultRetainedIntervals
	n.runInterval(firstInterval)
	n.runInterval(interval)
	g.rotateEpoch(scheme.ElGamal, interval, n.devices)
	n.runIntervals(interval+1, interval+2)
	g.checkTotal(interval, 5)
}

func TestUnpoweredMeterKeepsItsReadingsLongAfterTheExpiry(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	n.queue, n.elapsed = nil, 60*day
	d.startMeter()
	n.runFor(2 * n.timing.Interval)
	interval := d.recordAtNextClose()
	n.runFor(day)
	d.startMeter()
	g.rotateEpoch(scheme.ElGamal, interval, n.devices)
	d.recordAtNextClose()
	if n.runFor(n.timing.Interval); g.reports[messageID{d, interval}] == nil {
		t.Errorf("the reading is not reported after the renewal; events: %v", d.events)
	}
}

func TestMeterRecoversFromAnyClock(t *testing.T) {
	for name, test := range map[string]struct {
		skew         time.Duration
		readingCount int
	}{
		"2070 once": {43 * 365 * day, 1}, "2070 for 9 days": {43 * 365 * day, 9 * 96},
		"1971 for 9 days": {-56 * 365 * day, 9 * 96}, "20 days ahead for 9 days": {20 * day, 9 * 96},
		"past the expiry for 9 days": {46 * day, 9 * 96},
	} {
		for _, isEnrolled := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/enrolled=", isEnrolled), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t)
				g := n.addGroup(scheme.ElGamal, n.addDevices(5))
				d := n.devices[0]
				d.isDark = !isEnrolled
				for _, d := range n.devices {
					d.startMeter()
				}
				n.runUntil(firstInterval, 0)
				d.skew = test.skew
				for range test.readingCount {
					d.checkError(d.recordReading(d.makeReading(n.timing.IntervalAt(d.getTime().Wall) - 1)))
					n.runFor(n.timing.Interval)
				}
				d.skew, d.isDark = 0, false
				current := n.timing.IntervalAt(n.getWallTime())
				n.runInterval(current)
				g.checkTotal(current, 5)
				g.rotateEpoch(scheme.ElGamal, current+4, n.devices)
				for offset := range uint32(5) {
					n.runInterval(current + 1 + offset)
				}
				g.checkTotal(current+5, 5)
			})
		}
	}
}

func TestExtremeClockValuesChangeNothingDurable(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	for _, wall := range []time.Time{
		{}, time.Unix(-1, 0), time.Unix(0, 0), time.Unix(1<<31, 0), time.Unix(1<<42, 0), time.Unix(1<<62, 0),
	} {
		now := meter.Time{Wall: wall, Monotonic: n.elapsed}
		d.checkError(d.Tick(now, &meter.Output{}))
		err := d.Record(now, d.makeReading(n.timing.IntervalAt(wall)), &meter.Output{})
		if !errors.Is(err, meter.ErrFuture) {
			d.checkError(err)
		}
	}
	d.startMeter()
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, 5)
}
