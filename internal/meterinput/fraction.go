package meterinput

import (
	"errors"
	"math"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// fractionCarrier rounds each reading to whole Wh and varh, and adds the remainders to the next.
type fractionCarrier struct {
	checkReading       func(meter.Reading) error
	carryWh, carryVarh float64
}

func (c *fractionCarrier) roundSample(s sample) meter.Reading {
	c.roundValue(s.channels, &c.carryWh, &s.Reading, &s.Wh)
	if s.reactiveChannels != nil {
		s.Varh = new(int64)
		c.roundValue(s.reactiveChannels, &c.carryVarh, &s.Reading, s.Varh)
	}
	return s.Reading
}

// roundValue sets value, which is a part of reading, to the net of channels, and updates carry.
func (c *fractionCarrier) roundValue(channels []energy.Channel, carry *float64, reading *meter.Reading, value *int64) {
	net := energy.ComputeNet(channels)
	lower, upper := int64(math.Floor(net)), int64(math.Ceil(net))
	*value = min(max(int64(math.Round(net+*carry)), lower), upper)
	if errors.Is(c.checkReading(*reading), meter.ErrConflict) {
		*value = lower + upper - *value // An earlier process may have had another remainder.
	}
	*carry += net - float64(*value)
}
