package meterinput

// A cumulative register that is given as readings has the same values as a large load that never falls. Such values
// are ambiguous, and are refused unless the user states that they are no register.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/meter"
)

const (
	// maxHomeWh is 60 kW for 15 minutes.
	maxHomeWh = 15_000
	// A value up to maxHomeWh is suspect only above minSuspectWh, and after minSmallValueRiseCount rises.
	minSuspectWh, minSmallValueRiseCount = 2000, 4
	// minLargeLoadRiseCount is the number of rises that make a value suspect although a large load is expected.
	minLargeLoadRiseCount = 2
	// risesPerFall is the number of small rises that outweigh one fall, which may be a reset or a failed read.
	risesPerFall = 10
	// A rise is small if the value before it is this many times as large. Lines are judged before the later ones exist.
	fileStepRatio, lineStepRatio = 4, 50
	// lineWindowSize is the number of latest lines that are judged together.
	lineWindowSize = 96
)

var errCumulative = errors.New("the values are large and do not fall, as those of a cumulative register; give " +
	"the difference between two of its values or, if each value is the energy of one interval, pass --not-cumulative")

// trendPoint is a value of one column or field.
type trendPoint struct {
	interval uint32
	wh       float64
}

// isCumulative reports whether points, in ascending order of interval, may be a register. It skips zeros, which a
// logger writes for a failed read.
func isCumulative(points []trendPoint, stepRatio float64, expectsLargeLoad bool) bool {
	var last trendPoint
	var riseCount, smallRiseCount, fallCount int
	var maxStepWh, baseWh float64
	for _, point := range points {
		switch lastWh, wh := math.Abs(last.wh), math.Abs(point.wh); {
		case wh == 0:
			continue
		case lastWh == 0:
			baseWh = wh
		case wh < lastWh || last.wh*point.wh < 0:
			fallCount++
		case wh > lastWh:
			stepWh := (wh - lastWh) / float64(point.interval-last.interval)
			if riseCount++; lastWh > minSuspectWh && lastWh >= stepRatio*stepWh {
				smallRiseCount++
			}
			maxStepWh, baseWh = max(maxStepWh, stepWh), lastWh
		}
		last = point
	}
	switch lastWh := math.Abs(last.wh); {
	case smallRiseCount >= risesPerFall*max(1, fallCount):
		return true
	case fallCount > 0 || baseWh < stepRatio*maxStepWh:
		return false
	case lastWh > maxHomeWh:
		return !expectsLargeLoad || riseCount >= minLargeLoadRiseCount
	default:
		return lastWh > minSuspectWh && riseCount >= minSmallValueRiseCount
	}
}

// expectsLargeLoad reports whether the user has raised the range, or the meter has accepted its source's values
// before interval. A large value alone is then no sign of a register.
func (f *feeder) expectsLargeLoad(interval uint32) bool {
	for age := range min(interval, f.timing.CountRetainedIntervals()) {
		if f.hasRaisedRange || f.client.HasReading(interval-age-1) {
			return true
		}
	}
	return false
}

// checkNotCumulative fails if a column of samples, which are in ascending order of interval, may be a register.
func (f *feeder) checkNotCumulative(samples []sample) error {
	if f.isNotCumulative || len(samples) == 0 {
		return nil
	}
	// An earlier run with the same file has recorded only rows from the first on, which prove nothing.
	expectsLargeLoad := f.expectsLargeLoad(samples[0].Interval)
	var columns [][]trendPoint
	for _, s := range samples {
		for index, channel := range slices.Concat(s.channels, s.reactiveChannels) {
			if index == len(columns) {
				columns = append(columns, nil)
			}
			columns[index] = append(columns[index], trendPoint{s.Interval, channel.Wh})
		}
	}
	hasLoad := slices.ContainsFunc(columns, isFluctuating)
	if slices.ContainsFunc(columns, func(points []trendPoint) bool {
		// The export of solar panels rises from zero all morning.
		isRamp := hasLoad && points[0].wh == 0 && math.Abs(points[len(points)-1].wh) <= maxHomeWh
		return !isRamp && isCumulative(points, fileStepRatio, expectsLargeLoad)
	}) {
		return errCumulative
	}
	return nil
}

// isFluctuating reports whether points fall too often for a register with resets or failed reads.
func isFluctuating(points []trendPoint) bool {
	fallCount := 0
	for index := 1; index < len(points); index++ {
		if wh := math.Abs(points[index].wh); wh != 0 && wh < math.Abs(points[index-1].wh) {
			fallCount++
		}
	}
	return fallCount*risesPerFall > len(points)
}

// lineTrend has the latest values of one field of the lines.
type lineTrend struct {
	points []trendPoint
	// isSuspect is the verdict on the last value.
	isSuspect bool
}

// addValue reports whether wh may be a register. It replaces the values from interval on, which a source has resent.
func (t *lineTrend) addValue(f *feeder, interval uint32, wh int64) (isSuspect bool) {
	t.points = slices.DeleteFunc(t.points, func(point trendPoint) bool { return point.interval >= interval })
	t.points = append(t.points[max(0, len(t.points)+1-lineWindowSize):], trendPoint{interval, float64(wh)})
	if t.isSuspect { // Neither one busy interval nor the lines that were refused show that this is a load.
		t.isSuspect = isCumulative(t.points, fileStepRatio, false)
	} else {
		t.isSuspect = !f.isNotCumulative && isCumulative(t.points, lineStepRatio, false) &&
			isCumulative(t.points, lineStepRatio, f.expectsLargeLoad(interval))
	}
	return t.isSuspect
}

// cumulativeFilter records the readings of lines, except for those that may be a register.
type cumulativeFilter struct {
	*feeder
	active, reactive lineTrend
	// first is the reading of the first line while that is suspect for its size alone. The next line decides on it.
	first *meter.Reading
}

func (c *cumulativeFilter) recordReading(reading meter.Reading) error {
	var reactiveErr error
	if reading.Varh != nil && c.reactive.addValue(c.feeder, reading.Interval, *reading.Varh) {
		reading.Varh, reactiveErr = nil, fmt.Errorf("reactive energy: %w", errCumulative)
	}
	if err := c.client.CheckReading(reading); errors.Is(err, meter.ErrOutOfRange) {
		return err
	}
	first, isSuspect := c.first, c.active.addValue(c.feeder, reading.Interval, reading.Wh)
	if c.first = nil; isSuspect && len(c.active.points) == 1 {
		c.first = &reading
		return fmt.Errorf("%w; this first line is still recorded if the next shows a load", errCumulative)
	} else if isSuspect {
		return errCumulative
	} else if first != nil && first.Interval < reading.Interval {
		if err := c.reportError(c.formatPosition(first.Interval), c.client.Record(*first)); err != nil {
			return err
		}
	}
	if err := c.client.Record(reading); err != nil {
		return err
	}
	return reactiveErr
}
