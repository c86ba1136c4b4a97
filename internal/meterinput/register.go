package meterinput

// A register never decreases, so a decrease proves that one of two samples is bad, without
// telling which. A reading is the difference of two consecutive samples, and is refused if
// either of them can be the bad one. The energy of a refused reading is in no total.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

const (
	// maxUnconfirmedWh exceeds what a connection of 3 x 80 A delivers in 15 minutes.
	maxUnconfirmedWh = 15_000
	// maxJumpFactor bounds a larger, unconfirmed increase by that of an adjacent interval.
	maxJumpFactor = 4
	// faultReadingCount is the most readings that one bad sample can cost.
	faultReadingCount = 3
	// unknownWh is below every register and increase.
	unknownWh = math.MinInt64
)

var (
	// errNoDifference is wrapped by each reason why a valid sample gives no reading.
	errNoDifference  = errors.New("the register gives no reading")
	errRegisterGap   = fmt.Errorf("%w: it was not read at the start of the interval", errNoDifference)
	errRegisterReset = fmt.Errorf("%w: it decreased or jumped, so it was misread, reset or replaced, or "+
		"--register-rollover-kwh is not its range", errNoDifference)
	errDoubtfulStart = fmt.Errorf("%w: other samples contradict the one at the start of the interval", errNoDifference)
	errDoubtfulEnd   = fmt.Errorf("%w: the next sample is lower", errNoDifference)
	errUnconfirmed   = fmt.Errorf("%w: it rose by more than %d Wh, and the adjacent samples do not confirm that",
		errNoDifference, maxUnconfirmedWh)
	errRepeatedTime = fmt.Errorf("%w: an earlier sample has the same time", meter.ErrConflict)
)

// register is the state of one register after a sample.
type register struct {
	Wh int64
	// IncreaseWh is the increase from the previous close, or unknownWh.
	IncreaseWh int64
	// PeakWh is the value before a decrease or a jump until the register rises again, or else unknownWh.
	PeakWh int64
	// BaseWh is the value before the latest plausible rise, or unknownWh if there has been none.
	BaseWh int64
	// GapWh is the value at the baseline's gapInterval, or unknownWh if no sample has been missing.
	GapWh int64
	registerActivity
}

// isSuspect reports whether the register has not risen since it took a value that may be bad.
func (r *register) isSuspect() bool { return r.PeakWh != unknownWh && r.IncreaseWh != 0 }

// baselineStatus is the part of a baseline that all registers share.
type baselineStatus struct {
	// Interval closes at the sample.
	Interval uint32
	// FaultInterval is the latest interval whose reading was refused for a bad sample.
	FaultInterval uint32
	// IsDisputed means that two samples with different values have this time.
	IsDisputed bool
}

// baseline is the latest sample. The zero value precedes the first.
type baseline struct {
	baselineStatus
	faultFree faultFreeSpan
	// gapInterval closes at the last sample before the latest missing ones.
	gapInterval uint32
	registers   []register
	// storedRows is from the checkpoint of an earlier process.
	storedRows storedRows
}

// registerSubtractor converts samples of cumulative registers.
type registerSubtractor struct {
	// rolloverWh is the value at which a register restarts from zero, or zero.
	rolloverWh, maxReadingWh int64
	getCurrentInterval       func() uint32
	// latest follows new samples, and replay those that a source sends again or late.
	latest, replay baseline
	// skippedInterval is the latest argument of skipReplay, and replayedInterval that of the latest replayed sample.
	skippedInterval, replayedInterval uint32
}

