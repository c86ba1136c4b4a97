package meterinput

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

// listOutageOffsets returns each recorded outage as its offset from testStart's interval.
func (r *fakeRecorder) listOutageOffsets() (offsets []int) {
	for _, interval := range r.outages {
		offsets = append(offsets, int(interval)-int(timing.IntervalAt(testStart)))
	}
	return offsets
}

func TestTelegramsShowAnOutage(t *testing.T) {
	logFailure := func(end, duration time.Duration) func(*p1Event) {
		return func(e *p1Event) { e.Failures = []dsmr.PowerFailure{{End: testStart.Add(end), Duration: duration}} }
	}
	for name, test := range map[string]struct {
		fromMinute, toMinute float64
		changeEvent          func(*p1Event)
		expected             []int
	}{
		"logged before the start": {-9, 99, logFailure(-20*time.Minute, time.Hour), []int{-2}},
		"logged while running":    {35, 99, logFailure(34*time.Minute, time.Hour), []int{2}},
		"logged a year ago":       {-9, 99, logFailure(-365*24*time.Hour, time.Hour), nil},
		"placeholder":             {-9, 99, logFailure(-20*time.Minute, 0), nil},
		"counted":                 {20, 99, func(e *p1Event) { e.FailureCount = 1 }, []int{1}},
		"disconnected":            {5, 50, func(e *p1Event) { e.IsDisconnected = true }, []int{3}},
		"unplugged cable":         {5, 50, func(e *p1Event) { e.text = "\r\n" }, nil},
	} {
		stream, client := &dsmrtest.Stream{}, &fakeRecorder{}
		for _, event := range makeP1Events(10 * time.Second) {
			if event.isBetween(test.fromMinute, test.toMinute) {
				test.changeEvent(&event)
			}
			if event.text == "" {
				stream.Add(meter.Time{Wall: event.wall, Monotonic: time.Hour + event.elapsed},
					dsmrtest.Encode(42, event.Telegram))
			}
		}
		_, err := feedInput(t, Process{P1Path: StandardInputPath, Input: stream, ReadClocks: stream.ReadClocks}, client)
		if actual := client.listOutageOffsets(); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: outages are %v with error %v, expected %v", name, actual, err, test.expected)
		}
	}
}

func TestRowWithoutSupplyIsRecordedAsAnOutage(t *testing.T) {
	client := &fakeRecorder{}
	text := formatRows("interval_start,wh,duration_s,outage_s", "7,900,0", "0,900,900", "3,900,0")
	_, err := feedText(t, Process{}, client, true, text)
	if actual := client.listOutageOffsets(); err != nil || !slices.Equal(actual, []int{1}) {
		t.Errorf("outages are %v with error %v, expected the second row", actual, err)
	}
}
