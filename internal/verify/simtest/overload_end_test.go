package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// The channel is overloaded for three intervals, and then ten times as fast. Ten meters are dark from then on, until
// the last close, so their last acks have assigned send times from the whole spread of the overload.
func TestMeterThatWasDarkAtTheEndOfAnOverloadIsNotLeftOut(t *testing.T) {
	t.Parallel()
	const overloadCount, darkCount = 3, 10
	endOverload := func(s *simulation, closeTime time.Duration) {
		endAt := s.getCloseTime(firstInterval+overloadCount) - time.Minute
		s.scheduleRateFactor(endAt, 10)
		s.scheduleFault(MeterDark, endAt, closeTime, listIndexes(darkCount)...)
	}
	c := radioCase{
		plan: newMeshPlan(15, useMeters(500), useNAT, useRealIntervals(17)), faults: []radioFault{endOverload},
		outcomeTimeout: time.Hour,
	}
	knownbug.Expect(t, "overload-end-omits-dark-meter", "omits", func() error {
		m, result := c.measureSeed(*firstSeed)
		if result.Violation != nil {
			return result.Violation
		}
		if last := m.current[len(m.current)-1]; len(last.omitted) > 0 {
			return fmt.Errorf("%s omits %d live meters, expected none", last.totalID, len(last.omitted))
		}
		return nil
	})
}
