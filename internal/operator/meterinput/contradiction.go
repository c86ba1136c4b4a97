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
// to advanceRegister. It returns the number of samples with a decrease.
func (r *registerSubtractor) markContradictedSamples(samples []fileSample) int {
	decreases := map[int]bool{}
	for index := 1; index < len(samples); index++ {
		for channel := range samples[index].channels {
			getWh := func(s fileSample) int64 { return roundRegister(s.channels[channel]) }
			peakWh, lowWh := getWh(samples[index-1]), getWh(samples[index])
			if lowWh != 0 && r.computeChange(peakWh, lowWh) >= 0 || peakWh == lowWh {
				continue
			}
			decreases[index] = true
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

// listPrecedingSamples returns the stored sample and its registers before their latest rises, if it is
// sound and precedes samples.
func (r *registerSubtractor) listPrecedingSamples(samples []fileSample) []fileSample {
	b := &r.latest
	if len(samples) == 0 || len(samples[0].channels) != len(b.registers) ||
		samples[0].Interval <= b.Interval || b.FaultInterval >= b.Interval {
		return nil
	}
	var base, latest fileSample
	base.Interval, base.channels = b.Interval-1, slices.Clone(samples[0].channels)
	latest.Interval, latest.channels = b.Interval, slices.Clone(samples[0].channels)
	for index, state := range b.registers {
		base.channels[index].Wh, latest.channels[index].Wh = float64(state.Wh), float64(state.Wh)
		if state.BaseWh != unknownWh {
			base.channels[index].Wh = float64(min(state.BaseWh, state.Wh))
		}
	}
	return []fileSample{base, latest}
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
