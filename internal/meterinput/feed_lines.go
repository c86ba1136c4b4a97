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
	input  *timedInput
	reader *bufio.Reader
	// idleAt is a time at which the input had no line. A line may have waited since then, during a pause.
	idleAt time.Time
	lineStamps
	filter cumulativeFilter
}

// timedInput bounds the age of its data. A read that leaves room in its buffer has emptied the input.
type timedInput struct {
	reader io.Reader
	// writtenAfter precedes the data of the last Read, and emptiedAfter that of the next.
	writtenAfter, emptiedAfter time.Time
}

func (t *timedInput) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	size, err := t.reader.Read(buffer)
	if t.writtenAfter = t.emptiedAfter; size < len(buffer) {
		t.emptiedAfter = startedAt
	}
	return size, err
}

// feedLines records one reading per line of input, until its end. It continues after a bad line.
func (f *feeder) feedLines(ctx context.Context, input io.Reader) error {
	l := &lineFeeder{
		feeder: f, input: &timedInput{reader: input}, idleAt: time.Now(), filter: cumulativeFilter{feeder: f},
	}
	l.reader = bufio.NewReaderSize(l.input, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		position := fmt.Sprint("line ", lineNumber)
		line, err := l.readLine(ctx)
		switch {
		case errors.Is(err, io.EOF):
			return l.settleWaitingLines(false)
		case errors.Is(err, errInputEnded):
			lineNumber, err = lineNumber-1, nil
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

// recordLine records the reading of line.
func (l *lineFeeder) recordLine(line string) error {
	reading, err := l.parseLine(line)
	if err != nil {
		return err
	}
	// A statement uses up no interval, so it needs no stamp, and is void if the interval gets a reading.
	if reading.Outage > 0 && l.hasClosed(reading.Interval) {
		if err := l.client.RecordOutage(reading.Interval); err != nil {
			return err
		}
	}
	reactiveErr := l.dropInvalidVarh(&reading)
	if reading.ClosedAt == 0 {
		err = l.stampLine(reading)
	} else {
		err = l.recordStampedLine(reading, true)
	}
	return addRemedy(cmp.Or(err, reactiveErr))
}

// hasClosed reports whether interval has closed by the system clock or the center's time.
func (l *lineFeeder) hasClosed(interval uint32) bool {
	centerTime, found := l.client.EstimateCenterTime()
	return l.timing.IntervalAt(l.readClocks().Wall) > interval || found && l.timing.IntervalAt(centerTime) > interval
}

// isTimely reports whether the stamp of reading is near its close, by the system clock or the center's time. The source
// may have its own clock, while the system clock is wrong.
func (l *lineFeeder) isTimely(reading meter.Reading, now meter.Time) bool {
	agreesWithStamp := func(present time.Time) bool {
		delay := present.Sub(l.timing.CloseTime(reading.Interval)) - (now.Monotonic - reading.ClosedAt)
		return -l.timing.Interval/2 <= delay && delay <= l.getTolerance()
	}
	centerTime, found := l.client.EstimateCenterTime()
	return agreesWithStamp(now.Wall) || found && agreesWithStamp(centerTime)
}

// recordStampedLine records reading. Unless its line has the field closed_at_s, its stamp must be near its close.
func (l *lineFeeder) recordStampedLine(reading meter.Reading, hasField bool) error {
	now := l.readClocks()
	switch age := now.Wall.Sub(l.timing.CloseTime(reading.Interval)); {
	case l.isTimely(reading, now):
	case age > l.getTolerance() && l.client.HasReading(reading.Interval):
		// A line that is resent after a reboot has the stamp of another timer. It must not replace a held reading.
		return l.client.CheckReading(reading)
	case hasField:
	case age > 0:
		return fmt.Errorf("%w, and it arrives %s after its close", errNoStamp, age.Round(time.Second))
	default:
		return fmt.Errorf("%w: it closes in %s; interval_start must be that of an interval that has closed",
			meter.ErrFuture, -age.Round(time.Second))
	}
	return l.filter.recordReading(reading)
}

// readLine returns the next line, trimmed. It observes ctx and advances idleAt while it blocks.
func (l *lineFeeder) readLine(ctx context.Context) (string, error) {
	var line string
	result := make(chan error, 1)
	go func() {
		content, err := l.reader.ReadSlice('\n')
		isEnd := errors.Is(err, io.EOF) || errors.Is(err, errInputEnded)
		if line = string(content); isEnd && strings.TrimSpace(line) != "" {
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
			if l.input.writtenAfter.After(l.idleAt) {
				l.idleAt = l.input.writtenAfter
			}
			return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")), err
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(idleCheckPeriod):
			l.idleAt = startedAt
		}
	}
}
