package meterinput

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// A file may have one invalid row and two resets, and more at these rates. Beyond them its
// unit or layout is wrong, and its other rows would be misread too.
const (
	rowsPerInvalidRow = 100
	rowsPerReset      = 10
)

// fileStep is what a row does once its interval has closed.
type fileStep struct {
	position   string
	reading    meter.Reading
	checkpoint []byte
	// rows ends with this row if the checkpoint needs storedRows, and is nil otherwise.
	rows []fileSample
	// err is why the row has no reading.
	err error
}

// feedFile records the readings of the file at path as their intervals close. It skips
// isolated invalid rows, and rows older than the meter's history, so that a long file can
// be resumed. If more rows are invalid, it records nothing.
func (f *feeder) feedFile(ctx context.Context, path string) error {
	samples, rowErrors, err := f.readFile(path)
	if err != nil {
		return err
	}
	decreaseCount, firstRowIndex := 0, 0
	var allSamples []fileSample
	if subtractor, isRegister := f.converter.(*registerSubtractor); isRegister {
		allSamples = append(subtractor.listPrecedingSamples(samples), samples...)
		firstRowIndex = len(allSamples) - len(samples)
		decreaseCount = subtractor.markContradictedSamples(allSamples, firstRowIndex)
		samples = allSamples[firstRowIndex:]
	}
	steps := make([]fileStep, len(samples))
	detector := cumulativeDetector{minRiseCount: 1, minStepRatio: maxJumpFactor}
	for index, s := range samples {
		var next []energy.Channel
		detector.addSample(s.sample)
		if index+1 < len(samples) && !samples[index+1].isDisputed && !samples[index+1].isContradicted {
			next, s.nextGapCount = samples[index+1].channels, max(1, samples[index+1].Interval-s.Interval)-1
		}
		steps[index] = f.planStep(path, s, next)
		// The next file needs the earlier rows, and so does this one if it is resumed within a bad run.
		needsRows := index+1 == len(samples) || s.isContradicted || samples[index+1].isContradicted
		if needsRows && steps[index].checkpoint != nil {
			steps[index].rows = allSamples[:firstRowIndex+index+1]
		}
	}
	refusals, err := listRefusals(path, steps, rowErrors, decreaseCount)
	if err == nil && !f.isRegister && detector.isCumulative() {
		err = fmt.Errorf("%s: %w", path, errCumulative)
	}
	if err != nil {
		return fmt.Errorf("%w; nothing was recorded", err)
	}
	for _, refusal := range refusals {
		f.handleRefusal(refusal)
	}
	return f.performSteps(ctx, steps)
}

// listRefusals returns an error for each row without a reading, or fails if there are too many.
func listRefusals(path string, steps []fileStep, rowErrors []error, decreaseCount int) (refusals []error, err error) {
	rowCount := len(steps) + len(rowErrors)
	var validCount, evictedCount, resetCount int
	rowErrors = slices.DeleteFunc(rowErrors, func(err error) bool {
		isRepeatedTime := listRepeatedInstants(err) != nil // It is no sign of a wrong layout.
		if isRepeatedTime {
			refusals = append(refusals, err)
		}
		return isRepeatedTime
	})
	for _, step := range steps {
		switch {
		case step.err == nil:
			validCount++
		case errors.Is(step.err, errSkipped):
		case errors.Is(step.err, meter.ErrEvicted):
			evictedCount++
		case errors.Is(step.err, errRegisterReset):
			resetCount++
			fallthrough
		case errors.Is(step.err, errNoDifference), errors.Is(step.err, meter.ErrNoSupply),
			errors.Is(step.err, errSparseRow), errors.Is(step.err, errPartialRow):
			refusals = append(refusals, fmt.Errorf("%s: %w", step.position, step.err))
		default:
			rowErrors = append(rowErrors, fmt.Errorf("%s: %w", step.position, step.err))
		}
	}
	switch hasValidRow := validCount+evictedCount+len(refusals) > 0; {
	case len(rowErrors) > 1+rowCount/rowsPerInvalidRow || len(rowErrors) > 0 && !hasValidRow:
		return nil, fmt.Errorf("%w (invalid rows: %d of %d)", rowErrors[0], len(rowErrors), rowCount)
	case max(resetCount, decreaseCount) > 2+rowCount/rowsPerReset:
		return nil, fmt.Errorf("%s: a register decreases or jumps in %d of %d rows, expected cumulative values",
			path, max(resetCount, decreaseCount), rowCount)
	case evictedCount > 0:
		refusals = append(refusals, fmt.Errorf("%s: skipped %d rows: %w", path, evictedCount, meter.ErrEvicted))
	}
	return append(rowErrors, refusals...), nil
}

func (f *feeder) planStep(path string, s fileSample, next []energy.Channel) fileStep {
	step := fileStep{position: fmt.Sprintf("%s row %d", path, s.rowNumber)}
	if s.err != nil {
		step.err = s.err
		if r, isRegister := f.converter.(*registerSubtractor); isRegister && s.Interval >= r.latest.FaultInterval {
			r.latest.addFault(s.Interval, s.Interval+1)
		}
	} else if step.reading, step.err = f.convertSample(s.sample, next); step.err == nil && s.isContradicted {
		step.err = errContradicted
	} else if step.err == nil {
		step.err = addRemedy(f.client.CheckReading(step.reading))
	}
	if s.Interval >= f.savedInterval { // Reading a file again costs no write.
		step.checkpoint = f.encodeCheckpoint()
	}
	return step
}

func (f *feeder) performSteps(ctx context.Context, steps []fileStep) error {
	for _, step := range steps {
		if step.err != nil && (step.checkpoint == nil || errors.Is(step.err, meter.ErrEvicted)) {
			continue
		}
		closeTime := f.timing.CloseTime(step.reading.Interval)
		if err := waitUntil(ctx, func() bool { return !f.readClocks().Wall.Before(closeTime) }); err != nil {
			return err
		}
		checkpoint := prependStoredRows(step.checkpoint, step.rows)
		if err := f.reportError(step.position, f.storage.saveCheckpoint(checkpoint, func() error {
			if step.err != nil {
				return nil
			}
			step.reading.HasOwnTimestamp = true
			return f.client.Record(step.reading)
		})); err != nil {
			return err
		}
	}
	return nil
}
