package meterinput

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	maxLineSize = 4096
	// minStampTolerance is the meter's tolerance in deployments with short intervals.
	minStampTolerance = 10 * time.Second
)

var (
	errLongLine     = fmt.Errorf("longer than %d bytes", maxLineSize)
	errUnterminated = errors.New("the input ends without a line break, so its last value may be cut off; " +
		"add one if it is complete")
	errNoStamp  = errors.New("the line has no closed_at_s, the seconds on CLOCK_MONOTONIC_RAW at the close")
	errTornLine = errors.New("the header follows a line that was cut off")
)

// feedLines records one reading per line of input, until its end. It continues after a bad line.
func (f *feeder) feedLines(ctx context.Context, input io.Reader) error {
	reader := bufio.NewReaderSize(input, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		position := fmt.Sprint("line ", lineNumber)
		line, err := readLine(ctx, reader)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongLine), errors.Is(err, errUnterminated):
		case err != nil:
			return fmt.Errorf("%s: %w", position, err)
		case isTornLine(line):
			err = errTornLine
		case isHeader(line):
			if err := checkHeader(line); err != nil {
				return fmt.Errorf("%s: %w", position, err)
			}
		case line != "":
			err = f.recordLine(line)
		}
		if err := f.reportError(position, err); err != nil {
			return err
		}
	}
}

// recordLine records the reading of line. Without closed_at_s its arrival is its stamp, so it must be near its close.
func (f *feeder) recordLine(line string) error {
	reading, err := f.parseLine(line)
	if err != nil {
		return err
	}
	now, closeTime := f.readClocks(), f.timing.CloseTime(reading.Interval)
	age, tolerance := now.Wall.Sub(closeTime), max(f.timing.Interval/2, minStampTolerance)
	if centerTime, found := f.client.EstimateCenterTime(); found && centerTime.Sub(closeTime).Abs() <= tolerance &&
		age.Abs() > tolerance {
		age = centerTime.Sub(closeTime) // The source has its own clock, and the system clock is wrong.
	}
	hasCurrentStamp := reading.ClosedAt != 0 && (now.Monotonic-reading.ClosedAt-age).Abs() <= tolerance
	switch isLate := age > tolerance; {
	case isLate && !hasCurrentStamp && f.client.HasReading(reading.Interval):
		// A line that is resent after a reboot has the stamp of another timer. It must not replace a held reading.
		return addRemedy(f.client.CheckReading(reading))
	case reading.ClosedAt != 0:
	case isLate:
		return fmt.Errorf("%w, and it arrives %s after its close", errNoStamp, age.Round(time.Second))
	case -age > f.timing.Interval/2:
		return fmt.Errorf("%w: it closes in %s; interval_start must be that of an interval that has closed",
			meter.ErrFuture, -age.Round(time.Second))
	default:
		reading.ClosedAt = now.Monotonic
	}
	return addRemedy(f.client.Record(reading))
}

// readLine returns the next line, trimmed. It observes ctx while it blocks.
func readLine(ctx context.Context, reader *bufio.Reader) (string, error) {
	var line string
	result := make(chan error, 1)
	go func() {
		content, err := reader.ReadSlice('\n')
		if line = string(content); errors.Is(err, io.EOF) && strings.TrimSpace(line) != "" {
			err = errUnterminated
		}
		for isPrefix := errors.Is(err, bufio.ErrBufferFull); isPrefix; err = errLongLine {
			_, isPrefix, _ = reader.ReadLine() // The next call gets any error again.
		}
		result <- err
	}()
	select {
	case err := <-result:
		return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
