// Package meterinput feeds a standalone meter with readings from a CSV file or
// from a stream of lines.
package meterinput

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/meter"
)

// maxDurationSeconds keeps a duration within the range of time.Duration.
const maxDurationSeconds = 1e9

var fileColumns = []table.Column{
	{Name: "interval_start"},
	{Name: "wh", Optional: true},
	{Name: "kwh", Optional: true},
	{Name: "duration_s", Aliases: []string{"duration", "duration_sec", "duration_seconds"}, Optional: true},
	{Name: "meter", Optional: true},
}

// FileReading is a reading and the row that states it.
type FileReading struct {
	meter.Reading
	RowNumber int
}

// ReadFile returns the readings in the CSV file at path, in ascending order of
// interval. A time without a UTC offset is in location. A row with an empty
// value is skipped, and without a duration_s column each row covers its whole interval.
func ReadFile(path string, timing meter.Timing, location *time.Location) ([]FileReading, error) {
	readings := map[uint32]FileReading{}
	var meterID string
	err := table.ReadFile(path, fileColumns, func(row table.Row) error {
		if row.Has("wh") == row.Has("kwh") {
			return fmt.Errorf("%s: expected exactly one of the columns wh and kwh", path)
		}
		if meterID = cmp.Or(meterID, row.Text("meter")); meterID != row.Text("meter") {
			return row.Errorf("meter is %q, expected only the readings of meter %q", row.Text("meter"), meterID)
		}
		if row.Text("wh") == "" && row.Text("kwh") == "" {
			return nil
		}
		reading, err := parseRow(row, timing, location)
		if err != nil {
			return err
		}
		if earlier, found := readings[reading.Interval]; found && earlier.Reading != reading {
			return row.Errorf("%w: row %d has the same interval_start", meter.ErrConflict, earlier.RowNumber)
		}
		readings[reading.Interval] = FileReading{Reading: reading, RowNumber: row.Number}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(readings) == 0 {
		return nil, fmt.Errorf("%s has no readings", path)
	}
	return slices.SortedFunc(maps.Values(readings), func(a, b FileReading) int {
		return cmp.Compare(a.Interval, b.Interval)
	}), nil
}

func parseRow(row table.Row, timing meter.Timing, location *time.Location) (reading meter.Reading, err error) {
	start, err := row.ParseTime("interval_start", location)
	if err != nil {
		return reading, err
	}
	if reading.Interval, err = convertStartTime(start, timing); err != nil {
		return reading, row.Errorf("%w", err)
	}
	if reading.Wh, err = parseEnergy(row); err != nil {
		return reading, err
	}
	reading.Duration = timing.Interval
	if !row.Has("duration_s") {
		return reading, nil
	}
	seconds, err := row.ParseNumber("duration_s")
	if err != nil {
		return reading, err
	}
	if reading.Duration, err = convertSeconds(seconds); err != nil {
		return reading, row.Errorf("%w", err)
	}
	return reading, nil
}

func parseEnergy(row table.Row) (int64, error) {
	if row.Has("wh") {
		return row.ParseInteger("wh", -meter.MaxReadingWh, meter.MaxReadingWh)
	}
	kwh, err := row.ParseNumber("kwh")
	if err != nil {
		return 0, err
	}
	const representationErrorWh = 1e-6
	wh := math.Round(1000 * kwh)
	if math.Abs(wh) > meter.MaxReadingWh || math.Abs(1000*kwh-wh) > representationErrorWh {
		return 0, row.Errorf("kwh is %q, expected at most 3 decimals and a magnitude of at most %.3f",
			row.Text("kwh"), meter.MaxReadingWh/1000.0)
	}
	return int64(wh), nil
}

func convertStartTime(start time.Time, timing meter.Timing) (uint32, error) {
	interval := timing.IntervalAt(start)
	if expected := timing.StartTime(interval); !expected.Equal(start) {
		return 0, fmt.Errorf("interval_start is %s, expected the start of an interval of %s, such as %s",
			start.Format(time.RFC3339Nano), timing.Interval, expected.Format(time.RFC3339Nano))
	}
	return interval, nil
}

func convertSeconds(seconds float64) (time.Duration, error) {
	if seconds >= 0 && seconds <= maxDurationSeconds {
		return time.Duration(seconds * float64(time.Second)), nil
	}
	return 0, fmt.Errorf("duration_s is %v, expected 0 to %v", seconds, maxDurationSeconds)
}

// parseLine decodes "interval_start,wh[,duration_s]". Programs write this
// format, so it has one spelling. measureDuration supplies an absent duration.
func parseLine(
	line string, timing meter.Timing, measureDuration func(start, end time.Time) time.Duration,
) (reading meter.Reading, err error) {
	fields := strings.Split(line, ",")
	if len(fields) != 2 && len(fields) != 3 {
		return reading, fmt.Errorf("%d comma-separated fields, expected interval_start,wh or "+
			"interval_start,wh,duration_s", len(fields))
	}
	for index := range fields {
		fields[index] = strings.TrimSpace(fields[index])
	}
	start, err := time.Parse(time.RFC3339, fields[0])
	if err != nil {
		return reading, fmt.Errorf("interval_start is %.40q, expected an RFC 3339 time such as 2027-01-08T10:15:00Z",
			fields[0])
	}
	if reading.Interval, err = convertStartTime(start, timing); err != nil {
		return reading, err
	}
	if reading.Wh, err = strconv.ParseInt(fields[1], 10, 64); err != nil {
		return reading, fmt.Errorf("wh is %.40q, expected a whole number from %d to %d",
			fields[1], -meter.MaxReadingWh, meter.MaxReadingWh)
	}
	if len(fields) == 2 {
		reading.Duration = measureDuration(start, timing.CloseTime(reading.Interval))
		return reading, nil
	}
	seconds, err := strconv.ParseFloat(fields[2], 64)
	if err != nil {
		return reading, fmt.Errorf("duration_s is %.40q, expected a number", fields[2])
	}
	reading.Duration, err = convertSeconds(seconds)
	return reading, err
}
