package meterinput

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	maxLineSize     = 4096
	idleCheckPeriod = time.Second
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

// lineFeeder passes the lines of one input to a feeder.
type lineFeeder struct {
	*feeder
	reader *bufio.Reader
	// idleAt is a time at which the input had no line. A line may have waited since then, during a pause.
	idleAt time.Time
	// previous has the interval and the stamp of the last line without closed_at_s.
	previous meter.Reading
}

// feedLines records one reading per line of input, until its end. It continues after a bad line.
func (f *feeder) feedLines(ctx context.Context, input io.Reader) error {
	l := &lineFeeder{feeder: f, reader: bufio.NewReaderSize(input, maxLineSize), idleAt: time.Now()}
	for lineNumber := 1; ; lineNumber++ {
		position := fmt.Sprint("line ", lineNumber)
		line, err := l.readLine(ctx)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongLine), errors.Is(err, errUnterminated):
		case err != nil:
			return fmt.Errorf("%s: %w", position, err)
		case l.isTornLine(line):
			err = errTornLine
		case isHeader(line):
			if err := l.checkHeader(line); err != nil {
				return fmt.Errorf("%s: %w", position, err)
			}
		case line != "":
			err = l.recordLine(line)
		}
		if err := f.reportError(position, err); err != nil {
			return err
		}
	}
}

func (l *lineFeeder) getTolerance() time.Duration { return max(l.timing.Interval/2, minStampTolerance) }

// recordLine records the reading of line. Without closed_at_s its arrival is its stamp, so it must be near its close.
func (l *lineFeeder) recordLine(line string) error {
	reading, err := l.parseLine(line)
	if err != nil {
		return err
	}
	reactiveErr := l.dropInvalidVarh(&reading)
	now, closeTime, hasField := l.readClocks(), l.timing.CloseTime(reading.Interval), reading.ClosedAt != 0
	age, tolerance := now.Wall.Sub(closeTime), l.getTolerance()
	if !hasField {
		reading.ClosedAt = l.estimateArrival(reading, now)
		l.previous = meter.Reading{Interval: reading.Interval, ClosedAt: reading.ClosedAt}
	}
	agreesWithStamp := func(age time.Duration) bool {
		delay := age - (now.Monotonic - reading.ClosedAt)
		return -l.timing.Interval/2 <= delay && delay <= tolerance
	}
	// The source may have its own clock, while the system clock is wrong.
	centerTime, found := l.client.EstimateCenterTime()
	isTimely := agreesWithStamp(age) || found && agreesWithStamp(centerTime.Sub(closeTime))
	switch {
	case isTimely:
	case age > tolerance && l.client.HasReading(reading.Interval):
		// A line that is resent after a reboot has the stamp of another timer. It must not replace a held reading.
		return addRemedy(l.client.CheckReading(reading))
	case hasField:
	case age > 0:
		return fmt.Errorf("%w, and it arrives %s after its close", errNoStamp, age.Round(time.Second))
	default:
		return fmt.Errorf("%w: it closes in %s; interval_start must be that of an interval that has closed",
			meter.ErrFuture, -age.Round(time.Second))
	}
	return addRemedy(cmp.Or(l.client.Record(reading), reactiveErr))
}

// estimateArrival returns the raw timer's value when the line of reading was written. After a stall of this process
// that lies within the stall: one duration after the previous interval's line, which no wrong clock can alter, or
// else where the system clock showed the close.
func (l *lineFeeder) estimateArrival(reading meter.Reading, now meter.Time) time.Duration {
	stall := time.Since(l.idleAt)
	if stall <= l.getTolerance()/2 {
		return now.Monotonic
	}
	arrival := now.Monotonic - now.Wall.Sub(l.timing.CloseTime(reading.Interval))
	if reading.Interval == l.previous.Interval+1 {
		arrival = l.previous.ClosedAt + reading.Duration
	}
	return min(max(arrival, now.Monotonic-stall), now.Monotonic)
}

// readLine returns the next line, trimmed. It observes ctx and advances idleAt while it blocks.
func (l *lineFeeder) readLine(ctx context.Context) (string, error) {
	var line string
	result := make(chan error, 1)
	go func() {
		content, err := l.reader.ReadSlice('\n')
		if line = string(content); errors.Is(err, io.EOF) && strings.TrimSpace(line) != "" {
			err = errUnterminated
		}
		for isPrefix := errors.Is(err, bufio.ErrBufferFull); isPrefix; err = errLongLine {
			_, isPrefix, _ = l.reader.ReadLine() // The next call gets any error again.
		}
		result <- err
	}()
	for {
		// The end of the wait proves nothing: after a pause, the timer can fire before a queued line is read.
		startedAt := time.Now()
		select {
		case err := <-result:
			return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")), err
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(idleCheckPeriod):
			l.idleAt = startedAt
		}
	}
}
