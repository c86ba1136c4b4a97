package meterinput

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/meter"
)

var errDisputedRow = errors.New("another row has the same time and other values")

func listColumns() []table.Column {
	meterColumn := energy.MeterColumn
	meterColumn.Optional = true
	return []table.Column{
		{Name: "interval_start"},
		{Name: "interval_end", Optional: true},
		energy.Column, energy.ReactiveColumn, meterColumn,
		{Name: "duration_s", Aliases: []string{"duration", "duration_sec", "duration_seconds"}, Optional: true},
		{Name: "outage_s", Aliases: []string{"outage_sec", "outage_seconds"}, Optional: true},
	}
}

// sample is one row of a file.
type sample struct {
	// Reading lacks its Wh and Varh until the channels are summed and rounded.
	meter.Reading
	channels []energy.Channel
	// reactiveChannels is nil if the row has no reactive energy.
	reactiveChannels []energy.Channel
	rowNumber        int
	// err is why the other rows make this one unusable.
	err error
}

func (s *sample) hasValuesOf(other *sample) bool {
	return s.Reading == other.Reading && slices.Equal(s.channels, other.channels) &&
		slices.Equal(s.reactiveChannels, other.reactiveChannels)
}

// fileReader collects the rows of one CSV file.
type fileReader struct {
	format
	path, meterID string
	// reactiveLayout is nil unless hasReactive.
	layout, reactiveLayout *energy.Layout
	// samples includes the rows without a value.
	samples   map[uint32]sample
	rowErrors []error
	// statesLength means that a column has each row's duration or end.
	statesLength bool
	// isSplit has the intervals within which a row with a value starts.
	isSplit map[uint32]bool
	// repeatedTimes is the result of resolveRepeatedTimes.
	repeatedTimes map[int]time.Time
}

