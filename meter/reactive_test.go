package meter_test

import (
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// startReactiveMeter returns a meter that measures reactive energy, at the close of the first interval, and the
// sizes of the payloads that it reports.
func startReactiveMeter(t *testing.T, isRosterReactive bool) (d *device, payloadSizes *[]int) {
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(5))
	members := g.getLatestRoster().Members
	g.rosters = nil
	spec := g.makeSpec(scheme.ElGamal, firstInterval, nil)
	spec.Members, spec.HasReactive = members, isRosterReactive
	g.serveRosters(g.signRoster(roster.New(spec, n.entropy)))
	d, payloadSizes = n.devices[0], new([]int)
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if header.Type == wire.TypeReport {
			*payloadSizes = append(*payloadSizes, len(datagram)-wire.GetReportSize(0))
		}
	}
	d.measuresReactive = true
	d.startMeter()
	n.runUntil(firstInterval, 0)
	return d, payloadSizes
}

func TestVarhIsReportedOnlyIfTheRosterAsksForIt(t *testing.T) {
	for isRosterReactive, expectedSize := range map[bool]int{false: 32, true: 64} {
		d, payloadSizes := startReactiveMeter(t, isRosterReactive)
		requireNoError(d.recordReading(d.makeReading(firstInterval)))
		if !slices.Equal(*payloadSizes, []int{expectedSize}) {
			t.Errorf("payloads have %v bytes, expected one of %d", *payloadSizes, expectedSize)
		}
	}
}

func TestReadingWithoutVarhIsDroppedAndUsesItsInterval(t *testing.T) {
	d, payloadSizes := startReactiveMeter(t, true)
	complete := d.makeReading(firstInterval)
	partial := complete
	partial.Varh = nil
	requireNoError(errors.Join(d.recordReading(partial), d.recordReading(complete)))
	d.network.runFor(d.network.timing.Deadline)
	isDropped := slices.ContainsFunc(d.events, func(event meter.Event) bool {
		return event.Kind == meter.EventDropped && errors.Is(event.Err, meter.ErrNoReactive)
	})
	if !isDropped || len(*payloadSizes) > 0 || d.PendingCount() > 0 {
		t.Errorf("events are %v and payload sizes %v, expected ErrNoReactive and no report", d.events, *payloadSizes)
	}
}

// A reading waits in the gate while no fog node confirms its interval, and in the history once one has.
func TestVarhSurvivesARestartInTheGateAndInTheHistory(t *testing.T) {
	d, _ := startReactiveMeter(t, true)
	n := d.network
	for _, interval := range []uint32{firstInterval, firstInterval + 1} {
		n.runUntil(interval, 0)
		if d.isDark = interval > firstInterval; d.isDark {
			d.timeline = &meter.Timeline{ID: 77}
			d.startMeter()
		}
		reading := d.makeReading(interval)
		requireNoError(d.recordReading(reading))
		d.startMeter()
		requireNoError(d.recordReading(reading))
		for varh, expected := range map[int64]error{
			*reading.Varh + 1: meter.ErrConflict, meter.DefaultMaxReadingWh + 1: meter.ErrOutOfRange,
		} {
			if reading.Varh = &varh; !errors.Is(d.recordReading(reading), expected) {
				t.Errorf("%d varh in interval %d gives %v, expected %v", varh, interval, d.recordReading(reading),
					expected)
			}
		}
	}
}
