package meterinput

// Telegrams that have waited during a pause of this process arrive at once. A meter sends them at a fixed period, which
// no clock adjusts. So if their number times that period is the length of the pause, none is missing, and each was sent
// one period after the one before it. A silence has no such burst after it, and keeps its arrival times.

import (
	"cmp"
	"time"
)

const (
	// maxQueuedTelegrams exceeds what a pipe or a serial port holds.
	maxQueuedTelegrams = 4096
	// maxBurstGap is half of the shortest period, so that no telegrams that follow a loss of supply pass for a burst.
	maxBurstGap = 500 * time.Millisecond
)

// telegramStamper corrects the raw timer's values of the results of one stream.
type telegramStamper struct {
	// previousAt is the stamp of the last result that was released, or nil.
	previousAt *time.Duration
	// period is the time between the last two results that have not waited, in whole seconds, or 0.
	period time.Duration
	queued []p1Result
}

// addResult returns the results whose stamps are now final, in order. isLast releases all.
func (s *telegramStamper) addResult(result p1Result, isLast bool) (released []p1Result) {
	arrival, count := result.clocks.Monotonic, len(s.queued)
	s.queued = append(s.queued, result)
	if s.previousAt != nil {
		delay := arrival - *s.previousAt - time.Duration(count+1)*s.period
		isInBurst := count == 0 || arrival-s.queued[count-1].clocks.Monotonic < maxBurstGap
		switch isLate := s.period > 0 && delay > s.period/2+time.Second; {
		case isLate && isInBurst && !isLast && count < maxQueuedTelegrams:
			return nil
		case isLate && count > 0:
			s.period = 0 // The meter may be another.
		case count == 0:
			// The last telegrams of a burst are not late, and do not show the period.
			s.period = cmp.Or((arrival - *s.previousAt).Round(time.Second), s.period)
		default:
			for index := range count {
				s.queued[index].clocks.Monotonic = min(arrival, *s.previousAt+time.Duration(index+1)*s.period)
			}
		}
	}
	released, s.queued, s.previousAt = s.queued, nil, &arrival
	return released
}
