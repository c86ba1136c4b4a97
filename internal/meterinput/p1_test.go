package meterinput

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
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
		"silence at a close":       {29, 31, nil, "0:1800 3:1800", "accepted at its start"},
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
		"wrong DST flag": {16, 46, func(e *p1Event) { e.Time = e.Time.Add(-time.Hour) }, "0:1800", "at its start"},
		"clock step forward": {
			20, 99, func(e *p1Event) { e.stepClocks(5 * time.Minute) }, withoutSecond, "duration is 10m",
		},
		"clock step back": {
			29, 99, func(e *p1Event) { e.stepClocks(-timing.Interval) }, "0:1800", "duration is 30m",
		},
		"replaced meter": {20, 99, func(e *p1Event) {
			e.EquipmentID, e.ImportWh[0] = "4531", e.ImportWh[0]+500
		}, withoutSecond, "different meters"},
		"replaced by a new meter": {20, 99, func(e *p1Event) {
			e.EquipmentID, e.ImportWh[0], e.ExportWh[0] = "4531", 7, 0
		}, withoutSecond, "different meters"},
		"replaced just after a close": {
			15.1, 99, func(e *p1Event) { e.EquipmentID = "4531" }, "2:1800 3:1800", "different meters",
		},
		"rollover": {
			20, 99, func(e *p1Event) { e.ExportWh[1] -= 10_200 }, withoutSecond, "decreased or jumped within it",
		},
		"jump that stays": {
			20, 99, func(e *p1Event) { e.ExportWh[1] += 50_000 }, withoutSecond, "decreased or jumped within it",
		},
		"stuck at zero":      {16, 99, func(e *p1Event) { e.ExportWh[1] = 0 }, "0:1800", "has not counted since"},
		"stuck high":         {16, 99, func(e *p1Event) { e.ExportWh[1] = 20_000 }, "0:1800", "has not counted since"},
		"stuck a few Wh low": {16, 99, func(e *p1Event) { e.ExportWh[1] = 9950 }, "0:1800", "has not counted since"},
		"zero for a while":   {16, 19, func(e *p1Event) { e.ImportWh[0] = 0 }, all, "has not counted since"},
		"zero over a close":  {25, 35, func(e *p1Event) { e.ImportWh[0] = 0 }, "0:1800 3:1800", "at its start"},
		"zero while a tariff counts 7 kWh and ends": {-1, 99, func(e *p1Event) {
			if e.ImportWh[0] += 4 * min(int64(e.elapsed.Seconds()), 1200); e.isBetween(4, 21) {
				e.ImportWh[0] = 0
			}
		}, "2:1800 3:1800", "has not counted since"},
		"load of 900 kW": {15, 99, func(e *p1Event) {
			e.ImportWh[1] += 250 * (min(int64(e.elapsed.Seconds()), 1803) - 903)
		}, "0:1800 1:226800 2:1800 3:1800", ""},
		// The limit of the rule: these inputs equal those of a real home, and meters are trusted to measure correctly.
		"register that stops at its true value": {
			15, 99, func(e *p1Event) { e.ExportWh[1] = 9903 }, "0:1800 1:2700 2:2700 3:2700", "",
		},
		"register that counts double": {15, 99, func(e *p1Event) {
			e.ExportWh[1] += int64(e.elapsed.Seconds()) - 903
		}, "0:1800 1:900 2:900 3:900", ""},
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
			readings, refusals := feedEvents(t, events)
			if readings != test.readings || (test.refusal == "") != (len(refusals) == 0) || len(refusals) > 3 ||
				!strings.Contains(fmt.Sprint(refusals), test.refusal) {
				t.Errorf("readings are %q and refusals %q, expected %q and %q", readings, refusals, test.readings,
					test.refusal)
			}
		})
	}
}

// The process is paused from minute 10 to 40, and the telegrams of that time then arrive at once.
func TestTelegramsThatWaitDuringAPauseGiveReadings(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 10 * time.Second} {
		for isComplete, expected := range map[bool]string{true: "0:1800 1:1800 2:1800 3:1800", false: "3:1800"} {
			events := slices.DeleteFunc(makeP1Events(period), func(e p1Event) bool {
				return !isComplete && e.isBetween(35, 36)
			})
			for index := range events {
				if events[index].isBetween(10, 40) {
					events[index].elapsed = 40*time.Minute + time.Duration(index)*time.Microsecond
				}
			}
			if readings, refusals := feedEvents(t, events); readings != expected {
				t.Errorf("period %s: readings are %q with refusals %q, expected %q",
					period, readings, refusals, expected)
			}
		}
	}
}

