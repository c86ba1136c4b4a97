package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/meterinput/energy"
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

// DrawVarh returns the reactive energy that goes with DrawReading. It is within the scenario's largest reading, and
// a third of the values are capacitive.
func (s *Scenario) DrawVarh(meter, interval int) int64 {
	const householdMaxVarh = 120
	maxVarh := cmp.Or(s.GetMaxReadingWh(), householdMaxVarh)
	return maxVarh - int64(s.hashCoordinates(purposeReactive, meter, interval)%uint64(maxVarh+maxVarh/2+1))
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

var readingsFormat = table.Format{
	Columns: []table.Column{energy.MeterColumn, {Name: "interval_start"}, energy.Column},
	Ignored: energy.HarmlessPattern,
}

func loadFileReadings(path string) (*fileReadings, error) {
	readings := &fileReadings{values: map[readingKey]int64{}}
	meterIndexes := map[string]int{}
	times := map[int64]bool{}
	var layout *energy.Layout
	err := readingsFormat.ReadFile(path, func(row table.Row) (err error) {
		if layout == nil {
			if layout, err = energy.NewLayout(row); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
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
		channels, err := layout.ParseRow(row)
		if channels == nil {
			return err
		}
		wh := int64(math.Round(energy.ComputeNet(channels)))
		if max(wh, -wh) > scheme.MaxReadingWh {
			return row.Errorf("net wh is %d, expected a reading within ±%d Wh", wh, scheme.MaxReadingWh)
		}
		if previous, repeated := readings.values[key]; repeated && previous != wh {
			return row.Errorf("meter %q has two readings for %s: %d Wh and %d Wh",
				meterID, row.Text("interval_start"), previous, wh)
		}
		readings.values[key], readings.maxMagnitudeWh = wh, max(readings.maxMagnitudeWh, wh, -wh)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(readings.values) == 0 {
		return nil, fmt.Errorf("%s has no reading below its header", path)
	}
	if err := layout.CheckUnits(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	readings.times = slices.Sorted(maps.Keys(times))
	return readings, nil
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
