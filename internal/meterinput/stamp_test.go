package meterinput

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

// stampRecorder keeps the stamp of each call of Record.
type stampRecorder struct {
	fakeRecorder
	stamps []time.Duration
}

func (r *stampRecorder) Record(reading meter.Reading) error {
	r.stamps = append(r.stamps, reading.ClosedAt)
	return r.fakeRecorder.Record(reading)
}

func TestLineIsStampedByItsArrivalOrItsField(t *testing.T) {
	const closedAt = 4500 * time.Second
	type line struct {
		delay  time.Duration
		fields string
	}
	for name, test := range map[string]struct {
		lines   []line
		stamps  []time.Duration
		refusal string
	}{
		"timely":             {[]line{{time.Minute, "7,900,0"}}, []time.Duration{closedAt + time.Minute}, ""},
		"late":               {[]line{{8 * time.Minute, "7,900,0"}}, nil, "no closed_at_s"},
		"late with a stamp":  {[]line{{time.Hour, "7,900,0,4500"}}, []time.Duration{closedAt}, ""},
		"early with a stamp": {[]line{{-time.Hour, "7,900,0,900"}}, []time.Duration{900 * time.Second}, ""},
		"stamp of 0":         {[]line{{0, "7,900,0,0"}}, nil, "closed_at_s is 0"},
		"Unix time as stamp": {[]line{{0, "7,900,0,1610964900"}}, nil, "closed_at_s is not between"},
		"resent": {
			[]line{{0, "7,900,0"}, {time.Hour, "7,900,0"}, {time.Hour, "7,900,0,12"}}, []time.Duration{closedAt}, "",
		},
		"resent with another value": {
			[]line{{0, "7,900,0"}, {time.Hour, "8,900,0"}}, []time.Duration{closedAt}, "conflicts",
		},
	} {
		stream, client := &dsmrtest.Stream{}, &stampRecorder{}
		for _, l := range test.lines {
			stream.Add(makeClocks(timing.Interval+l.delay), testStart.Format(time.RFC3339)+","+l.fields+"\n")
		}
		refusals, err := feedInput(t, Process{Input: stream, ReadClocks: stream.ReadClocks}, client)
		if err != nil || !slices.Equal(client.stamps, test.stamps) || (refusals == nil) != (test.refusal == "") ||
			!strings.Contains(fmt.Sprint(refusals), test.refusal) {
			t.Errorf("%s: stamps are %v with refusals %v and error %v, expected %v and %q",
				name, client.stamps, refusals, err, test.stamps, test.refusal)
		}
	}
}

func TestTimelyLineIsRecordedUnderAWrongSystemClock(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, time.Hour} {
		stream, client, now := &dsmrtest.Stream{}, &stampRecorder{}, makeClocks(timing.Interval+time.Second)
		client.centerTime, now.Wall = now.Wall, now.Wall.Add(clockError)
		stream.Add(now, testStart.Format(time.RFC3339)+",7,900,0\n")
		refusals, err := feedInput(t, Process{Input: stream, ReadClocks: stream.ReadClocks}, client)
		if !slices.Equal(client.stamps, []time.Duration{now.Monotonic}) {
			t.Errorf("with a clock error of %s, stamps are %v with refusals %v and error %v, expected the arrival",
				clockError, client.stamps, refusals, err)
		}
	}
}

// stallingRecorder blocks in its first Record, as a paused process would.
type stallingRecorder struct {
	stampRecorder
	stall time.Duration
}

func (r *stallingRecorder) Record(reading meter.Reading) error {
	time.Sleep(r.stall)
	r.stall = 0
	return r.stampRecorder.Record(reading)
}

