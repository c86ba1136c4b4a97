package meterinput

// A source may send samples again, or late. They have a baseline of their own, which may begin within a run of bad
// samples, without those that exposed it. So they give no reading where a fault may have been.

import "fmt"

var (
	errReplayedFault = fmt.Errorf("%w: late or repeated samples from here on may be part of a fault", errNoDifference)
	errOutOfBounds   = fmt.Errorf("%w: this late sample is below an earlier one or above a later one", errNoDifference)
)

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

// startGap keeps the sample of b as the lower bound of the missing samples after it.
func (b *baseline) startGap() {
	b.gapInterval = b.Interval
	for index := range b.registers {
		b.registers[index].GapWh = b.registers[index].Wh
	}
}

// isOutOfBounds reports whether the replayed sample s contradicts the latest one or the one before the latest gap.
// A fault between two samples may be a replaced meter, so neither bounds the other.
func (r *registerSubtractor) isOutOfBounds(s sample) bool {
	b := &r.latest
	hasLowerBound := b.gapInterval <= s.Interval &&
		(b.FaultInterval <= b.gapInterval || b.faultFree.After <= b.gapInterval && s.Interval < b.faultFree.Before)
	for index, state := range b.registers {
		wh := roundRegister(s.channels[index])
		if b.FaultInterval < s.Interval && r.computeChange(state.Wh, wh) > 0 ||
			hasLowerBound && r.computeChange(wh, state.GapWh) > 0 {
			return true
		}
	}
	return false
}

// isReplay reports whether s is no newer than the latest sample.
func (r *registerSubtractor) isReplay(s sample) bool {
	// A higher register is newer whatever its time says: the source's clock was set back. Beside a lower register,
	// before a known fault or within a replay, it may be a bad sample.
	hasIncrease, hasDecrease := r.compareSample(&r.latest, s)
	mayBeBad := hasDecrease || s.Interval < r.latest.FaultInterval || s.Interval == r.replayedInterval+1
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
