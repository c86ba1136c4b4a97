package meterinput

// A source may send samples again, or late. They have a baseline of their own, which may begin within a run of bad
// samples, without those that exposed it. So they give no reading where a fault may have been.

import "fmt"

var errReplayedFault = fmt.Errorf("%w: late or repeated samples from here on may be part of a fault", errNoDifference)

// faultFreeSpan is the intervals between the last two runs of faults, without both bounds.
type faultFreeSpan struct{ After, Before uint32 }

func (s faultFreeSpan) contains(interval uint32) bool {
	return s.After < interval && interval < s.Before
}

// addFault records that bad samples may spoil the readings from firstInterval to lastInterval.
func (b *baseline) addFault(firstInterval, lastInterval uint32) {
	if firstInterval > b.FaultInterval+1 {
		b.faultFree = faultFreeSpan{b.FaultInterval, firstInterval}
	}
	b.faultFree.Before, b.FaultInterval = min(b.faultFree.Before, firstInterval), lastInterval
}

// isReplay reports whether s is no newer than the latest sample.
func (r *registerSubtractor) isReplay(s sample) bool {
	// A higher register is newer whatever its time says: the source's clock was set back. Before a known fault or
	// within a replay, it may be a bad sample.
	hasIncrease, _ := r.compareSample(&r.latest, s)
	mayBeBad := s.Interval < r.latest.FaultInterval || s.Interval == r.replay.Interval+1
	isNewer := hasIncrease && (!mayBeBad || s.Interval == r.latest.Interval)
	return len(s.channels) == len(r.latest.registers) && !isNewer &&
		s.Interval <= r.latest.Interval && r.latest.Interval <= r.getCurrentInterval()
}

// skipReplay returns a refusal for the first of successive intervals, and errSkipped for the others.
func (r *registerSubtractor) skipReplay(interval uint32) error {
	isSuccessive := interval == r.skippedInterval+1
	if r.skippedInterval = interval; isSuccessive {
		return errSkipped
	}
	return errReplayedFault
}
