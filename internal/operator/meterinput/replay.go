package meterinput

// A source may send samples again, or late. They have a baseline of their own, which has not seen earlier faults.

import "fmt"

var errUnconfirmedReplay = fmt.Errorf("%w: this late or repeated sample may be part of a fault", errNoDifference)

// isReplay reports whether s is no newer than the latest sample.
func (r *registerSubtractor) isReplay(s sample) bool {
	// A higher register is newer whatever its time says: the source's clock was set back. Beside a lower one and
	// before a known fault, it is a bad sample that is sent again.
	hasIncrease, hasDecrease := r.compareSample(&r.latest, s)
	isNewer := hasIncrease && (!hasDecrease || s.Interval >= min(r.latest.FaultInterval, r.latest.Interval))
	return len(s.channels) == len(r.latest.registers) && !isNewer &&
		s.Interval <= r.latest.Interval && r.latest.Interval <= r.getCurrentInterval()
}

// mayReplayBeStuck reports whether a register has not risen in the replay, and no good later sample has its value.
// The replay may then have begun within a run of bad samples.
func (r *registerSubtractor) mayReplayBeStuck() bool {
	for index, state := range r.replay.registers {
		latest := r.latest.registers[index]
		isLatestBad := latest.PeakWh != unknownWh && r.latest.FaultInterval == r.latest.Interval
		if state.BaseWh == unknownWh && (state.Wh != latest.Wh || isLatestBad) {
			return true
		}
	}
	return false
}
