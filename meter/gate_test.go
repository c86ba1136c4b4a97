package meter_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// These are keys of the stored state.
const (
	privateKeyKey = 1 << 56
	reportKind    = 4 << 56
	clockStepsKey = 34 << 56
)

func startSingleMeter(t *testing.T) (*network, *group, *device) {
	n := newNetwork(t)
	return n, n.startGroup(scheme.ElGamal, 1), n.devices[0]
}

// logTimeRequests returns the fog node of each later request for the time.
func (n *network) logTimeRequests() (nodes *[]uint32) {
	nodes = new([]uint32)
	n.observeOutput = func(_ *device, datagram meter.Datagram) {
		header, body, _ := wire.Split(datagram.Data)
		if header.Type == wire.TypeSyncRequest && rostersync.IsTimeRequest(body) {
			*nodes = append(*nodes, datagram.Node)
		}
	}
	return nodes
}

// recordIntervals records count consecutive readings, and returns the last label.
func (d *device) recordIntervals(count int) (label uint32) {
	for range count {
		label = d.recordAtNextClose()
		d.network.runFor(time.Minute)
	}
	return label
}

func TestWrongClockIsReportedToTheFogAndDelaysNoTotal(t *testing.T) {
	n, g, d := startSingleMeter(t)
	d.skew = -time.Hour
	nodes, label := n.logTimeRequests(), d.recordIntervals(4)
	if len(g.reports) > 0 || len(d.listEvents(meter.EventHeld)) != 4 || len(g.clockErrors) != 4 ||
		(g.clockErrors[3]+time.Hour).Abs() > time.Second {
		t.Errorf("notices are %v and events %v, expected 4 held readings with an error of -1h", g.clockErrors, d.events)
	}
	if expected := []uint32{1, 2, 0, 1}; !slices.Equal(*nodes, expected) {
		t.Errorf("the time was requested from the nodes %v, expected %v", *nodes, expected)
	}
	var answers []wire.Answer
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if header.Type == wire.TypeAnswer {
			answers = append(answers, g.parseAnswer(datagram))
		}
	}
	g.requestMissingReports(label + 4)
	if n.runFor(time.Minute); len(answers) != 1 || answers[0].AwaitsRoster {
		t.Errorf("answers are %+v, expected one without awaits_roster", answers)
	}
}

func TestRightMeterWithAWrongAnchorMakesItsTotal(t *testing.T) {
	n := newNetwork(t)
	g := n.addGroup(scheme.ElGamal, n.addDevices(5))
	g.skew = time.Hour
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runFor(n.timing.Interval / 2)
	g.skew = 0
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, 5)
}

func TestRefreshUnderAWrongCenterHoldsNoReading(t *testing.T) {
	_, g, d := startSingleMeter(t)
	g.skew, g.medianSkew = time.Hour, new(time.Duration)
	nodes := d.network.logTimeRequests()
	if d.recordIntervals(3 * 96); len(*nodes) < 2 || len(g.reports) != 3*96 {
		t.Errorf("%d reports after %d refreshes, expected %d and at least 2", len(g.reports), len(*nodes), 3*96)
	}
}

func TestAnchorCostsAboutOneExchangeADay(t *testing.T) {
	t.Parallel()
	for _, wrongCount := range []int{0, 1} {
		n, g, d := startSingleMeter(t)
		nodes := n.logTimeRequests()
		d.skew = time.Duration(wrongCount) * 30 * day
		d.recordIntervals(wrongCount)
		d.skew = 0
		const dayCount = 9
		d.recordIntervals(dayCount * 96)
		t.Logf("%d requests in %d days after %d wrong readings", len(*nodes), dayCount, wrongCount)
		if maxCount := 2*dayCount + 40*wrongCount; len(*nodes) < dayCount-1 || len(*nodes) > maxCount ||
			len(g.reports) != dayCount*96 {
			t.Errorf("expected at most %d requests, and every report but got %d", maxCount, len(g.reports))
		}
	}
}

