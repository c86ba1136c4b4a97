package meterinput

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

// p1Event is a telegram that a simulated meter is about to send.
type p1Event struct {
	dsmr.Telegram
	// elapsed is the true time since testStart, and wall the reader's system clock.
	elapsed time.Duration
	wall    time.Time
	// text, if not empty, is sent in its place.
	text string
}

func (e *p1Event) isBetween(fromMinute, toMinute float64) bool {
	return e.elapsed.Minutes() >= fromMinute && e.elapsed.Minutes() < toMinute
}

func (e *p1Event) stepClocks(step time.Duration) { e.Time, e.wall = e.Time.Add(step), e.wall.Add(step) }

// makeP1Events returns an hour of a home that imports 3 Wh and exports 1 Wh a second,
// and changes its tariff at minute 20. Each interval has 1800 Wh.
func makeP1Events(period time.Duration) (events []p1Event) {
	for elapsed := -time.Minute + 3*time.Second; elapsed < 61*time.Minute; elapsed += period {
		seconds, instant := int64(elapsed.Seconds()), testStart.Add(elapsed)
		events = append(events, p1Event{elapsed: elapsed, wall: instant, Telegram: dsmr.Telegram{
			Time: instant, EquipmentID: "4530",
			ImportWh: []int64{5_000_000 + 3*min(seconds, 1200), 70_000 + 3*max(seconds-1200, 0)},
			ExportWh: []int64{0, 9000 + seconds},
		}})
	}
	return events
}

func TestTelegrams(t *testing.T) {
	const all, withoutSecond = "0:1800 1:1800 2:1800 3:1800", "0:1800 2:1800 3:1800"
	for name, test := range map[string]struct {
		// changeEvent applies to the events between the two minutes. If it is nil, they are dropped.
		fromMinute, toMinute float64
		changeEvent          func(*p1Event)
		readings, refusal    string
	}{
		"no fault":                 {readings: all},
		"short silence":            {16, 23, nil, all, ""},
		"long silence":             {16, 24, nil, withoutSecond, "outage"},
		"silence at a close":       {29, 31, nil, "0:1800 3:1800", "not read at the start"},
		"start after a close":      {-1, 5, nil, "1:1800 2:1800 3:1800", ""},
		"start just after a close": {-1, 0, nil, "1:1800 2:1800 3:1800", ""},
		"open breaker":             {16, 24, func(e *p1Event) { e.IsDisconnected = true }, withoutSecond, "outage"},
		"repeated short failures": {
			16, 24, func(e *p1Event) { e.FailureCount = int(e.elapsed.Seconds()) }, withoutSecond, "outage",
		},
		"logged failure": {25, 99, func(e *p1Event) {
			e.Failures = []dsmr.PowerFailure{{End: testStart.Add(25 * time.Minute), Duration: 8 * time.Minute}}
		}, withoutSecond, "outage"},
		"bad checksums":  {16, 18, func(e *p1Event) { e.text = "/XMX5\r\n\r\n!0000\r\n" }, all, "checksum"},
		"wrong DST flag": {16, 46, func(e *p1Event) { e.Time = e.Time.Add(-time.Hour) }, "0:1800", "system clock"},
		"clock step forward": {
			20, 99, func(e *p1Event) { e.stepClocks(5 * time.Minute) }, withoutSecond, "duration is 10m",
		},
		"clock step back": {
			29, 99, func(e *p1Event) { e.stepClocks(-timing.Interval) }, "0:1800 2:1800", "duration is 30m",
		},
		"replaced meter": {20, 99, func(e *p1Event) {
			e.EquipmentID, e.ImportWh[0] = "4531", e.ImportWh[0]+500
		}, withoutSecond, "did not read this meter"},
	} {
		t.Run(name, func(t *testing.T) {
			events := slices.DeleteFunc(makeP1Events(10*time.Second), func(e p1Event) bool {
				return test.changeEvent == nil && e.isBetween(test.fromMinute, test.toMinute)
			})
			for index := range events {
				if events[index].isBetween(test.fromMinute, test.toMinute) {
					test.changeEvent(&events[index])
				}
			}
			readings, refusals := feedEvents(t, events, meter.NewMemoryStorage())
			if readings != test.readings || (test.refusal == "") != (len(refusals) == 0) || len(refusals) > 3 ||
				!strings.Contains(fmt.Sprint(refusals), test.refusal) {
				t.Errorf("readings are %q and refusals %q, expected %q and %q", readings, refusals, test.readings,
					test.refusal)
			}
		})
	}
}

func feedEvents(t *testing.T, events []p1Event, storage meter.Storage) (readings string, refusals []error) {
	t.Helper()
	stream, client := &dsmrtest.Stream{}, &fakeRecorder{}
	for _, event := range events {
		stream.Add(meter.Time{Wall: event.wall, Monotonic: time.Hour + event.elapsed},
			cmp.Or(event.text, dsmrtest.Encode(42, event.Telegram)))
	}
	refusals, err := feedInput(t, Process{
		Config: meter.Config{Storage: storage}, P1Path: StandardInputPath, Input: stream, ReadClocks: stream.ReadClocks,
	}, client)
	if err != nil {
		t.Fatal(err)
	}
	return client.formatReadings(), refusals
}

func TestBadTelegramAtACloseOnlyDelaysIt(t *testing.T) {
	for _, errorWh := range []int64{-5_003_000, -40, 40, 90_000} {
		for period, expected := range map[time.Duration]string{
			time.Second: "0:1800 1:180[24] 2:179[68] 3:1800", 10 * time.Second: "0:1800 1:18[24]0 2:17[68]0 3:1800",
		} {
			events := makeP1Events(period)
			index := slices.IndexFunc(events, func(e p1Event) bool { return e.elapsed >= 2*timing.Interval })
			events[index].ImportWh[0] += errorWh
			readings, _ := feedEvents(t, events, meter.NewMemoryStorage())
			if !regexp.MustCompile("^" + expected + "$").MatchString(readings) {
				t.Errorf("an error of %d Wh gives readings %q, expected %q", errorWh, readings, expected)
			}
		}
	}
}

func TestRestartCostsItsInterval(t *testing.T) {
	events, storage := makeP1Events(10*time.Second), meter.NewMemoryStorage()
	index := slices.IndexFunc(events, func(e p1Event) bool { return e.elapsed >= 20*time.Minute })
	before, _ := feedEvents(t, events[:index], storage)
	after, refusals := feedEvents(t, events[index:], storage)
	if before != "0:1800" || after != "2:1800 3:1800" || len(refusals) != 1 {
		t.Errorf("readings are %q and %q with refusals %q, expected all but the second", before, after, refusals)
	}
}