func feedEvents(t *testing.T, events []p1Event) (readings string, refusals []error) {
	t.Helper()
	return feedEventsTo(t, Process{}, events)
}

func feedEventsTo(t *testing.T, p Process, events []p1Event) (readings string, refusals []error) {
	t.Helper()
	stream, client := &dsmrtest.Stream{}, &fakeRecorder{}
	for _, event := range events {
		stream.Add(meter.Time{Wall: event.wall, Monotonic: time.Hour + event.elapsed},
			cmp.Or(event.text, dsmrtest.Encode(42, event.Telegram)))
	}
	p.P1Path, p.Input, p.ReadClocks = StandardInputPath, stream, stream.ReadClocks
	refusals, err := feedInput(t, p, client)
	if err != nil {
		t.Fatal(err)
	}
	// The meter holds a reading whose stamp contradicts its interval.
	client.readings = slices.DeleteFunc(client.readings, func(reading meter.Reading) bool {
		expected := makeClocks(timing.CloseTime(reading.Interval).Sub(testStart)).Monotonic
		return (reading.ClosedAt - expected).Abs() > timing.Interval/2
	})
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
			readings, _ := feedEvents(t, events)
			if !regexp.MustCompile("^" + expected + "$").MatchString(readings) {
				t.Errorf("an error of %d Wh gives readings %q, expected %q", errorWh, readings, expected)
			}
		}
	}
}

// The process restarts at minute 20.
func TestRestart(t *testing.T) {
	const afterRestart = "2:1800 3:1800"
	for name, test := range map[string]struct {
		fromMinute       float64
		changeEvent      func(*p1Event)
		acceptsRegisters bool
		expected         string
	}{
		"no fault":             {0, func(*p1Event) {}, false, afterRestart},
		"stuck low before it":  {19, func(e *p1Event) { e.ExportWh[1] = 9500 }, false, ""},
		"stuck high before it": {19, func(e *p1Event) { e.ExportWh[1] = 50_000 }, false, ""},
		"stuck at 0 within it": {20, func(e *p1Event) { e.ExportWh[1] = 0 }, false, ""},
		"rollover within it":   {20, func(e *p1Event) { e.ExportWh[1] -= 10_000 }, false, afterRestart},
		"swap within it":       {20, func(e *p1Event) { e.EquipmentID, e.ImportWh[0] = "7", 0 }, false, afterRestart},
		"idle register reset":  {20, func(e *p1Event) { e.ImportWh[0] = 0 }, false, ""},
		"garbage within it":    {20, func(e *p1Event) { e.ExportWh[1] = 999_999_999 }, false, ""},
		"garbage in the first telegram": {20, func(e *p1Event) {
			if e.isBetween(20, 20.1) {
				e.ImportWh[0] = 999_999_999
			}
		}, false, afterRestart},
		"zero in the first telegram": {20, func(e *p1Event) {
			if e.ImportWh[0] += 9000; e.isBetween(20, 20.1) {
				e.ImportWh[0] = 0
			}
		}, false, afterRestart},
		"accepted reset": {20, func(e *p1Event) { e.ImportWh[0] = 0 }, true, afterRestart},
	} {
		events := makeP1Events(10 * time.Second)
		process := Process{Config: meter.Config{Storage: meter.NewMemoryStorage()}}
		for index := range events {
			if events[index].isBetween(test.fromMinute, 99) {
				test.changeEvent(&events[index])
			}
		}
		index := slices.IndexFunc(events, func(e p1Event) bool { return e.elapsed >= 20*time.Minute })
		before, _ := feedEventsTo(t, process, events[:index])
		process.AcceptsRegisters = test.acceptsRegisters
		if after, refusals := feedEventsTo(t, process, events[index:]); before != "0:1800" || after != test.expected {
			t.Errorf("%s: readings are %q and %q with refusals %q, expected 0:1800 and %q",
				name, before, after, refusals, test.expected)
		}
	}
}

