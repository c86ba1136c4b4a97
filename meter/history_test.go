package meter_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func sumStoredBytes(storage meter.Storage) (size int) {
	for _, key := range storage.List(0, math.MaxUint64) {
		size += 8 + len(storage.Get(key))
	}
	return size
}

func TestRecordChecksBothSidesOfEachLimit(t *testing.T) {
	const length = 15 * time.Minute
	for name, test := range map[string]struct {
		reading  meter.Reading
		expected error
	}{
		"largest":  {meter.Reading{Interval: firstInterval, Wh: meter.DefaultMaxReadingWh, Duration: length}, nil},
		"smallest": {meter.Reading{Interval: firstInterval, Wh: -meter.DefaultMaxReadingWh, Duration: length}, nil},
		"too large": {
			meter.Reading{Interval: firstInterval, Wh: meter.DefaultMaxReadingWh + 1, Duration: length},
			meter.ErrOutOfRange,
		},
		"too small": {
			meter.Reading{Interval: firstInterval, Wh: -meter.DefaultMaxReadingWh - 1, Duration: length},
			meter.ErrOutOfRange,
		},
		"shortest":  {meter.Reading{Interval: firstInterval, Duration: length * 9 / 10}, nil},
		"longest":   {meter.Reading{Interval: firstInterval, Duration: length * 11 / 10}, nil},
		"too short": {meter.Reading{Interval: firstInterval, Duration: length*9/10 - 1}, meter.ErrDuration},
		"too long": {
			meter.Reading{Interval: firstInterval, Duration: length*11/10 + 1}, meter.ErrDuration,
		},
		"half without supply": {meter.Reading{Interval: firstInterval, Duration: length, Outage: length / 2}, nil},
		"mostly without supply": {
			meter.Reading{Interval: firstInterval, Duration: length, Outage: length/2 + 1}, meter.ErrNoSupply,
		},
		"not begun":         {meter.Reading{Interval: firstInterval + 1, Duration: length}, meter.ErrFuture},
		"maximum of uint32": {meter.Reading{Interval: math.MaxUint32, Duration: length}, meter.ErrFuture},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g := n.startGroup(scheme.ElGamal, 5)
			err := n.devices[0].recordReading(test.reading)
			n.runFor(time.Minute)
			if !errors.Is(err, test.expected) || (len(g.reports) == 1) != (test.expected == nil) {
				t.Errorf("error is %v with %d reports, expected error %v", err, len(g.reports), test.expected)
			}
		})
	}
}

func TestReadingLimitIsConfigurable(t *testing.T) {
	n := newNetwork(t)
	n.startGroup(scheme.ElGamal, 5)
	config := meter.Config{Deployment: n.deployment, Storage: n.devices[0].storage, MaxReadingWh: meter.MaxReadingWh}
	m := requireValue(meter.New(config))
	for wh, expected := range map[int64]error{-meter.MaxReadingWh: nil, meter.MaxReadingWh + 1: meter.ErrOutOfRange} {
		reading := n.devices[0].makeReading(firstInterval)
		if reading.Wh = wh; !errors.Is(m.CheckReading(reading), expected) {
			t.Errorf("%d Wh gave error %v, expected %v", wh, m.CheckReading(reading), expected)
		}
	}
	config.MaxReadingWh++
	if _, err := meter.New(config); err == nil {
		t.Error("New accepted a limit above MaxReadingWh")
	}
}

func TestAnIntervalIsReportedOnce(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.Paillier, 5)
	n.runInterval(firstInterval)
	d := n.devices[0]
	d.startMeter()
	n.observe = func(_ *device, _ wire.Header, datagram []byte) {
		if len(g.listOwnReports(datagram)) > 0 {
			t.Error("an acked interval was reported again")
		}
	}
	reading := d.makeReading(firstInterval)
	if err := d.recordReading(reading); err != nil {
		t.Errorf("the same reading gave error %v, expected nil", err)
	}
	if err := d.recordReading(meter.Reading{Interval: reading.Interval, Wh: reading.Wh}); err != nil {
		t.Errorf("the same value without a duration gave error %v, expected nil", err)
	}
	reading.Wh++
	if err := d.recordReading(reading); !errors.Is(err, meter.ErrConflict) {
		t.Errorf("another reading gave error %v, expected ErrConflict", err)
	}
	n.runFor(n.timing.Interval)
}