func TestFogThatWithholdsTheTimeBlocksNoRosterSync(t *testing.T) {
	n, g, d := startSingleMeter(t)
	g.alterBody = func(_ *device, body []byte) []byte {
		if rostersync.IsTimeReply(body) {
			return nil
		}
		return body
	}
	d.timeline = &meter.Timeline{ID: 2}
	d.startMeter()
	g.rotateEpoch(scheme.ElGamal, firstInterval+4, n.devices)
	d.recordIntervals(6)
	if d.nextKey == (meter.PublicKey{}) || len(g.reports) > 0 {
		t.Fatalf("expected the key that follows the second epoch and no report, got %d reports", len(g.reports))
	}
	g.alterBody = nil
	if n.runFor(n.timing.Interval); len(g.reports) != 6 {
		t.Errorf("%d reports have arrived, expected 6", len(g.reports))
	}
}

// A start never reaches the fog, and the next one has another timeline. The rows with a wrong label are a limit:
// a clock that is corrected during the downtime gives the same input as a right clock and a shorter downtime.
func TestReadingOfAnEarlierTimeline(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		isBridged  bool
		skews      [3]time.Duration // at the reading, before the power fails, and at the next start
		isReported bool
	}{
		"firmware loses a true reading":                   {false, [3]time.Duration{}, false},
		"firmware reports no wrong one":                   {false, [3]time.Duration{hour, hour, 0}, false},
		"a bridge saves a true reading":                   {true, [3]time.Duration{}, true},
		"also across a step that it has seen":             {true, [3]time.Duration{0, hour, hour}, true},
		"it holds a wrong one":                            {true, [3]time.Duration{hour, hour, hour}, false},
		"also after a correction that it has seen":        {true, [3]time.Duration{hour, 0, 0}, false},
		"it trusts a clock that was corrected while off":  {true, [3]time.Duration{hour, hour, 0}, true},
		"it ends where the clock has gone back while off": {true, [3]time.Duration{4 * hour, 4 * hour, 0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, g, d := startSingleMeter(t)
			d.isDark, d.skew, d.timeline = true, c.skews[0], &meter.Timeline{ID: 2, IsBridged: c.isBridged}
			d.startMeter()
			label := d.recordAtNextClose()
			d.skew = c.skews[1]
			d.checkError(d.callMeter(d.Tick))
			for id := range uint64(2) { // The second start is dark too.
				d.skew, d.timeline = c.skews[2], &meter.Timeline{ID: 3 + id, Offset: day, IsBridged: c.isBridged}
				d.restartAfter(2 * hour)
			}
			d.isDark = false
			if n.runFor(6 * hour); (g.reports[messageID{d, label}] != nil) != c.isReported {
				t.Errorf("isReported is %t, expected %t", !c.isReported, c.isReported)
			}
		})
	}
}

// The host has no clock with a battery, so its wall clock is a day behind at the second start.
func TestSourceClockBridgesOnlyItsOwnReadings(t *testing.T) {
	for secondID, isReported := range map[string]bool{"E0001": true, "E0002": false} {
		n, g, d := startSingleMeter(t)
		start := func(timelineID uint64, clockID string) {
			d.timeline = &meter.Timeline{ID: timelineID, IsBridged: true, HasSourceClock: true}
			d.restartAfter(time.Hour)
			d.checkError(d.callMeter(func(now meter.Time, out *meter.Output) error {
				clock := meter.SourceClock{ID: clockID, Time: n.getWallTime(), ReadAt: now.Monotonic}
				return d.ObserveSourceClock(now, clock, out)
			}))
		}
		d.isDark = true
		start(2, "E0001")
		label := d.recordAtNextClose()
		d.skew = -day
		start(3, secondID)
		d.isDark, d.skew = false, 0
		if n.runFor(2 * time.Hour); (g.reports[messageID{d, label}] != nil) != isReported {
			t.Errorf("clock %s: isReported is %t, expected %t", secondID, !isReported, isReported)
		}
	}
}

