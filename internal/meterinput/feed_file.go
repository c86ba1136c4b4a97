package meterinput

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/meter"
)

// A file may have one invalid row, and more at this rate. Beyond that its
// unit or layout is wrong, and its other rows would be misread too.
const rowsPerInvalidRow = 100

// fileStep is what a row does once its interval has closed.
type fileStep struct {
	position string
	reading  meter.Reading
	// err is why the row has no reading, and reactiveErr why its reading has no reactive energy.
	err, reactiveErr error
}

// feedFile records the readings of the file at path as their intervals close. It skips
// isolated invalid rows, and rows older than the meter's history, so that a long file can
// be resumed. If more rows are invalid, it records nothing.
func (f *feeder) feedFile(ctx context.Context, path string) error {
	samples, rowErrors, err := f.readFile(path)
	if err != nil {
		return err
	}
	carrier := fractionCarrier{checkReading: f.client.CheckReading}
	steps := make([]fileStep, len(samples))
	for index, s := range samples {
		step := fileStep{position: fmt.Sprintf("%s row %d", path, s.rowNumber), err: s.err}
		if step.err == nil {
			step.reading = carrier.roundSample(s)
			step.reactiveErr = addRemedy(f.dropInvalidVarh(&step.reading))
			step.err = addRemedy(f.client.CheckReading(step.reading))
		}
		steps[index] = step
	}
	refusals, err := listRefusals(path, steps, rowErrors)
	if err != nil {
		return fmt.Errorf("%w; nothing was recorded", err)
	}
	if err := f.checkNotCumulative(samples); err != nil {
		return fmt.Errorf("%s: %w; nothing was recorded", path, err)
	}
	for _, refusal := range refusals {
		f.handleRefusal(refusal)
	}
	return f.performSteps(ctx, steps)
}

// listRefusals returns an error for each row without a reading, or fails if there are too many.
func listRefusals(path string, steps []fileStep, rowErrors []error) (refusals []error, err error) {
	rowCount := len(steps) + len(rowErrors)
	var validCount, evictedCount int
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
			if validCount++; step.reactiveErr != nil { // Many such rows mean a wrong unit, or a register.
				rowErrors = append(rowErrors, fmt.Errorf("%s: %w", step.position, step.reactiveErr))
			}
		case errors.Is(step.err, errDisputedRow): // rowErrors has its error.
		case errors.Is(step.err, meter.ErrEvicted):
			evictedCount++
		case errors.Is(step.err, meter.ErrNoSupply), errors.Is(step.err, errSparseRow),
			errors.Is(step.err, errPartialRow):
			refusals = append(refusals, fmt.Errorf("%s: %w", step.position, step.err))
		default:
			rowErrors = append(rowErrors, fmt.Errorf("%s: %w", step.position, step.err))
		}
	}
	switch hasValidRow := validCount+evictedCount+len(refusals) > 0; {
	case len(rowErrors) > 1+rowCount/rowsPerInvalidRow || len(rowErrors) > 0 && !hasValidRow:
		return nil, fmt.Errorf("%w (invalid rows: %d of %d)", rowErrors[0], len(rowErrors), rowCount)
	case evictedCount > 0:
		refusals = append(refusals, fmt.Errorf("%s: skipped %d rows: %w", path, evictedCount, meter.ErrEvicted))
	}
	return append(rowErrors, refusals...), nil
}

// performSteps records each reading at its close, and returns once all are settled. The meter stamps a row by the wall
// clock, and would hold or refuse it for ever if that was wrong. So after a step of that clock, every row is recorded
// again, and a row that the meter finds too old waits for such a step unless f.exitsWhenDone.
func (f *feeder) performSteps(ctx context.Context, steps []fileStep) error {
	steps = slices.DeleteFunc(steps, func(step fileStep) bool {
		return step.err != nil && !errors.Is(step.err, meter.ErrNoSupply)
	})
	origin, nextIndex, visitedCount, hasOldRow := f.readClocks(), 0, 0, false
	for ctx.Err() == nil {
		now := f.readClocks()
		clockStep := now.Wall.Sub(origin.Wall) - (now.Monotonic - origin.Monotonic)
		if clockStep.Abs() > minStampTolerance/2 {
			origin, nextIndex, hasOldRow = now, 0, false
		}
		if nextIndex == len(steps) && f.client.PendingCount() == 0 && (!hasOldRow || f.exitsWhenDone) {
			return nil
		} else if nextIndex == len(steps) || now.Wall.Before(f.timing.CloseTime(steps[nextIndex].reading.Interval)) {
			time.Sleep(pollPeriod)
			continue
		}
		err := f.performStep(steps[nextIndex])
		isOld := errors.Is(err, meter.ErrEvicted)
		if isOld {
			err = fmt.Errorf("%w; the other rows of that age are skipped too", err)
		}
		// A repeated row needs no second refusal.
		if nextIndex >= visitedCount && (!isOld || !hasOldRow) || isStopped(err) {
			if err := f.reportError(steps[nextIndex].position, err); err != nil {
				return err
			}
		}
		nextIndex++
		visitedCount, hasOldRow = max(visitedCount, nextIndex), hasOldRow || isOld
	}
	return ctx.Err()
}

// performStep records the reading of step or, if the row was refused for its outage, only that outage.
func (f *feeder) performStep(step fileStep) error {
	if step.err != nil {
		return f.client.RecordOutage(step.reading.Interval)
	}
	return f.client.Record(step.reading)
}
