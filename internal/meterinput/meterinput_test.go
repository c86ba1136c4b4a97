package meterinput

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/meter"
)

var (
	timing    = deployment.DefaultTiming()
	testStart = time.Date(2021, 1, 18, 10, 0, 0, 0, time.UTC)
)

func readText(t *testing.T, text string) (readings []meter.Reading, err error) {
	client := &fakeRecorder{}
	_, err = feedText(t, Process{}, client, true, text)
	return client.readings, err
}

func TestReadFileAcceptsEquivalentSpellings(t *testing.T) {
	first := timing.IntervalAt(testStart)
	expected := []meter.Reading{
		{Interval: first, Wh: 1001, Duration: timing.Interval},
		{Interval: first + 2, Wh: -35, Duration: timing.Interval},
	}
	for _, text := range []string{
		"interval_start,wh\n2021-01-18T10:30:00Z,-35\n2021-01-18T10:15:00Z,\n" +
			"2021-01-18T10:00:00Z,1001\n2021-01-18T10:00:00Z,1001\n",
		"Export\r\n\r\nkWh;Interval Start;Meter;Duration (s)\r\n1,001;18.01.2021 11:00;a;900\r\n-0,035;18.01.2021 " +
			"11:30;a;900\r\n",
	} {
		if readings, err := readText(t, text); err != nil || !slices.Equal(readings, expected) {
			t.Errorf("%q gave %v and error %v, expected %v", text, readings, err, expected)
		}
	}
}

func TestReadFileNamesTheInvalidRow(t *testing.T) {
	for expected, text := range map[string]string{
		"8388609 Wh, expected":                "interval_start,wh\n2021-01-18T10:00:00Z,8388609\n",
		`row 2: kwh: reading is out of range`: "interval_start,kwh\n2021-01-18T10:00:00Z,-1e30\n",
		"row 2: interval_start is":            "interval_start,wh\n2021-01-18T10:01:00Z,1\n",
		"row 2: duration_s is not between":    "interval_start,wh,Duration\n2021-01-18T10:00:00Z,1,-2\n",
		"row 2: duration_s is not between 0":  "interval_start,wh,duration_s\n2021-01-18T10:00:00Z,1,-1\n",
		"has no readings":                     "interval_start,wh\n",
		"duration is 0s":                      "interval_start,wh,duration_s\n2021-01-18T10:00:00Z,1,\n",
		"exactly one of the columns":          "interval_start\n2021-01-18T10:00:00Z\n",
		`unknown column "energy"`:             "interval_start,energy\n2021-01-18T10:00:00Z,1\n",

		"row 3: reading conflicts": "interval_start,wh\n2021-01-18T10:00:00Z,1\n2021-01-18T11:00:00+01:00,2\n",
		"row 3: meter differs":     "meter,interval_start,wh\na,2021-01-18T10:00:00Z,1\nb,2021-01-18T10:15:00Z,2\n",
	} {
		if _, err := readText(t, text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzParseLine(f *testing.F) {
	f.Add("2021-01-18T10:00:00Z,412,900,0")
	f.Add("2021-01-18T11:15:00+01:00, -35, 899.5")
	f.Add("1969-01-01T00:00:00Z,1,NaN")
	f.Fuzz(func(t *testing.T, line string) {
		reading, err := format{timing: timing}.parseLine(line)
		if err != nil {
			return
		}
		field, _, _ := strings.Cut(line, ",")
		start, _ := time.Parse(time.RFC3339, strings.TrimSpace(field))
		if !start.Equal(timing.StartTime(reading.Interval)) || reading.Duration < 0 {
			t.Errorf("%q parsed as %+v", line, reading)
		}
	})
}

func FuzzReadFile(f *testing.F) {
	f.Add("interval_start;kwh;duration_s\n2021-01-18 10:00;0,5;900\n2021-01-18 10:15;-8e3;\n")
	f.Fuzz(func(t *testing.T, text string) {
		samples, _, _ := format{timing: timing, location: time.UTC}.readFile(writeText(t, text))
		for index, s := range samples {
			if !(math.Abs(s.channels[0].Wh) < 1<<energy.Bits) || index > 0 && s.Interval <= samples[index-1].Interval {
				t.Errorf("sample %d is out of range or order: %v", index, samples)
			}
		}
	})
}