func TestStampedReadingNeedsNoWallClock(t *testing.T) {
	n, g, d := startSingleMeter(t)
	d.skew = -50 * 365 * day
	n.runUntil(firstInterval, 0)
	d.checkError(d.recordReading(d.makeStampedReading(firstInterval)))
	if n.runFor(time.Minute); g.reports[messageID{d, firstInterval}] == nil {
		t.Errorf("the reading is not reported; events: %v", d.events)
	}
	reading := d.makeStampedReading(firstInterval + 1)
	reading.ClosedAt += n.timing.Interval
	if err := d.recordReading(reading); !errors.Is(err, meter.ErrFuture) {
		t.Errorf("a stamp in the future gave error %v, expected ErrFuture", err)
	}
}

func TestRepeatOfAHeldReadingChangesNothing(t *testing.T) {
	_, _, d := startSingleMeter(t)
	d.skew = time.Hour
	label := d.recordAtNextClose()
	state, reading := requireValue(d.storage.(*meter.MemoryStorage).MarshalBinary()), d.makeReading(label)
	d.checkError(d.recordReading(reading))
	reading.Wh++
	if err := d.recordReading(reading); !errors.Is(err, meter.ErrConflict) || !d.HasReading(label) ||
		!bytes.Equal(state, requireValue(d.storage.(*meter.MemoryStorage).MarshalBinary())) {
		t.Errorf("another value gave error %v, expected ErrConflict and the same state", err)
	}
}

// The repeat arrives while a request is due. If only an equal value let the meter do its due work, the time of that
// request would show the result of the comparison.
func TestOutputAfterARepeatIsIndependentOfItsValue(t *testing.T) {
	var outputs [2]meter.Output
	for difference := range outputs {
		n, _, d := startSingleMeter(t)
		d.isDark, d.skew = true, time.Hour
		reading := d.makeStampedReading(d.recordAtNextClose())
		reading.Wh += int64(difference)
		now := d.getTime()
		now.Wall, now.Monotonic = now.Wall.Add(n.timing.Interval/4), now.Monotonic+n.timing.Interval/4
		if err := d.Record(now, reading, &outputs[difference]); errors.Is(err, meter.ErrConflict) != (difference != 0) {
			t.Fatalf("a difference of %d Wh gave error %v", difference, err)
		}
	}
	if equal, other := len(outputs[0].Datagrams), len(outputs[1].Datagrams); equal != other {
		t.Errorf("the meter sends %d datagrams after an equal value, and %d after another", equal, other)
	}
}

// Such a reading would stay held for a week, keep PendingCount above 0 and block a rollback.
func TestReadingThatNoAnchorCanCoverIsRefused(t *testing.T) {
	n, _, d := startSingleMeter(t)
	n.runUntil(firstInterval, 0)
	if err := d.recordReading(d.makeReading(firstInterval - 8*96)); !errors.Is(err, meter.ErrEvicted) ||
		d.PendingCount() != 0 {
		t.Errorf("error is %v with %d pending readings, expected ErrEvicted and 0", err, d.PendingCount())
	}
}

func TestCenterTimeIsIndependentOfTheWallClock(t *testing.T) {
	n, _, d := startSingleMeter(t)
	d.skew = time.Hour
	if actual, found := d.EstimateCenterTime(d.getTime()); !found || actual.Sub(n.getWallTime()).Abs() > time.Second {
		t.Errorf("the center's time is %s, expected %s", actual, n.getWallTime())
	}
}

// purgeCheckingStorage keeps every value that a commit without Purge may have left on the medium.
type purgeCheckingStorage struct {
	meter.Storage
	remnants map[uint64][]byte
}

