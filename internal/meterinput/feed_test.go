package meterinput

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

// fakeRecorder has the meter's rules on range, duration, supply and conflicts.
type fakeRecorder struct {
	readings     []meter.Reading
	sourceClocks []meter.SourceClock
	centerTime   time.Time
	outages      []uint32
}

func (r *fakeRecorder) RecordOutage(interval uint32) error {
	r.outages = append(r.outages, interval)
	return nil
}

func (r *fakeRecorder) EstimateCenterTime() (time.Time, bool) {
	return r.centerTime, !r.centerTime.IsZero()
}

func (r *fakeRecorder) HasReading(interval uint32) bool {
	return slices.ContainsFunc(r.readings, func(reading meter.Reading) bool { return reading.Interval == interval })
}

func (*fakeRecorder) PendingCount() int { return 0 }

func (r *fakeRecorder) ObserveSourceClock(clock meter.SourceClock) error {
	r.sourceClocks = append(r.sourceClocks, clock)
	return nil
}

func (r *fakeRecorder) CheckReading(reading meter.Reading) error {
	if reading.Varh != nil && max(*reading.Varh, -*reading.Varh) > meter.DefaultMaxReadingWh {
		return meter.ErrOutOfRange
	}
	if max(reading.Wh, -reading.Wh) > meter.DefaultMaxReadingWh {
		return fmt.Errorf("%w: %d Wh, expected less", meter.ErrOutOfRange, reading.Wh)
	}
	if (reading.Duration - timing.Interval).Abs() > timing.Interval/10 {
		return fmt.Errorf("%w: duration is %s", meter.ErrDuration, reading.Duration)
	}
	if reading.Outage > reading.Duration/2 {
		return meter.ErrNoSupply
	}
	if slices.ContainsFunc(r.readings, func(earlier meter.Reading) bool {
		return earlier.Interval == reading.Interval && earlier.Wh != reading.Wh
	}) {
		return meter.ErrConflict
	}
	return nil
}

func (r *fakeRecorder) Record(reading meter.Reading) error {
	err := r.CheckReading(reading)
	if err == nil && !r.HasReading(reading.Interval) {
		r.readings = append(r.readings, reading)
	}
	return err
}

// formatReadings lists each reading as its offset from testStart's interval, its Wh and any varh.
func (r *fakeRecorder) formatReadings() (text string) {
	for _, reading := range r.readings {
		text += fmt.Sprintf(" %d:%d", reading.Interval-timing.IntervalAt(testStart), reading.Wh)
		if reading.Varh != nil {
			text += fmt.Sprint("/", *reading.Varh)
		}
	}
	return strings.TrimSpace(text)
}

// formatRows puts values at consecutive times from testStart, and omits empty ones.
func formatRows(header string, values ...string) string {
	for index, value := range values {
		if value != "" {
			header += "\r\n" + testStart.Add(time.Duration(index)*timing.Interval).Format(time.RFC3339) + "," + value
		}
	}
	return header
}

// streamLines delivers each line that starts with a time one second after the close of that interval.
func streamLines(text []byte) *dsmrtest.Stream {
	stream := &dsmrtest.Stream{}
	for line := range strings.Lines(string(text)) {
		field, _, _ := strings.Cut(line, ",")
		start, _ := time.Parse(time.RFC3339, field)
		for chunk := range slices.Chunk([]byte(line), maxLineSize/2) {
			stream.Add(makeClocks(start.Sub(testStart)+timing.Interval+time.Second), string(chunk))
		}
	}
	return stream
}

// makeClocks returns the clocks at elapsed after testStart, on a host that booted an hour before that.
func makeClocks(elapsed time.Duration) meter.Time {
	return meter.Time{Wall: testStart.Add(elapsed), Monotonic: time.Hour + elapsed}
}

// feedInput runs the source of p, on an empty storage unless p has one.
func feedInput(t *testing.T, p Process, client Recorder) (refusals []error, err error) {
	t.Helper()
	p.Config.Deployment, p.Location = &meter.Deployment{Timing: timing}, cmp.Or(p.Location, dsmrtest.Location)
	if p.ReadClocks == nil {
		p.ReadClocks = ReadSystemClocks
		if p.ReadingsPath == "" && p.P1Path == "" {
			stream := streamLines(schemetest.Must(io.ReadAll(p.Input)))
			p.Input, p.ReadClocks = stream, stream.ReadClocks
		}
	}
	if p.Config.Storage == nil {
		p.Config.Storage = meter.NewMemoryStorage()
	}
	err = p.Feed(t.Context(), client, func(err error) { refusals = append(refusals, err) })
	return refusals, err
}

func feedText(t *testing.T, p Process, client Recorder, isFile bool, text string) (refusals []error, err error) {
	t.Helper()
	text += "\n"
	if p.Input = strings.NewReader(text); isFile {
		p.ReadingsPath = writeText(t, text)
	}
	return feedInput(t, p, client)
}

