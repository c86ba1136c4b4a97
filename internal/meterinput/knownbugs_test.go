package meterinput

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

// Each input also is that of a true load.
func TestRegisterThatEqualsALoadIsRefused(t *testing.T) {
	for _, test := range []struct {
		maxReadingWh int64
		valuesWh     []int64
	}{{0, makeRegister(900, 50, 6)}, {meter.MaxReadingWh, makeRegister(120_000, 412, 6)}} {
		knownbug.Expect(t, "register-equals-load", "were recorded", func() error {
			p := Process{Config: meter.Config{MaxReadingWh: test.maxReadingWh}}
			if readings, _ := feedValues(t, p, false, test.valuesWh); readings != nil {
				return fmt.Errorf("%d values of a register were recorded", len(readings))
			}
			return nil
		})
	}
}