func TestEvictionBoundsStateAndNeverReopensAnInterval(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	oldRoster := g.getLatestRoster()
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	d, everyone := n.devices[0], makeSet(5)
	storedBytes := map[uint32]int{}
	const last = firstInterval + deployment.DefaultRetainedIntervals + 128
	for interval := uint32(firstInterval); interval <= last; interval++ {
		n.runInterval(interval)
		g.collectResponses(g.findRoster(interval), interval, everyone, 1)
		storedBytes[interval] = sumStoredBytes(d.storage)
	}
	if storedBytes[last] != storedBytes[last-64] {
		t.Errorf("state grew from %d to %d bytes in 64 intervals", storedBytes[last-64], storedBytes[last])
	}
	const oldestRetained = last - deployment.DefaultRetainedIntervals + 1
	if err := d.recordReading(d.makeReading(oldestRetained)); err != nil ||
		g.requestShare(g.getLatestRoster(), 0, oldestRetained, everyone) == nil {
		t.Errorf("the oldest retained interval is refused (Record error: %v)", err)
	}

	d.skew = n.timing.CloseTime(firstInterval + 10).Sub(n.getWallTime())
	d.startMeter()
	if err := d.recordReading(d.makeReading(firstInterval + 10)); !errors.Is(err, meter.ErrEvicted) {
		t.Errorf("an evicted interval gave error %v, expected ErrEvicted", err)
	}
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+10, everyone) != nil ||
		g.requestShare(oldRoster, 0, firstInterval, everyone) != nil {
		t.Error("the holder answered for an evicted interval")
	}
}

func TestClockJumpEvictsNothing(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	d.isDark = true
	n.runInterval(firstInterval)
	d.skew = 3000 * n.timing.Interval
	d.checkError(d.recordReading(d.makeReading(firstInterval + 3000)))
	d.skew, d.isDark = 0, false
	n.runInterval(firstInterval + 1)
	g.checkTotal(firstInterval, 5)
	g.checkTotal(firstInterval+1, 5)
}

func TestUndeliveredReadingsAreDroppedWhenEvicted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	for offset := range uint32(deployment.DefaultRetainedIntervals + 65) { // The anchor does not cover the last 64.
		n.runInterval(firstInterval + offset)
	}
	d.startMeter()
	if droppedCount := len(d.listEvents(meter.EventDropped)); droppedCount != 64 ||
		d.PendingCount() != deployment.DefaultRetainedIntervals+1 {
		t.Errorf("%d readings are dropped and %d pending, expected 64 and %d",
			droppedCount, d.PendingCount(), deployment.DefaultRetainedIntervals+1)
	}
}

func TestOldRowsEvictNoNewerReading(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	d.isDark = true
	n.runInterval(firstInterval)
	for age := uint32(2 * deployment.DefaultRetainedIntervals); age > 64; age-- {
		if err := d.recordReading(d.makeReading(firstInterval - age)); !errors.Is(err, meter.ErrEvicted) {
			d.checkError(err)
		}
	}
	d.isDark = false
	n.runInterval(firstInterval + 1)
	n.runFor(n.timing.Interval / 2)
	g.checkTotal(firstInterval, 5)
}

func TestClockErrorEvictsNoCurrentPageOfAFullHistory(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	d := n.devices[0]
	for age := uint32(deployment.DefaultRetainedIntervals); age > 0; age-- {
		d.checkError(d.recordReading(d.makeReading(firstInterval - age)))
	}
	n.runInterval(firstInterval)
	d.skew = -8 * n.timing.Interval
	n.runFor(3 * n.timing.Interval)
	d.skew = 0
	n.runInterval(firstInterval + 4)
	g.checkTotal(firstInterval+4, 5)
}

// A source with a misplaced field gives its reading as the duration or the outage.
func TestRefusalDoesNotDependOnTheRefusedValue(t *testing.T) {
	n := newNetwork(t)
	n.startGroup(scheme.ElGamal, 5)
	device := n.devices[0]
	describeRefusals := func(value time.Duration) string {
		return errors.Join(
			device.recordReading(meter.Reading{Interval: firstInterval, Duration: value}),
			device.recordReading(meter.Reading{Interval: firstInterval, Duration: 15 * time.Minute, Outage: value}),
		).Error()
	}
	if first, second := describeRefusals(512*time.Second), describeRefusals(513*time.Second); first != second {
		t.Errorf("errors are %q and %q, expected equal ones", first, second)
	}
}
