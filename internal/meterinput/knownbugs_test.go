package meterinput

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// A source whose clock steps ahead by one interval writes the same lines.
func TestLinesAfterAGapInAPauseAreRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.Expect(t, "gap-in-pause-loses-lines", "skipped or repeated an interval", func() error {
			startedAt, client := time.Now(), &stallingRecorder{stall: 2*timing.Interval + time.Minute}
			refusals, err := feedInput(t, Process{
				Input:      strings.NewReader(formatRows("", "7,900,0", "", "7,900,0") + "\n"),
				ReadClocks: func() meter.Time { return makeClocks(timing.Interval + time.Since(startedAt)) },
			}, client)
			return errors.Join(append(refusals, err)...)
		})
	})
}