// readFile returns the valid samples in the CSV file at path, in ascending order of interval,
// and an error for each invalid row. A row without a value is skipped, and without a
// duration_s column each row covers its whole interval.
func (f format) readFile(path string) (samples []sample, rowErrors []error, err error) {
	r := &fileReader{format: f, path: path, samples: map[uint32]sample{}, isSplit: map[uint32]bool{}}
	var rows []table.Row
	if err := (table.Format{
		Columns: listColumns(), Ignored: energy.HarmlessPattern,
		HandleLongRow: func(err error) { r.rowErrors = append(r.rowErrors, err) },
	}).ReadFile(path, func(row table.Row) error {
		rows = append(rows, row.Clone())
		return nil
	}); err != nil {
		return nil, nil, err
	}
	r.repeatedTimes = f.resolveRepeatedTimes(rows)
	if len(rows) > 0 {
		if err := r.findLayouts(rows); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		r.statesLength = rows[0].Has("duration_s") || rows[0].Has("interval_end")
	}
	for _, row := range rows {
		if err := r.addRow(row); err != nil {
			return nil, nil, err
		}
	}
	if r.layout != nil {
		if err := cmp.Or(r.checkUnits(), r.checkSpacing()); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for _, interval := range slices.Sorted(maps.Keys(r.samples)) {
		if s := r.samples[interval]; s.channels != nil {
			samples = append(samples, s)
		}
	}
	r.markSparseSamples(samples)
	r.markPartialSamples(samples)
	if len(samples) == 0 && len(r.rowErrors) == 0 {
		return nil, nil, fmt.Errorf("%s has no readings", path)
	}
	return samples, r.rowErrors, nil
}

// findLayouts sets the layouts from rows, of which there is at least one.
func (r *fileReader) findLayouts(rows []table.Row) (err error) {
	if r.layout, err = energy.NewLayout(rows[0]); err != nil {
		return err
	}
	if r.layout.FindCostFractions(rows); r.hasReactive {
		if r.reactiveLayout, err = energy.NewReactiveLayout(rows[0]); err == nil {
			r.reactiveLayout.FindCostFractions(rows)
		}
		return err
	}
	for _, header := range rows[0].ListMatches(energy.ReactiveColumn.Name) {
		if slices.ContainsFunc(rows, func(row table.Row) bool { return row.Text(header) != "" }) {
			return fmt.Errorf("column %q: %w", header, errNeedsReactiveFlag)
		}
	}
	return nil
}

func (r *fileReader) checkUnits() error {
	if err := r.layout.CheckUnits(); err != nil || !r.hasReactive {
		return err
	}
	return r.reactiveLayout.CheckUnits()
}

func (r *fileReader) addRow(row table.Row) error {
	s, err := r.parseRow(row)
	if _, isLocalTime := errors.AsType[*table.DaylightSavingError](err); isLocalTime && !r.layout.HasValue(row) {
		return nil
	} else if err != nil && len(r.samples) > 0 && namesUnit(row) {
		return row.Errorf("this is another header; give all rows the same columns and units, under one header")
	} else if err != nil {
		r.rowErrors = append(r.rowErrors, err)
		return nil
	}
	meterID := cmp.Or(row.Text("meter"), r.meterID)
	if r.meterID = cmp.Or(r.meterID, meterID); meterID != r.meterID {
		return row.Errorf("meter differs from that of an earlier row, expected the readings of one meter")
	}
	switch earlier := r.samples[s.Interval]; {
	case earlier.channels == nil:
		r.samples[s.Interval] = s
	case s.channels != nil && !s.hasValuesOf(&earlier):
		earlier.err = errDisputedRow
		r.samples[s.Interval] = earlier
		r.rowErrors = append(r.rowErrors, row.Errorf("%w: row %d has the same time, so neither is used",
			meter.ErrConflict, earlier.rowNumber))
	}
	return nil
}

// unitHeaderPattern matches a cell that starts with no number, and names a unit of energy or power.
var unitHeaderPattern = regexp.MustCompile(`(?i)^([^\d.,+-].*[^\pL]|[^\pL\d])?[km]?wh?([^\pL]|$)`)

func namesUnit(row table.Row) bool {
	return slices.ContainsFunc(row.ListMatches(energy.Column.Name), func(header string) bool {
		return unitHeaderPattern.MatchString(row.Text(header))
	})
}

func (r *fileReader) parseRow(row table.Row) (s sample, err error) {
	if row.MayBeTruncated {
		return s, row.Errorf("%w", errUnterminated)
	}
	instant, isResolved := r.repeatedTimes[row.Number]
	if !isResolved {
		instants, err := r.listInstants(row, "interval_start")
		if err != nil {
			return s, err
		}
		instant = instants[0]
	}
	s.rowNumber = row.Number
	if s.Reading, err = r.newReading(instant); err != nil {
		if r.layout.HasValue(row) {
			r.isSplit[r.timing.IntervalAt(instant)] = true
		}
		return s, row.Errorf("%w", err)
	}
	if s.channels, err = r.layout.ParseRow(row); s.channels == nil {
		return s, err
	}
	if r.hasReactive {
		if s.reactiveChannels, err = r.reactiveLayout.ParseRow(row); err != nil {
			return s, err
		}
	}
	if row.Has("interval_end") {
		ends, err := r.listInstants(row, "interval_end")
		if len(ends) == 0 {
			return s, err
		}
		length := ends[max(0, slices.IndexFunc(ends, instant.Before))].Sub(instant)
		if length > r.timing.Interval || length < r.timing.Interval-time.Minute {
			// Some exports end an interval at its last second or minute.
			return s, row.Errorf("interval_end is %s after interval_start, expected %s", length, r.timing.Interval)
		}
	}
	for _, column := range []string{"duration_s", "outage_s"} {
		var seconds float64 // An empty outage_s is none. The meter refuses an empty duration_s.
		if row.Text(column) != "" {
			if seconds, err = row.ParseNumber(column); err != nil {
				return s, row.Errorf("%s is not a number, or its separators are ambiguous", column)
			}
		}
		if row.Has(column) {
			if err := setSeconds(&s.Reading, column, seconds); err != nil {
				return s, row.Errorf("%w", err)
			}
		}
	}
	return s, nil
}
