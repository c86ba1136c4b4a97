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
// samples before it that are too high, or those after it that are too low. It leaves a single bad sample
// to advanceRegister. It returns the number of samples with a decrease, from firstRowIndex on.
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
			if highCount > 1 && (lowCount < 0 || highCount <= lowCount) {
				// Without a jump these may be the true samples, so the subtraction must see the decrease.
				if isJump := r.isJump(samples[:index-highCount+1], channel); isJump || len(after) > 1 {
					markRun(samples[index-highCount:index], isJump)
				}
			}
			// A source that repeats an old sample explains the decrease, however long it does so.
			if lowCount > 1 &&
				(highCount < 0 || lowCount <= highCount || slices.Equal(after[0].channels, after[1].channels)) {
				markRun(samples[index:index+lowCount], true)
			}
		}
	}
	return len(decreases)
}

// listPrecedingSamples returns what the stored sample shows of the rows before samples: its registers before their
// latest rises, those before its jump if it has one, and itself unless samples repeat its time. It returns nil after
// any other fault, or if samples begin earlier.
func (r *registerSubtractor) listPrecedingSamples(samples []fileSample) (preceding []fileSample) {
	b := &r.latest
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

// isJump reports whether channel rises into the last of samples by more than the rise before it makes plausible.
func (r *registerSubtractor) isJump(samples []fileSample, channel int) bool {
	computeRise := func(index int) int64 {
		from, to := samples[max(index-1, 0)], samples[index]
		return r.computeChange(roundRegister(from.channels[channel]), roundRegister(to.channels[channel])) /
			max(1, int64(to.Interval-from.Interval))
	}
	return computeRise(len(samples)-1) > max(maxUnconfirmedWh, maxJumpFactor*computeRise(len(samples)-2))
}

// markRun refuses the readings of run. If isHidden, its samples are no baseline for later ones either.
func markRun(run []fileSample, isHidden bool) {
	for index := range run {
		if run[index].isContradicted = true; isHidden {
			run[index].err = errContradicted
		}
	}
}
