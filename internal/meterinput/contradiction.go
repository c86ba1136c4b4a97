package meterinput

// A file has later rows, so it can expose a run of bad register samples that agree with each other.

import (
	"fmt"
	"slices"
)

// maxFaultyRunLength is a day of samples. A longer run below an earlier value is a replaced meter.
const maxFaultyRunLength = 96

var errContradicted = fmt.Errorf("%w: the rows around this one contradict it", errNoDifference)

// markContradictedSamples sets the error of each sample in the shortest run that explains a decrease: the
// samples before it that are too high, or those after it that are too low. If a jump leaves that in doubt, it marks
// both. It leaves a single bad sample to advanceRegister. It returns the number of samples with a decrease, from
// firstRowIndex on.
func (r *registerSubtractor) markContradictedSamples(samples []fileSample, firstRowIndex int) int {
	decreases := map[int]bool{}
	for index := 1; index < len(samples); index++ {
		for channel := range samples[index].channels {
			getWh := func(s fileSample) int64 { return roundRegister(s.channels[channel]) }
			peakWh, lowWh := getWh(samples[index-1]), getWh(samples[index])
			if lowWh != 0 && r.computeChange(peakWh, lowWh) >= 0 || peakWh == lowWh {
				continue
			}
			if index >= firstRowIndex {
				decreases[index] = true
			}
			before := slices.Clone(samples[max(0, index-1-maxFaultyRunLength):index])
			slices.Reverse(before)
			highCount := slices.IndexFunc(before, func(s fileSample) bool {
				return r.computeChange(getWh(s), lowWh) >= 0 && (lowWh != 0 || getWh(s) == 0)
			})
			if index == 1 {
				highCount = 1
			}
			after := samples[index:min(len(samples), index+1+maxFaultyRunLength)]
			lowCount := slices.IndexFunc(after, func(s fileSample) bool {
				return getWh(s) != 0 && r.computeChange(peakWh, getWh(s)) >= 0
			})
			isHighSufficient, isLowSufficient := r.compareRuns(samples, index, highCount, lowCount, channel)
			// A marked run hides the decrease from advanceRegister, so a single sample beside it is marked too.
			marksBoth := !isHighSufficient && !isLowSufficient && min(highCount, lowCount) > 0 && highCount+lowCount > 2
			if marksBoth || highCount > 1 && !isLowSufficient {
				// Without a jump these may be the true samples, so the subtraction must see the decrease.
				if isJump := r.isJump(samples[:index-highCount+1], channel); isJump || len(after) > 1 {
					markRun(samples[index-highCount:index], isJump)
				}
			}
			// An earlier file may have hidden the decrease into the stored sample.
			isStoredLow := lowCount == 1 && !isHighSufficient && samples[index].Interval == r.latest.Interval
			// A source that repeats an old sample explains the decrease, however long it does so.
			if marksBoth || isStoredLow ||
				lowCount > 1 && (!isHighSufficient || slices.Equal(after[0].channels, after[1].channels)) {
				markRun(samples[index:index+lowCount], true)
			}
		}
	}
	if firstRowIndex > 0 && samples[firstRowIndex-1].isContradicted {
		markRun(samples[firstRowIndex:][:1], false) // Its reading would begin at a bad sample.
	}
	return len(decreases)
}

// compareRuns reports whether the highCount samples before index, or the lowCount from it on, clear the other run.
// The shorter run does so, unless the register jumps even without it, or only the longer one explains a second jump.
func (r *registerSubtractor) compareRuns(
	samples []fileSample, index, highCount, lowCount, channel int,
) (isHighSufficient, isLowSufficient bool) {
	if highCount < 1 || lowCount < 1 {
		return false, false
	}
	startIndex, endIndex := index-highCount, index+lowCount
	isHighComplete := !r.hasJumpBetween(samples, max(startIndex-1, 0), index, channel)
	isLowComplete := !r.hasJumpBetween(samples, index-1, endIndex, channel)
	// A jump with another decrease beyond it belongs to another run.
	explainsStart := isHighComplete && r.isJump(samples[:startIndex+1], channel) &&
		!r.hasDecrease(samples[max(0, startIndex-1-maxFaultyRunLength):startIndex], channel)
	explainsEnd := isLowComplete && r.isJump(samples[:endIndex+1], channel) &&
		!r.hasDecrease(samples[endIndex:min(len(samples), endIndex+1+maxFaultyRunLength)], channel)
	return highCount < lowCount && isHighComplete && !explainsEnd,
		lowCount < highCount && isLowComplete && !explainsStart
}

