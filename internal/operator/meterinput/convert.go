package meterinput

import (
	"cmp"
	"errors"
	"math"

	"fogsum.example/fogsum/meter"
)

// sample is one row or line of a source.
type sample struct {
	// Reading lacks its Wh until a converter sets it.
	meter.Reading
	// energyWh is the interval's net energy, or the import register at its close.
	energyWh float64
	// exportWh is the export register at the close.
	exportWh float64
}

// converter turns the samples of one source, in their order, into readings.
type converter interface {
	convertSample(sample) (meter.Reading, error)
}

var (
	errBaseline      = errors.New("the sample only sets the register's baseline")
	errRegisterGap   = errors.New("the register was not read at the start of the interval")
	errRegisterReset = errors.New("the register was reset or replaced, or --register-rollover-kwh is not its range")
)

// fractionCarrier rounds each reading to whole Wh, and adds the remainder to the next.
type fractionCarrier struct {
	checkReading func(meter.Reading) error
	carryWh      float64
}

func (c *fractionCarrier) convertSample(s sample) (meter.Reading, error) {
	lowerWh, upperWh := int64(math.Floor(s.energyWh)), int64(math.Ceil(s.energyWh))
	s.Wh = min(max(int64(math.Round(s.energyWh+c.carryWh)), lowerWh), upperWh)
	if errors.Is(c.checkReading(s.Reading), meter.ErrConflict) {
		s.Wh = lowerWh + upperWh - s.Wh // An earlier process may have had another remainder.
	}
	c.carryWh += s.energyWh - float64(s.Wh)
	return s.Reading, nil
}

// registerSubtractor takes the difference of consecutive samples of cumulative
// registers. The energy of a gap or a reset is in no reading.
type registerSubtractor struct {
	// rolloverWh is the value at which a register restarts from zero, or zero.
	rolloverWh, maxReadingWh int64
	previous                 *sample
}

func (r *registerSubtractor) convertSample(s sample) (meter.Reading, error) {
	if min(s.energyWh, s.exportWh) < 0 || r.rolloverWh > 0 && max(s.energyWh, s.exportWh) >= float64(r.rolloverWh) {
		return s.Reading, errors.New("a register is negative, or not below --register-rollover-kwh")
	}
	previous := r.previous
	r.previous = &s
	if previous == nil || s.Interval == previous.Interval {
		return s.Reading, errBaseline
	} else if s.Interval != previous.Interval+1 {
		return s.Reading, errRegisterGap
	}
	importWh, importErr := r.computeIncrease(previous.energyWh, s.energyWh)
	exportWh, exportErr := r.computeIncrease(previous.exportWh, s.exportWh)
	s.Wh = importWh - exportWh
	return s.Reading, cmp.Or(importErr, exportErr)
}

// computeIncrease rounds the registers instead of their difference, which loses no fraction.
func (r *registerSubtractor) computeIncrease(previousWh, currentWh float64) (int64, error) {
	increaseWh := int64(math.Round(currentWh) - math.Round(previousWh))
	if increaseWh < 0 {
		increaseWh += r.rolloverWh
	}
	if increaseWh < 0 || increaseWh > r.maxReadingWh {
		return 0, errRegisterReset
	}
	return increaseWh, nil
}
