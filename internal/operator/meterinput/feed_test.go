package meterinput

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/meter"
)

// fakeRecorder has the meter's rules on range, supply and conflicts.
type fakeRecorder struct{ readings []meter.Reading }

func (r *fakeRecorder) CheckReading(reading meter.Reading) error {
	if max(reading.Wh, -reading.Wh) > meter.DefaultMaxReadingWh {
		return fmt.Errorf("%w: %d Wh, expected less", meter.ErrOutOfRange, reading.Wh)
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
	if err == nil && !slices.Contains(r.readings, reading) {
		r.readings = append(r.readings, reading)
	}
	return err
}

func (*fakeRecorder) PendingCount() int { return 0 }

// formatReadings lists each reading as its offset from testStart's interval, and its Wh.
func (r *fakeRecorder) formatReadings() (text string) {
	for _, reading := range r.readings {
		text += fmt.Sprintf(" %d:%d", reading.Interval-timing.IntervalAt(testStart), reading.Wh)
	}
	return strings.TrimSpace(text)
}

func newTestFeeder(p Process, client recorder) *feeder {
	p.Config.Deployment, p.Location = &meter.Deployment{Timing: timing}, time.FixedZone("CET", 3600)
	return p.newFeeder(client)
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

func feedText(t *testing.T, f *feeder, isFile bool, text string) (refusals []error, err error) {
	t.Helper()
	handleRefusal := func(err error) { refusals = append(refusals, err) }
	if isFile {
		err = f.feedFile(t.Context(), writeText(t, text), handleRefusal)
	} else {
		err = f.feedLines(t.Context(), strings.NewReader(text), handleRefusal)
	}
	return refusals, err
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
	register := Process{IsRegister: true, RolloverWh: 100_000_000}
	for name, test := range map[string]struct {
		process                       Process
		isFile                        bool
		text, readings, expectedError string
		refusalCount                  int
	}{
		"bad lines": {
			text: formatRows("\ufeff\"Interval_Start\", Wh", "410,900", "412 Wh,900", "0.4kWh",
				strings.Repeat("9", 9000),
				"5310120,900", "415,900"),
			readings: "0:410 5:415", refusalCount: 4,
		},
		"header with another unit": {text: formatRows("interval_start,kwh", "2,900"), expectedError: "header is"},
		"fractions": {
			isFile: true, text: formatRows("interval_start,kwh", "2.496873", "0.0004", "0.0004", "1.001", "0.000327"),
			readings: "0:2497 1:0 2:1 3:1001 4:0",
		},
		"register as readings": {
			isFile: true, text: formatRows("interval_start,kwh", "5310.120", "5310.310", "5310.475", "-5310.475"),
			expectedError: "pass --register",
		},
		"register with a gap and resets": {
			process: Process{IsRegister: true}, isFile: true,
			text: formatRows("read_at,kwh", "5310.120", "5310.3104", "5310.4748", "", "5311", "5311.1", "0.05",
				"0.3", "900"),
			readings: "0:190 1:165 4:100 6:250", refusalCount: 3,
		},
		"registers that roll over": {
			process: register,
			text: formatRows("read_at,import_wh,export_wh", "99999900,99999000,900", "50,99999000,900", "60,700,900",
				"0,0,900", "-5,0,900", "100000000,0,900", "9,0,900", "20,1,900"),
			readings: "0:150 1:-1690 6:10", refusalCount: 4,
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := &fakeRecorder{}
			refusals, err := feedText(t, newTestFeeder(test.process, client), test.isFile, test.text)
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
	for _, values := range [][]string{{"0.4", "0.4", "0.4"}, {"", "0.4", "0.4", "0.9"}} {
		_, err := feedText(t, newTestFeeder(Process{}, client), true, formatRows("interval_start,wh", values...))
		if err != nil {
			t.Fatal(err)
		}
	}
	if readings, expected := client.formatReadings(), "0:0 1:1 2:0 3:1"; readings != expected {
		t.Errorf("readings are %q, expected %q", readings, expected)
	}
}

func TestIntervalWithoutSupplyIsSkipped(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		client := &fakeRecorder{}
		text := formatRows("interval_start,wh,duration_s,outage_s", "7,900,0", "0,900,451", "3,900,450")
		refusals, err := feedText(t, newTestFeeder(Process{}, client), isFile, text)
		if actual := client.formatReadings(); err != nil || actual != "0:7 2:3" || len(refusals) != 1 {
			t.Errorf("readings are %q with refusals %v and error %v, expected all but the second",
				actual, refusals, err)
		}
	}
}

func TestMalformedReadingIsInNoError(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		for _, value := range []string{"4127 Wh", "4127x", "4127e30", "4127,900,0,0"} {
			refusals, err := feedText(t, newTestFeeder(Process{}, &fakeRecorder{}), isFile,
				formatRows("interval_start,wh", value))
			err = errors.Join(append(refusals, err)...)
			if _, message, _ := strings.Cut(fmt.Sprint(err), " "); err == nil || strings.Contains(message, "127") {
				t.Errorf("value %s gave error %v, expected one without the value", value, err)
			}
		}
	}
}