// The source writes a line at each close, under the given labels, where -1 is no line. Each line has the number of its
// true interval as its energy. The process stalls from the first close until just after the last.
func TestLinesThatWaitDuringAStallAreStampedAtTheirCloses(t *testing.T) {
	for name, test := range map[string]struct {
		labels []int
		// resentCount is the number of earlier lines that the source writes again at the start of the stall.
		// With -1 it writes the previous line again before each new one.
		resentCount int
		clockError  time.Duration
		expected    string
	}{
		"consecutive":                  {labels: []int{0, 1, 2, 3}, expected: "0:0 1:1 2:2 3:3"},
		"source that ends":             {labels: []int{0, 1, 2, -1, -1}, expected: "0:0 1:1 2:2"},
		"with a gap":                   {labels: []int{0, 1, -1, 3, 4}, expected: "0:0 1:1"},
		"both clocks ahead":            {[]int{2, 3, 4, 5}, 0, 2 * timing.Interval, "2:0 3:1 4:2 5:3"},
		"the system clock alone ahead": {[]int{0, 1, 2, 3}, 0, time.Hour, "0:0 1:1 2:2 3:3"},
		"ahead for two closes":         {labels: []int{0, 3, 4, 3, 4, 5}, expected: "0:0 3:3 4:4 5:5"},
		"ahead, and then a gap":        {labels: []int{0, 3, 4, -1, -1, 5}, expected: "0:0"},
		"step back":                    {labels: []int{0, 0, 1, 2}, expected: "0:0"},
		"each line twice":              {labels: []int{0, 1, 2, 3}, resentCount: -1, expected: "0:0 1:1 2:2 3:3"},
		"resent lines":                 {labels: []int{0, 1, 2, 3}, resentCount: 3, expected: "0:0 1:1 2:2 3:3"},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			client := &stallingRecorder{stall: time.Duration(len(test.labels)-1)*timing.Interval + time.Minute}
			readClocks := func() meter.Time {
				now := makeClocks(timing.Interval + time.Since(startedAt))
				client.centerTime, now.Wall = now.Wall, now.Wall.Add(test.clockError)
				return now
			}
			var lines string
			addLine := func(label, wh int) {
				start := testStart.Add(time.Duration(label) * timing.Interval)
				lines += fmt.Sprintf("%s,%d,900,0\n", start.Format(time.RFC3339), wh)
			}
			for index, label := range test.labels {
				if index > 0 && test.resentCount < 0 {
					addLine(label-1, index-1)
				}
				if label >= 0 {
					addLine(label, index)
				}
				for resent := 1 - test.resentCount; index == 0 && resent <= 0; resent++ {
					addLine(resent, resent)
				}
			}
			refusals, err := feedInput(t, Process{Input: strings.NewReader(lines), ReadClocks: readClocks}, client)
			isAtTrueClose := !slices.ContainsFunc(client.readings, func(reading meter.Reading) bool {
				return reading.ClosedAt != makeClocks(time.Duration(reading.Wh+1)*timing.Interval).Monotonic
			})
			if client.formatReadings() != test.expected || !isAtTrueClose {
				t.Errorf("%s: readings are %q at %v with refusals %v and error %v, expected %q at their true closes",
					name, client.formatReadings(), client.stamps, refusals, err, test.expected)
			}
		})
	}
}

func TestLateLineStatesItsOutage(t *testing.T) {
	for _, fields := range []string{"0,900,900", "0,200,200"} {
		stream, client := &dsmrtest.Stream{}, &fakeRecorder{}
		stream.Add(makeClocks(3*timing.Interval), testStart.Format(time.RFC3339)+","+fields+"\n")
		refusals, err := feedInput(t, Process{Input: stream, ReadClocks: stream.ReadClocks}, client)
		if !slices.Equal(client.outages, []uint32{timing.IntervalAt(testStart)}) || client.readings != nil {
			t.Errorf("%s: outages are %v with refusals %v and error %v, expected one",
				fields, client.outages, refusals, err)
		}
	}
}

func TestWaitForInputIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, client := time.Now(), &fakeRecorder{}
		input, source := io.Pipe()
		time.AfterFunc(time.Hour, func() {
			fmt.Fprintln(source, testStart.Format(time.RFC3339)+",7,900,0")
			_ = source.Close()
		})
		readClocks := func() meter.Time { return makeClocks(time.Since(startedAt)) }
		refusals, err := feedInput(t, Process{Input: input, ReadClocks: readClocks}, client)
		if err != nil || len(refusals) != 1 || len(client.readings) != 0 {
			t.Errorf("readings are %v with refusals %v and error %v, expected no reading",
				client.readings, refusals, err)
		}
	})
}

func TestFrequentBlankLinesAreNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, client := time.Now(), &fakeRecorder{}
		input, source := io.Pipe()
		go func() {
			for ; time.Since(startedAt) < 2*timing.Interval; time.Sleep(idleCheckPeriod / 2) {
				fmt.Fprintln(source)
			}
			// The first label is one interval late.
			fmt.Fprint(source, formatRows("", "6,900,0", "7,900,0")+"\n")
			_ = source.Close()
		}()
		readClocks := func() meter.Time { return makeClocks(time.Since(startedAt)) }
		refusals, err := feedInput(t, Process{Input: input, ReadClocks: readClocks}, client)
		if client.formatReadings() != "1:7" {
			t.Errorf("readings are %q with refusals %v and error %v, expected only the timely one",
				client.formatReadings(), refusals, err)
		}
	})
}

func TestTelegramsGiveTheirClockAndIgnoreTheSystemClock(t *testing.T) {
	stream, client, events := &dsmrtest.Stream{}, &fakeRecorder{}, makeP1Events(10*time.Second)
	for _, event := range events {
		stream.Add(meter.Time{Monotonic: time.Hour + event.elapsed}, dsmrtest.Encode(42, event.Telegram))
	}
	_, err := feedInput(t, Process{P1Path: StandardInputPath, Input: stream, ReadClocks: stream.ReadClocks}, client)
	expected := meter.SourceClock{
		ID: dsmrtest.Model + " 4530", Time: events[0].Time, ReadAt: time.Hour + events[0].elapsed,
	}
	if err != nil || len(client.readings) != 4 || len(client.sourceClocks) != len(events) ||
		client.sourceClocks[0] != expected || client.readings[0].ClosedAt != 4503*time.Second {
		t.Errorf("readings are %v and the first clock %v with error %v, expected 4 and %v",
			client.readings, client.sourceClocks[0], err, expected)
	}
}

// heldRowRecorder holds each row, or refuses it as too old, until it is recorded under the right wall clock. That
// clock is corrected at the given call of readClocks.
type heldRowRecorder struct {
	fakeRecorder
	clockError     time.Duration
	remainingReads int
	isHeld         map[uint32]bool
}

func (r *heldRowRecorder) readClocks() meter.Time {
	if r.remainingReads--; r.remainingReads == 0 {
		r.clockError = 0
	}
	now := makeClocks(3 * timing.Interval)
	now.Wall = now.Wall.Add(r.clockError)
	return now
}

func (r *heldRowRecorder) Record(reading meter.Reading) error {
	if r.clockError > 7*24*time.Hour {
		return meter.ErrEvicted
	}
	if r.isHeld[reading.Interval] = true; r.clockError != 0 {
		return nil
	}
	delete(r.isHeld, reading.Interval)
	return r.fakeRecorder.Record(reading)
}

func (r *heldRowRecorder) PendingCount() int { return len(r.isHeld) }

func TestRowsAreRecordedAgainAfterAStepOfTheWallClock(t *testing.T) {
	for _, clockError := range []time.Duration{-20 * time.Minute, time.Hour} {
		client := &heldRowRecorder{clockError: clockError, remainingReads: 6, isHeld: map[uint32]bool{}}
		refusals, err := feedText(t, Process{ReadClocks: client.readClocks}, client, true,
			formatRows("interval_start,wh", "1", "2", "3"))
		if actual := client.formatReadings(); actual != "0:1 1:2 2:3" || refusals != nil || err != nil {
			t.Errorf("with a clock error of %s, readings are %q with refusals %v and error %v, expected all",
				clockError, actual, refusals, err)
		}
	}
}

func TestOldRowsGiveOneRefusalAndWaitForAStepOfTheWallClock(t *testing.T) {
	for exitsWhenDone, expected := range map[bool]string{false: "0:1 1:2 2:3", true: ""} {
		client := &heldRowRecorder{clockError: 30 * 24 * time.Hour, remainingReads: 8, isHeld: map[uint32]bool{}}
		refusals, err := feedText(t, Process{ReadClocks: client.readClocks, ExitWhenDone: exitsWhenDone}, client, true,
			formatRows("interval_start,wh", "1", "2", "3"))
		if actual := client.formatReadings(); actual != expected || len(refusals) != 1 || err != nil {
			t.Errorf("readings are %q with refusals %v and error %v, expected %q and 1 refusal",
				actual, refusals, err, expected)
		}
	}
}