func (r *registerSubtractor) convertSample(s sample, next []energy.Channel) (meter.Reading, error) {
	if slices.ContainsFunc(s.channels, func(channel energy.Channel) bool {
		return channel.Wh < 0 || r.rolloverWh > 0 && channel.Wh >= float64(r.rolloverWh)
	}) {
		return s.Reading, errors.New("a register is negative, or not below --register-rollover-kwh")
	}
	if s.isDisputed {
		r.latest.addFault(s.Interval, s.Interval+1)
		return s.Reading, errSkipped
	}
	isReplay := r.isReplay(s)
	if _, hasDecrease := r.compareSample(&r.latest, s); isReplay && s.Interval == r.latest.Interval && hasDecrease {
		return s.Reading, errRepeatedTime
	}
	b, fault := &r.latest, r.latest.FaultInterval
	if isReplay {
		if b, r.replayedInterval = &r.replay, s.Interval; r.isOutOfBounds(s) {
			return s.Reading, errOutOfBounds
		}
	}
	reading, err := r.advanceBaseline(b, s, next)
	// A source that resumes at the bad sample omits the one that exposed it.
	if err == nil && s.Interval <= fault && fault-s.Interval < faultReadingCount {
		return s.Reading, errSkipped
	} else if err == nil && s.Interval <= fault && isReplay && !r.latest.faultFree.contains(s.Interval) {
		return s.Reading, r.skipReplay(s.Interval)
	}
	return reading, err
}

// mayBeReplaced reports whether each register of b that is not suspect can be that of a new meter: it started
// from 0, or has the few Wh of a factory test and stays idle in s.
func (b *baseline) mayBeReplaced(s sample) bool {
	for index, state := range b.registers {
		isUnused := state.Wh <= maxUnconfirmedWh && state.Wh == roundRegister(s.channels[index])
		if !state.isSuspect() && state.Wh != 0 && state.BaseWh != 0 && !isUnused {
			return false
		}
	}
	return true
}

func (r *registerSubtractor) compareSample(b *baseline, s sample) (hasIncrease, hasDecrease bool) {
	for index := range min(len(b.registers), len(s.channels)) {
		changeWh := r.computeChange(b.registers[index].Wh, roundRegister(s.channels[index]))
		hasIncrease, hasDecrease = hasIncrease || changeWh > 0, hasDecrease || changeWh < 0
	}
	return hasIncrease, hasDecrease
}

// advanceBaseline returns the reading from b to s, and moves b to s.
func (r *registerSubtractor) advanceBaseline(b *baseline, s sample, next []energy.Channel) (meter.Reading, error) {
	if len(b.registers) != len(s.channels) {
		b.Interval, b.IsDisputed, b.registers = s.Interval, false, nil
		for _, channel := range s.channels {
			b.registers = append(b.registers,
				register{roundRegister(channel), unknownWh, unknownWh, unknownWh, unknownWh, registerActivity{}})
		}
		return s.Reading, errSkipped
	}
	hasIncrease, hasDecrease := r.compareSample(b, s)
	if s.Interval == b.Interval && !hasIncrease && !hasDecrease {
		return s.Reading, errSkipped
	} else if s.Interval == b.Interval {
		b.IsDisputed = b.IsDisputed || hasIncrease
		return s.Reading, errRepeatedTime
	}
	if s.Interval > b.Interval+1 {
		b.startGap()
	}
	var fault error
	isConsecutive := s.Interval == b.Interval+1
	isStuck := !hasIncrease && !hasDecrease && b.FaultInterval == b.Interval &&
		slices.ContainsFunc(b.registers, func(state register) bool { return state.PeakWh != unknownWh })
	hasValue := slices.ContainsFunc(s.channels, func(channel energy.Channel) bool { return channel.Wh != 0 })
	mayBeReplaced := b.mayBeReplaced(s)
	intervalCount, isAnySuspectIdle := max(1, int64(s.Interval)-int64(b.Interval)), false
	if b.IsDisputed || isStuck || !hasValue {
		fault = errDoubtfulStart
	}
	increases := slices.Clone(s.channels)
	for index, channel := range s.channels {
		nextWh := int64(unknownWh)
		if len(next) == len(s.channels) {
			nextWh = roundRegister(next[index])
		}
		state, previousWh := &b.registers[index], b.registers[index].Wh
		mayBeFailedRead := state.IncreaseWh == unknownWh && state.PeakWh == unknownWh // Only one sample has its value.
		if err := r.advanceRegister(state, roundRegister(channel), nextWh, intervalCount, s.nextGapCount); err != nil {
			fault = err
		}
		state.countSample(previousWh, s.Interval <= b.FaultInterval+maxFaultyRunLength)
		// An export or a tariff that a home has never used cannot end the suspicion of a reset by a rise.
		mayBeUnused := state.Wh < state.PeakWh && (mayBeFailedRead || state.PeakWh <= maxUnconfirmedWh) ||
			mayBeFailedRead && state.PeakWh == 0
		if state.isSuspect() && (index > 0 && state.BaseWh == unknownWh && mayBeUnused || state.isIdle()) {
			state.IncreaseWh = 0
		}
		isAnySuspectIdle = isAnySuspectIdle || state.isSuspect()
	}
	// All registers of a new meter start together, so the rise of one confirms the others.
	if fault == nil && isAnySuspectIdle && (!mayBeReplaced || !hasIncrease) {
		fault = errDoubtfulStart
	}
	for index := range b.registers {
		state := &b.registers[index]
		if fault == nil && state.isSuspect() {
			state.IncreaseWh = 0
		}
		// An increase of 0 holds for each interval of a gap, and keeps a suspicion ended.
		if increases[index].Wh = float64(state.IncreaseWh); !isConsecutive && state.IncreaseWh != 0 {
			state.IncreaseWh = unknownWh
		}
	}
	if fault != nil {
		b.addFault(min(b.Interval+1, s.Interval), s.Interval)
	}
	b.Interval, b.IsDisputed = s.Interval, false
	if !isConsecutive {
		return s.Reading, errRegisterGap
	} else if fault == nil {
		s.Wh = int64(energy.ComputeNet(increases))
	}
	return s.Reading, fault
}

