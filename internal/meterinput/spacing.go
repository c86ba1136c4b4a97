package meterinput

// Unless a column states each row's length, only the times of the other rows show that it is not one interval.

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// minSpacingEvidence is the number of rows that show a file's own interval.
const minSpacingEvidence = 3

var (
	errSparseRow = errors.New("the rows here are several intervals apart, so each may have the energy of several; " +
		"if not, add the column duration_s")
	errPartialRow = errors.New("another row starts within this interval, so this one has only part of its energy")
)

// markPartialSamples marks the row of each interval in which another row starts.
func (r *fileReader) markPartialSamples(samples []sample) {
	for index := range samples {
		if !r.statesLength && r.isSplit[samples[index].Interval] {
			samples[index].err = errPartialRow
		}
	}
}

func hasCommonFactor(a, b uint32) bool {
	return new(big.Int).GCD(nil, nil, big.NewInt(int64(a)), big.NewInt(int64(b))).Int64() > 1
}

// markSparseSamples marks the rows before two successive gaps that are multiples of one longer spacing, as in an
// hourly part of a file. The row after those gaps is marked too, unless the next interval has a value.
func (r *fileReader) markSparseSamples(samples []sample) {
	for index := 2; index < len(samples) && !r.statesLength; index++ {
		first, second, third := &samples[index-2], &samples[index-1], &samples[index]
		if hasCommonFactor(second.Interval-first.Interval, third.Interval-second.Interval) {
			first.err, second.err = errSparseRow, errSparseRow
			if index+1 == len(samples) || samples[index+1].Interval > third.Interval+1 {
				third.err = errSparseRow
			}
		}
	}
}

// checkSpacing fails for hourly rows, for example, each of which has the energy of four intervals.
func (r *fileReader) checkSpacing() error {
	intervals := slices.Sorted(maps.Keys(r.samples))
	if r.statesLength || len(intervals) < minSpacingEvidence {
		return nil
	}
	for index := 1; index < len(intervals); index++ {
		if intervals[index] == intervals[index-1]+1 {
			return nil
		}
	}
	return fmt.Errorf("no two rows are consecutive intervals of %s, so each may have the energy of several; if not, "+
		"add the column duration_s", r.timing.Interval)
}