// countingStorage counts its commits, and fails them with err.
type countingStorage struct {
	meter.MemoryStorage
	commitCount int
	err         error
}

func (s *countingStorage) Commit(changes ...meter.Entry) error {
	s.commitCount++
	return cmp.Or(s.err, s.MemoryStorage.Commit(changes...))
}

func TestRegistersAreRarelySaved(t *testing.T) {
	for isFailing, maxCommitCount := range map[bool]int{false: 1, true: 63} {
		events, storage := makeP1Events(10*time.Second), &countingStorage{}
		for index := 1; index < len(events) && isFailing; index += 2 {
			events[index].ExportWh[1] = int64(index)
		}
		feedEventsTo(t, Process{Config: meter.Config{Storage: storage}}, events)
		if storage.commitCount > maxCommitCount {
			t.Errorf("%d commits in 62 minutes, expected at most %d", storage.commitCount, maxCommitCount)
		}
	}
}

func TestFailedSaveOfTheRegistersStopsTheMeter(t *testing.T) {
	_, err := feedInput(t, Process{
		Config: meter.Config{Storage: &countingStorage{err: io.ErrShortWrite}}, P1Path: StandardInputPath,
		Input: strings.NewReader(dsmrtest.Encode(42, makeP1Events(time.Minute)[0].Telegram)),
	}, &fakeRecorder{})
	if !errors.Is(err, meter.ErrStorage) {
		t.Errorf("error is %v, expected ErrStorage", err)
	}
}

func TestMeterWithoutAnIdentifierHasNoReadingAcrossASilence(t *testing.T) {
	events := slices.DeleteFunc(makeP1Events(10*time.Second), func(e p1Event) bool { return e.isBetween(20, 23) })
	for index := range events {
		if events[index].EquipmentID = ""; events[index].isBetween(23, 99) {
			events[index].ImportWh[0] += 4000
		}
	}
	if readings, refusals := feedEvents(t, events); readings != "0:1800 2:1800 3:1800" {
		t.Errorf("readings are %q with refusals %q, expected all but the second", readings, refusals)
	}
}

// Each run of wrong values shows as a decrease or a jump. Each reading must be the true difference between two
// telegrams near its closes, and the fault may cost only the intervals that it touches.
func TestVisibleRegisterFaultGivesNoWrongReading(t *testing.T) {
	const period = 10 * time.Second
	for seed := range uint64(60) {
		random, events := rand.New(rand.NewPCG(seed, 39)), makeP1Events(period)
		first := 3 + random.IntN(len(events)-3)
		end := min(len(events), first+1+random.IntN([]int{3, 30, 400}[random.IntN(3)]))
		kind, staleWh := random.IntN(6), events[first-3].ExportWh[1]
		for index := first; index < end; index++ {
			wh := &events[index].ExportWh[1]
			*wh = []int64{0, staleWh, staleWh + 20_000, *wh + 100_000, *wh - 8000, 1<<32 - 1}[kind]
		}
		readings, _ := feedEvents(t, events)
		expectedCount := 0
		for interval := range 4 {
			from := time.Duration(interval) * timing.Interval
			if events[end-1].elapsed < from-2*period || events[first].elapsed > from+timing.Interval+2*period {
				expectedCount++
			}
		}
		// The home uses 2 Wh a second, and each boundary can be up to two telegrams late.
		isTrue := regexp.MustCompile(`^(\d:(17[68]0|18[024]0) ?)*$`).MatchString(readings)
		if !isTrue || len(strings.Fields(readings)) < expectedCount {
			t.Errorf("seed %d: fault %d in telegrams %d to %d gives readings %q, expected %d true ones or more",
				seed, kind, first, end, readings, expectedCount)
		}
	}
}

func TestRegisterCheckpointOfAnEarlierReleaseIsErased(t *testing.T) {
	storage := meter.NewMemoryStorage()
	schemetest.Must(0, storage.Commit(meter.Entry{Key: 1<<64 - 2, Value: []byte{2}}))
	process := Process{Config: meter.Config{Deployment: &meter.Deployment{Timing: timing}, Storage: storage}}
	if err := process.Run(t.Context()); err == nil || len(storage.List(0, 1<<64-1)) != 0 {
		t.Errorf("error is %v, expected that of a meter without a key, and an empty storage", err)
	}
}
