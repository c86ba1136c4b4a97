package meterinput

import (
	"errors"
	"math"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// fractionCarrier rounds each reading to whole Wh, and adds the remainder to the next.
type fractionCarrier struct {
	checkReading func(meter.Reading) error
	carryWh      float64
}

func (c *fractionCarrier) roundSample(s sample) meter.Reading {
	netWh := energy.ComputeNet(s.channels)
	lowerWh, upperWh := int64(math.Floor(netWh)), int64(math.Ceil(netWh))
	s.Wh = min(max(int64(math.Round(netWh+c.carryWh)), lowerWh), upperWh)
	if errors.Is(c.checkReading(s.Reading), meter.ErrConflict) {
		s.Wh = lowerWh + upperWh - s.Wh // An earlier process may have had another remainder.
	}
	c.carryWh += netWh - float64(s.Wh)
	return s.Reading
}
