// Package meterinput feeds a standalone meter with readings from a CSV file or
// from a stream of lines.
package meterinput

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/meter"
)

const (
	// maxDurationSeconds keeps a duration within the range of time.Duration.
	maxDurationSeconds = 1e9
	// energyBits keeps a signed number of Wh exact in a float64.
	energyBits = 48
)

// format describes the samples of a source.
type format struct {
	timing meter.Timing
	// location applies to a file's times that have no UTC offset.
	location *time.Location
	// isRegister means that values are cumulative, and that times are those of reading them.
	isRegister bool
}

func (f format) listColumns() []table.Column {
	columns := []table.Column{{Name: "interval_start"}, {Name: "wh", Optional: true}, {Name: "kwh", Optional: true}}
	if f.isRegister {
		columns = []table.Column{
			{Name: "read_at", Synonyms: []string{"interval_end", "timestamp", "time"}},
			{Name: "wh", Aliases: []string{"import_wh"}, Optional: true},
			{Name: "kwh", Aliases: []string{"import_kwh"}, Optional: true},
			{Name: "export_wh", Aliases: []string{"wh_export", "exported_wh", "received_wh"}, Optional: true},
			{Name: "export_kwh", Aliases: []string{"kwh_export", "exported_kwh", "received_kwh"}, Optional: true},
		}
	}
	return append(columns, table.Column{Name: "meter", Optional: true}, table.Column{
		Name: "duration_s", Aliases: []string{"duration", "duration_sec", "duration_seconds"}, Optional: true,
	}, table.Column{Name: "outage_s", Aliases: []string{"outage_sec", "outage_seconds"}, Optional: true})
}

// fileSample is a sample and the row that states it.
type fileSample struct {
	sample
	rowNumber int
}

// readFile returns the samples in the CSV file at path, in ascending order of
// interval. A row with an empty value is skipped, and without a duration_s column
// each row covers its whole interval.
func (f format) readFile(path string) ([]fileSample, error) {
	samples, columns := map[uint32]fileSample{}, f.listColumns()
	var meterID string
	err := table.ReadFile(path, columns, func(row table.Row) error {
		if row.Has("wh") == row.Has("kwh") {
			return fmt.Errorf("%s: expected exactly one of the columns wh and kwh", path)
		}
		if meterID = cmp.Or(meterID, row.Text("meter")); meterID != row.Text("meter") {
			return row.Errorf("meter is %q, expected only the readings of meter %q", row.Text("meter"), meterID)
		}
		if row.Text("wh") == "" && row.Text("kwh") == "" {
			return nil
		}
		s, err := f.parseRow(row, columns[0].Name)
		if err != nil {
			return err
		}
		if earlier, found := samples[s.Interval]; found && earlier.sample != s {
			return row.Errorf("%w: row %d has the same %s", meter.ErrConflict, earlier.rowNumber, columns[0].Name)
		}
		samples[s.Interval] = fileSample{s, row.Number}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(samples) == 0 {
		return nil, fmt.Errorf("%s has no readings", path)
	}
	return slices.SortedFunc(maps.Values(samples), func(a, b fileSample) int {
		return cmp.Compare(a.Interval, b.Interval)
	}), nil
}

func (f format) parseRow(row table.Row, timeColumn string) (s sample, err error) {
	instant, err := row.ParseTime(timeColumn, f.location)
	if err != nil {
		return s, err
	}
	if s.Interval, err = f.convertTime(instant); err != nil {
		return s, row.Errorf("%w", err)
	}
	if s.energyWh, err = parseEnergy(row, ""); err != nil {
		return s, err
	}
	if row.Has("export_wh") || row.Has("export_kwh") {
		if s.exportWh, err = parseEnergy(row, "export_"); err != nil {
			return s, err
		}
	}
	s.Duration = f.timing.Interval
	for _, column := range []string{"duration_s", "outage_s"} {
		if !row.Has(column) {
			continue
		}
		seconds, err := row.ParseNumber(column)
		if err != nil {
			return s, err
		}
		if err := s.setSeconds(column, seconds); err != nil {
			return s, row.Errorf("%w", err)
		}
	}
	return s, nil
}

// parseEnergy returns the value in Wh of the column prefix+"wh" or prefix+"kwh".
func parseEnergy(row table.Row, prefix string) (float64, error) {
	column, whPerUnit := prefix+"wh", 1.0
	if row.Has(prefix + "kwh") {
		column, whPerUnit = prefix+"kwh", 1000
	}
	value, err := row.ParseNumber(column)
	if err != nil { // Errors reach logs, so they do not quote the value.
		return 0, row.Errorf("%s is not a number, or its thousands separator could be a decimal mark", column)
	}
	wh := value * whPerUnit
	if math.Abs(wh) >= 1<<(energyBits-1) {
		return 0, row.Errorf("%s: %w", column, meter.ErrOutOfRange)
	}
	const representationErrorWh = 1e-6
	if math.Abs(wh-math.Round(wh)) < representationErrorWh {
		wh = math.Round(wh)
	}
	return wh, nil
}

// convertTime returns the interval that starts at instant or, for a register, closes at it.
func (f format) convertTime(instant time.Time) (uint32, error) {
	interval := f.timing.IntervalAt(instant)
	if expected := f.timing.StartTime(interval); !expected.Equal(instant) || interval == 0 {
		return 0, fmt.Errorf("%s is %s, expected the start of an interval of %s, such as %s", f.listLineFields()[0],
			instant.Format(time.RFC3339Nano), f.timing.Interval,
			f.timing.StartTime(max(interval, 1)).Format(time.RFC3339Nano))
	}
	if f.isRegister {
		interval--
	}
	return interval, nil
}

// setSeconds sets the field duration_s or outage_s.
func (s *sample) setSeconds(name string, seconds float64) error {
	if isInRange := seconds >= 0 && seconds <= maxDurationSeconds; !isInRange {
		return fmt.Errorf("%s is %v, expected 0 to %v", name, seconds, maxDurationSeconds)
	}
	field := &s.Duration
	if name == "outage_s" {
		field = &s.Outage
	}
	*field = time.Duration(seconds * float64(time.Second))
	return nil
}