// advanceRegister moves state to wh, and fails if the step may not be consumption.
func (r *registerSubtractor) advanceRegister(
	state *register, wh, nextWh, intervalCount int64, nextGapCount uint32,
) error {
	previous, increaseWh := *state, r.computeChange(state.Wh, wh)
	nextIncreaseWh, peakDistanceWh := r.computeChange(wh, nextWh), r.computeChange(previous.Wh, previous.PeakWh)
	state.Wh, state.IncreaseWh, state.PeakWh = wh, unknownWh, unknownWh
	switch {
	case increaseWh < 0 || increaseWh > r.maxReadingWh*intervalCount || wh == 0 && increaseWh > 0:
		// A rollover to exactly 0 is far rarer than a failed read.
		switch {
		case previous.PeakWh != unknownWh && wh >= previous.PeakWh && wh-previous.PeakWh <= maxUnconfirmedWh:
			state.IncreaseWh = 0 // It is back from a run of bad values.
		case previous.isSuspect():
			state.PeakWh = previous.PeakWh
		case increaseWh < 0 && previous.BaseWh != unknownWh && wh >= previous.BaseWh:
			state.PeakWh, state.IncreaseWh = previous.Wh, 0 // Its latest rise was a spike, unless all are stuck.
		default:
			state.PeakWh = previous.Wh
		}
		return errRegisterReset
	case increaseWh == 0:
		if state.PeakWh = previous.PeakWh; previous.isSuspect() {
			return nil
		}
	case peakDistanceWh > 0 && peakDistanceWh <= increaseWh:
		return errDoubtfulStart // After a reset or a spike, the register would still be below its peak.
	}
	state.IncreaseWh = increaseWh
	adjacentWh := max(previous.IncreaseWh, nextIncreaseWh/(int64(nextGapCount)+1), 0)
	switch {
	case increaseWh > max(maxUnconfirmedWh, maxJumpFactor*adjacentWh)*intervalCount:
		state.PeakWh = previous.Wh
		return errUnconfirmed
	case increaseWh > 0:
		state.BaseWh = previous.Wh
	}
	if nextIncreaseWh < 0 && nextIncreaseWh >= -increaseWh {
		return errDoubtfulEnd
	}
	return nil
}

// computeChange returns toWh - fromWh, the shorter way around a rollover. toWh may be unknownWh.
func (r *registerSubtractor) computeChange(fromWh, toWh int64) int64 {
	if toWh == unknownWh {
		return unknownWh
	} else if r.rolloverWh == 0 {
		return toWh - fromWh
	}
	return int64(math.Remainder(float64(toWh-fromWh), float64(r.rolloverWh)))
}

// roundRegister rounds a register instead of a difference, which loses no fraction.
func roundRegister(channel energy.Channel) int64 { return int64(math.Round(channel.Wh)) }