func (r *registerSubtractor) hasDecrease(samples []fileSample, channel int) bool {
	for index := range samples {
		if r.computeRise(samples, index, channel) < 0 {
			return true
		}
	}
	return false
}

// listPrecedingSamples returns the stored rows before samples. Without any, it returns what the stored sample shows of
// them: its registers before their latest rises, those before its jump if it has one, and itself unless samples repeat
// its time. That is nil after any other fault, or if samples begin earlier.
func (r *registerSubtractor) listPrecedingSamples(samples []fileSample) (preceding []fileSample) {
	b := &r.latest
	if preceding = b.storedRows.listSamplesBefore(samples); preceding != nil {
		return preceding
	}
	hasJump := b.FaultInterval == b.Interval && slices.ContainsFunc(b.registers, hasOpenJump)
	if len(samples) == 0 || len(samples[0].channels) != len(b.registers) ||
		samples[0].Interval < b.Interval || b.FaultInterval >= b.Interval && !hasJump {
		return nil
	}
	isRepeated := samples[0].Interval == b.Interval
	hasRise := slices.ContainsFunc(b.registers, func(state register) bool { return state.BaseWh != unknownWh })
	if isRepeated && !hasRise {
		return nil // It may be the very first sample, which nothing confirms.
	}
	addSample := func(interval uint32, getWh func(register) int64) {
		var s fileSample
		s.Interval, s.channels = interval, slices.Clone(samples[0].channels)
		for index, state := range b.registers {
			s.channels[index].Wh = float64(getWh(state))
		}
		preceding = append(preceding, s)
	}
	soundInterval := b.Interval
	if hasJump {
		soundInterval--
	}
	addSample(soundInterval-1, func(state register) int64 {
		if state.BaseWh == unknownWh {
			return getWhBeforeJump(state)
		}
		return min(state.BaseWh, getWhBeforeJump(state))
	})
	if hasJump {
		addSample(soundInterval, getWhBeforeJump)
	}
	if !isRepeated {
		addSample(b.Interval, func(state register) int64 { return state.Wh })
	}
	return preceding
}

// hasOpenJump reports whether a register that had risen is suspect after a large step in either direction.
func hasOpenJump(state register) bool {
	return state.isSuspect() && state.BaseWh != unknownWh &&
		max(state.Wh-state.PeakWh, state.PeakWh-state.Wh) > maxUnconfirmedWh
}

func getWhBeforeJump(state register) int64 {
	if hasOpenJump(state) {
		return state.PeakWh
	}
	return state.Wh
}

// computeRise returns the rise of channel per interval into samples[index], or 0 without a sample on each side.
func (r *registerSubtractor) computeRise(samples []fileSample, index, channel int) int64 {
	if index < 1 || index >= len(samples) {
		return 0
	}
	from, to := samples[index-1], samples[index]
	return r.computeChange(roundRegister(from.channels[channel]), roundRegister(to.channels[channel])) /
		max(1, int64(to.Interval-from.Interval))
}

// isJump reports whether channel rises into the last of samples by more than the rise before it makes plausible.
func (r *registerSubtractor) isJump(samples []fileSample, channel int) bool {
	return r.computeRise(samples, len(samples)-1, channel) >
		max(maxUnconfirmedWh, maxJumpFactor*r.computeRise(samples, len(samples)-2, channel))
}

// hasJumpBetween reports whether channel rises from firstIndex to lastIndex by over maxUnconfirmedWh more than the
// lower of the two adjacent rises makes plausible. The higher one may be a jump itself.
func (r *registerSubtractor) hasJumpBetween(samples []fileSample, firstIndex, lastIndex, channel int) bool {
	from, to := samples[firstIndex], samples[lastIndex]
	beforeWh, afterWh := r.computeRise(samples, firstIndex, channel), r.computeRise(samples, lastIndex+1, channel)
	adjacentWh := min(beforeWh, afterWh)
	if firstIndex == 0 || lastIndex+1 == len(samples) {
		adjacentWh = max(beforeWh, afterWh) // Only one of them exists.
	}
	return r.computeChange(roundRegister(from.channels[channel]), roundRegister(to.channels[channel])) >
		maxUnconfirmedWh+maxJumpFactor*max(adjacentWh, 0)*int64(to.Interval-from.Interval)
}

// markRun refuses the readings of run. If isHidden, its samples are no baseline for later ones either.
func markRun(run []fileSample, isHidden bool) {
	for index := range run {
		if run[index].isContradicted = true; isHidden {
			run[index].err = errContradicted
		}
	}
}