func writeText(t *testing.T, text string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "readings.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSources(t *testing.T) {
	for name, test := range map[string]struct {
		isFile                        bool
		text, readings, expectedError string
		refusalCount                  int
	}{
		"bad lines": {
			text: formatRows("\ufeff\"Interval_Start\", Wh", "410,900,0", "412 Wh,900,0", "0.4kWh",
				strings.Repeat("9", 9000),
				"5310120,900,0", "415,900,0"),
			readings: "0:410 5:415", refusalCount: 4,
		},
		"header with a scale": {
			text: formatRows("interval_start,energy 10 Wh,duration_s,outage_s", "41,900,0"), expectedError: "header is",
		},
		"header with a stamp": {
			text:     formatRows("interval_start,wh,duration_s,outage_s,closed_at_s", "41,900,0,4500.2", "42,900,0,"),
			readings: "0:41 1:42",
		},
		"header with another unit": {text: formatRows("interval_start,kwh", "2,900"), expectedError: "header is"},
		"fractions": {
			isFile: true, text: formatRows("interval_start,kwh", "2.496873", "0.0004", "0.0004", "1.001", "0.000327"),
			readings: "0:2497 1:0 2:1 3:1001 4:0",
		},
		"register as readings": {
			isFile: true, text: formatRows("interval_start,kwh", "5310.120", "5310.310", "5310.475", "-5310.475"),
			expectedError: "no cumulative register",
		},
		"lines without a duration": {
			text: formatRows("interval_start,wh", "410", "411,,0", "415,900,0"), readings: "2:415", refusalCount: 2,
		},
		"lines without a stated outage": {
			text: formatRows("", "0,900", "-9,900,", "0,900,0", "10,900"), readings: "2:0", refusalCount: 3,
		},
		"file of registers": {
			isFile: true, text: formatRows("read_at,import_kwh", "182.4", "182.65"), expectedError: "interval_start",
		},
		"lines of registers": {text: formatRows("", "2400,900,900,0", "2650,905,900,0"), refusalCount: 2},
		"header of registers": {
			text: "read_at,import_wh,export_wh,duration_s,outage_s", expectedError: "header is",
		},
		"empty export": {
			isFile: true, text: formatRows("interval_start,import_kwh,export_kwh", "0.3,", "0.4,"),
			expectedError: "export_kwh is empty",
		},
		"midnight as 24:00": {
			isFile: true, readings: "51:200 52:300",
			text: "interval_start,kwh\n2021-01-18 23:45,0.2\n2021-01-18 24:00,0.3",
		},
		"both directions by tariff": {
			isFile: true, readings: "0:-750", refusalCount: 1,
			text: formatRows("interval_start,import_peak_wh,import_off_peak_wh,export_kwh", "100,50,0.9", "1,1,-0.2"),
		},
		"export beside net energy": {
			isFile: true, text: formatRows("interval_start,kwh,export_kwh", "0.1,0.9"), expectedError: `"export_kwh"`,
		},
		"total beside tariffs": {
			isFile: true, text: formatRows("interval_start,kwh,t1_kwh", "0.1,0.1"), expectedError: "the same energy",
		},
		"kWh as Wh": {
			isFile: true, text: formatRows("interval_start,wh", "0.412", "1.234", "388"), expectedError: "the unit",
		},
		"outage without a unit": {
			isFile: true, text: formatRows("interval_start,wh,outage", "412,0"), expectedError: `column "outage"`,
		},
		"empty outage": {
			isFile: true, text: formatRows("interval_start,wh,outage_s,Notes", "412,,new", "0,900", "300,"),
			readings: "0:412 2:300", refusalCount: 1,
		},
		"one long row": {
			isFile: true, text: formatRows("interval_start,wh", "1", "2,3", "4"), readings: "0:1 2:4", refusalCount: 1,
		},
		"conflicting rows": {
			isFile: true, text: formatRows("interval_start,wh", "1", "2") + formatRows("", "3"),
			readings: "1:2", refusalCount: 1,
		},
		"hourly rows": {
			isFile: true, text: formatRows("interval_start,wh", "1", "", "", "", "2", "", "", "", "3"),
			expectedError: "no two rows are consecutive",
		},
		"hourly row with its end": {
			isFile: true, text: formatRows("interval_start,interval_end,wh", "2021-01-18T11:00:00Z,5"),
			expectedError: "interval_end is 1h0m0s after",
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := &fakeRecorder{}
			refusals, err := feedText(t, Process{}, client, test.isFile, test.text)
			if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("error is %v, expected %q", err, test.expectedError)
			}
			if readings := client.formatReadings(); readings != test.readings || len(refusals) != test.refusalCount {
				t.Errorf("readings are %q and refusals %q, expected %q and %d",
					readings, refusals, test.readings, test.refusalCount)
			}
			if !test.isFile && strings.Contains(fmt.Sprint(refusals), "412") {
				t.Errorf("refusals %q contain a reading", refusals)
			}
		})
	}
}

func TestFileWithFractionsResumesFromAnyRow(t *testing.T) {
	client := &fakeRecorder{}
	for _, values := range [][]string{{"50.4", "50.4", "50.4"}, {"", "50.4", "50.4", "50.9"}} {
		_, err := feedText(t, Process{}, client, true, formatRows("interval_start,wh", values...))
		if err != nil {
			t.Fatal(err)
		}
	}
	if readings, expected := client.formatReadings(), "0:50 1:51 2:50 3:51"; readings != expected {
		t.Errorf("readings are %q, expected %q", readings, expected)
	}
}

func TestIntervalWithoutSupplyIsSkipped(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		client := &fakeRecorder{}
		text := formatRows("interval_start,wh,duration_s,outage_s", "7,900,0", "0,900,451", "3,900,450")
		refusals, err := feedText(t, Process{}, client, isFile, text)
		if actual := client.formatReadings(); err != nil || actual != "0:7 2:3" || len(refusals) != 1 {
			t.Errorf("readings are %q with refusals %v and error %v, expected all but the second",
				actual, refusals, err)
		}
	}
}

func TestMalformedReadingIsInNoError(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		for _, value := range []string{"4127 Wh", "4127x", "4127e30", "4127,900,0,0"} {
			refusals, err := feedText(t, Process{}, &fakeRecorder{}, isFile,
				formatRows("interval_start,wh", value))
			err = errors.Join(append(refusals, err)...)
			if _, message, _ := strings.Cut(fmt.Sprint(err), " "); err == nil || strings.Contains(message, "127") {
				t.Errorf("value %s gave error %v, expected one without the value", value, err)
			}
		}
	}
}