func (s *purgeCheckingStorage) Commit(changes ...meter.Entry) error {
	for _, change := range changes {
		if change.Purge {
			delete(s.remnants, change.Key)
		}
		s.remnants[change.Key] = append(s.remnants[change.Key], change.Value...)
	}
	return s.Storage.Commit(changes...)
}

// Firmware of state version 3 would never erase a held reading, so it must refuse exactly the state that has one.
func TestHeldReadingIsErasedAndBlocksARollbackUntilThen(t *testing.T) {
	t.Parallel()
	const secretWh = 0x02abcd
	n, _, d := startSingleMeter(t)
	storage := &purgeCheckingStorage{d.storage, map[uint64][]byte{}}
	d.storage, d.skew = storage, 3000*day
	d.startMeter()
	check := func(isExpected bool, expectedVersion byte) {
		t.Helper()
		isStored := false
		for _, remnant := range storage.remnants {
			isStored = isStored || bytes.Contains(remnant, binary.BigEndian.AppendUint32(nil, secretWh))
		}
		if version := storage.Get(privateKeyKey)[0]; isStored != isExpected || version != expectedVersion {
			t.Errorf("isStored is %t at version %d, expected %t and %d", isStored, version, isExpected, expectedVersion)
		}
	}
	check(false, 3)
	reading := d.makeReading(n.timing.IntervalAt(d.getTime().Wall) - 1)
	reading.Wh = secretWh
	d.checkError(d.recordReading(reading))
	n.runFor(7 * day)
	d.startMeter()
	check(true, 4)
	n.runFor(10 * time.Hour)
	if check(false, 3); !slices.Equal(d.listEvents(meter.EventDropped), []uint32{reading.Interval}) {
		t.Errorf("events are %v, expected the reading to be dropped", d.events)
	}
}

func TestFloodOfUnverifiedReadingsDisplacesNoVerifiedOne(t *testing.T) {
	t.Parallel()
	n, g, d := startSingleMeter(t)
	d.isDark = true
	d.recordIntervals(3)
	for offset := range uint32(2 * deployment.DefaultRetainedIntervals) {
		d.checkError(d.recordReading(d.makeStampedReading(firstInterval + 100 + offset)))
	}
	if count := d.PendingCount(); count != deployment.DefaultRetainedIntervals+64 {
		t.Errorf("%d readings are kept, expected %d", count, deployment.DefaultRetainedIntervals+64)
	}
	d.isDark = false
	if n.runFor(n.timing.Interval); len(g.reports) != 3 {
		t.Errorf("%d reports have arrived, expected 3", len(g.reports))
	}
}

// The meter holds three true readings under a wrong center and one of its own fast clock, and gets a premature ack.
func TestEveryCommitOfTheGateMayFail(t *testing.T) {
	t.Parallel()
	run := func(t *testing.T, storage *failingStorage) {
		n, g, d := startSingleMeter(t)
		g.requireOnePayloadPerInterval()
		storage.MemoryStorage, d.storage = d.storage.(*meter.MemoryStorage), storage
		d.startMeter()
		var last meter.Reading
		d.handleError = func(error) {
			if d.startMeter(); last.Interval != 0 {
				requireNoError(d.recordReading(last)) // the source repeats its last reading
			}
		}
		record := func(measured, label uint32) {
			n.runUntil(measured, 0)
			last = d.makeStampedReading(label)
			d.checkError(d.recordReading(last))
			n.runFor(time.Minute)
		}
		g.skew, g.status = -time.Hour, wire.StatusPremature
		for interval := uint32(firstInterval); interval < firstInterval+3; interval++ {
			record(interval, interval)
		}
		g.skew, g.status = 0, 0
		record(firstInterval+3, firstInterval+5)
		record(firstInterval+5, firstInterval+5)
		if n.runFor(2 * n.timing.Interval); len(g.reports) != 4 || d.PendingCount() != 0 {
			t.Errorf("%d reports are acked and %d pending, expected 4 and 0", len(g.reports), d.PendingCount())
		}
	}
	healthy := &failingStorage{failureIndex: -1}
	run(t, healthy)
	for index := range 2 * healthy.commitCount {
		t.Run(fmt.Sprint("case=", index), func(t *testing.T) {
			run(t, &failingStorage{failureIndex: index / 2, isPersisted: index%2 == 1})
		})
	}
}

