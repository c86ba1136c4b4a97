package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/platform/table"
)

// DrawReading returns the reading of the meter with fleet-wide index meter. It
// returns false for a dropout.
func (s *Scenario) DrawReading(meter, interval int) (wh int64, ok bool) {
	switch {
	case s.drawUniform(purposeDropout, meter, interval) < s.Arrivals.DropoutFraction:
		return 0, false
	case s.fileReadings != nil:
		wh, ok = s.fileReadings.values[readingKey{meter, s.fileReadings.times[interval]}]
		return wh, ok
	case s.Readings.MinWh != nil:
		valueCount := uint64(*s.Readings.MaxWh - *s.Readings.MinWh + 1)
		return *s.Readings.MinWh + int64(s.hashCoordinates(purposeReading, meter, interval)%valueCount), true
	}
	return s.drawHouseholdReading(meter, interval), true
}

// GetMaxReadingWh returns the largest magnitude of a reading that the scenario states, or 0.
func (s *Scenario) GetMaxReadingWh() int64 {
	switch {
	case s.fileReadings != nil:
		return s.fileReadings.maxMagnitudeWh
	case s.Readings.MinWh != nil:
		return max(*s.Readings.MaxWh, -*s.Readings.MinWh)
	}
	return 0
}

// drawHouseholdReading models a day of 96 intervals from 06:00: a base load,
// a morning and an evening peak, and solar panels on a quarter of the homes.
func (s *Scenario) drawHouseholdReading(meter, interval int) int64 {
	hour := math.Mod(6+float64(interval)/4, 24)
	computePeak := func(centerHour, widthHours float64) float64 {
		distance := math.Remainder(hour-centerHour, 24) / widthHours
		return math.Exp(-distance * distance)
	}
	householdSize := 0.4 + 1.2*s.drawUniform(purposeHousehold, meter, 0)
	noise := 0.3 + 1.4*s.drawUniform(purposeReading, meter, interval)
	wh := householdSize * noise * (70 + 110*computePeak(7.5, 1.5) + 230*computePeak(19, 2.5))
	if s.drawUniform(purposeHousehold, meter, 1) < 0.25 {
		wh -= 600 * householdSize * computePeak(13, 2.5)
	}
	return int64(math.Round(wh))
}

type readingKey struct {
	meter       int
	startUnixMs int64
}

type fileReadings struct {
	// meterIDs is in order of first appearance, and times is ascending.
	meterIDs []string
	times    []int64
	values   map[readingKey]int64

	maxMagnitudeWh int64
}

var readingColumns = []table.Column{
	{Name: "meter"}, {Name: "interval_start"}, {Name: "wh", Optional: true}, {Name: "kwh", Optional: true},
}

func loadFileReadings(path string) (*fileReadings, error) {
	readings := &fileReadings{values: map[readingKey]int64{}}
	meterIndexes := map[string]int{}
	times := map[int64]bool{}
	err := table.ReadFile(path, readingColumns, func(row table.Row) error {
		if row.Has("wh") == row.Has("kwh") {
			return fmt.Errorf("%s: expected exactly one of the columns wh and kwh", path)
		}
		meterID := row.Text("meter")
		if meterID == "" {
			return row.Errorf("meter is empty")
		}
		start, err := row.ParseTime("interval_start", time.UTC)
		if err != nil {
			return err
		}
		if _, known := meterIndexes[meterID]; !known {
			meterIndexes[meterID] = len(readings.meterIDs)
			readings.meterIDs = append(readings.meterIDs, meterID)
		}
		key := readingKey{meterIndexes[meterID], start.UnixMilli()}
		times[key.startUnixMs] = true
		wh, present, err := parseEnergy(row)
		if err != nil || !present {
			return err
		}
		if previous, repeated := readings.values[key]; repeated && previous != wh {
			return row.Errorf("meter %q has two readings for %s: %d Wh and %d Wh",
				meterID, row.Text("interval_start"), previous, wh)
		}
		readings.values[key], readings.maxMagnitudeWh = wh, max(readings.maxMagnitudeWh, wh, -wh)
		return nil
	})
	if err == nil && len(readings.values) == 0 {
		err = fmt.Errorf("%s has no reading below its header", path)
	}
	readings.times = slices.Sorted(maps.Keys(times))
	return readings, err
}

// parseEnergy returns the row's reading, rounded to the nearest Wh.
func parseEnergy(row table.Row) (wh int64, present bool, err error) {
	column, whPerUnit := "wh", 1.0
	if row.Has("kwh") {
		column, whPerUnit = "kwh", 1000
	}
	if text := row.Text(column); text == "" || strings.EqualFold(text, "null") {
		return 0, false, nil
	}
	value, err := row.ParseNumber(column)
	if err != nil {
		return 0, false, err
	}
	// The inner rounding removes binary error, so that 0.5005 kWh is a tie.
	rounded := math.Round(math.Round(value*whPerUnit*1e6) / 1e6)
	if math.Abs(rounded) > scheme.MaxReadingWh {
		return 0, false, row.Errorf("%s is %s, expected a reading within ±%d Wh",
			column, row.Text(column), scheme.MaxReadingWh)
	}
	return int64(rounded), true, nil
}

func (s *Scenario) validateReadingsFile() error {
	if s.fileReadings == nil {
		return nil
	}
	if count := len(s.fileReadings.meterIDs); count != s.CountMeters() {
		return fmt.Errorf("readings.file has %d meters, but neighborhoods has room for exactly %d",
			count, s.CountMeters())
	}
	if count := len(s.fileReadings.times); count < s.Intervals {
		return fmt.Errorf("intervals is %d, but readings.file has only %d distinct times", s.Intervals, count)
	}
	return nil
}