// The records are those of firmware without the gate. Its clock has stepped back by an hour between two readings.
func TestWaitingReadingsOfEarlierFirmwareKeepItsVerdict(t *testing.T) {
	n, g, d := startSingleMeter(t)
	d.isDark = true
	n.runUntil(firstInterval+10, 0)
	last, encode := d.recordIntervals(2), func(prefix []byte, stepSum time.Duration) []byte {
		return binary.BigEndian.AppendUint64(prefix, uint64(stepSum))
	}
	for _, key := range d.storage.List(clockStepsKey+3<<56, math.MaxUint64) {
		requireNoError(d.storage.Commit(meter.Entry{Key: key}))
	}
	requireNoError(d.storage.Commit(
		meter.Entry{Key: reportKind | uint64(last-1), Value: encode(make([]byte, 8), 0)},
		meter.Entry{Key: reportKind | uint64(last), Value: append(encode(make([]byte, 8), -time.Hour), 1)},
		meter.Entry{Key: clockStepsKey, Value: encode(encode(nil, -time.Hour), 0)},
		meter.Entry{Key: clockStepsKey + 1, Value: make([]byte, 4)}))
	d.isDark = false
	d.startMeter()
	d.startMeter()
	n.runFor(8 * day)
	if len(g.reports) != 1 || g.reports[messageID{d, last}] == nil || d.storage.Get(clockStepsKey) != nil ||
		!slices.Equal(d.listEvents(meter.EventDropped), []uint32{last - 1}) {
		t.Errorf("events are %v, expected an ack of %d and the drop of the interval before", d.events, last)
	}
}

// The source numbers the readings by a clock of its own. The meter syncs before it has an anchor, or at a restart.
func TestFastWallClockConfirmsNoFutureRoster(t *testing.T) {
	const rotated = firstInterval + 5
	for _, hasRestart := range []bool{false, true} {
		n := newNetwork(t)
		g, d := n.addGroup(scheme.ElGamal, n.addDevices(1)), n.devices[0]
		d.skew = 4 * time.Hour
		d.startMeter()
		if n.runFor(n.timing.Interval / 2); hasRestart {
			d.startMeter()
			n.runFor(n.timing.Interval)
		}
		d.isDark = true
		g.rotateEpoch(scheme.ElGamal, rotated, n.devices)
		n.runUntil(rotated, time.Second)
		reading := d.makeReading(rotated)
		reading.ClosedAt = d.getTime().Monotonic
		d.checkError(d.recordReading(reading))
		d.isDark = false
		if n.runFor(2 * n.timing.Interval); len(g.reports) != 1 || len(d.listEvents(meter.EventDropped)) > 0 {
			t.Errorf("with hasRestart %t there are %d reports and the events %v, expected one report",
				hasRestart, len(g.reports), d.events)
		}
	}
}

func TestSlowClockThatMissesItsTotalIsReportedToTheFog(t *testing.T) {
	for skew, expectedCount := range map[time.Duration]int{0: 0, -2 * time.Minute: 1} {
		n, g, d := startSingleMeter(t)
		g.status = wire.StatusExcluded
		n.runUntil(firstInterval, -skew)
		reading := d.makeReading(firstInterval)
		reading.ClosedAt = d.getTime().Monotonic
		d.checkError(d.recordReading(reading))
		if n.runFor(n.timing.Interval); len(g.clockErrors) != expectedCount ||
			expectedCount > 0 && (g.clockErrors[0]-skew).Abs() > time.Second {
			t.Errorf("a skew of %s gives the notices %v, expected %d", skew, g.clockErrors, expectedCount)
		}
	}
}
