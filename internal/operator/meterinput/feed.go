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
	samplePeriod = 50 * time.Millisecond
	maxLineSize  = 4096
)

// feeder passes readings to a client.
type feeder struct {
	client *meter.Client
	timing meter.Timing
	origin time.Time
	clock  clockMonitor
}

// newFeeder returns a feeder for client.
func newFeeder(client *meter.Client, timing meter.Timing) *feeder {
	return &feeder{client: client, timing: timing, origin: time.Now()}
}

// feedFile records the readings of the file at path as their intervals close. It records
// nothing if the meter would refuse one of them, except that it skips those
// older than the meter's history, so that a long file can be resumed.
func (f *feeder) feedFile(ctx context.Context, path string, readings []FileReading, handleRefusal func(error)) error {
	evictedCount := 0
	for _, reading := range readings {
		if err := f.client.CheckReading(reading.Reading); errors.Is(err, meter.ErrEvicted) {
			evictedCount++
		} else if err != nil {
			return fmt.Errorf("%s row %d: %w", path, reading.RowNumber, err)
		}
	}
	if evictedCount > 0 {
		handleRefusal(fmt.Errorf("%s: skipped %d rows: %w", path, evictedCount, meter.ErrEvicted))
	}
	for _, reading := range readings[evictedCount:] {
		if err := f.recordAfterClose(ctx, reading.Reading); errors.Is(err, meter.ErrEvicted) {
			handleRefusal(fmt.Errorf("%s row %d: %w", path, reading.RowNumber, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// feedLines records one reading per line of input, until its end. It passes the
// error for a bad line to handleRefusal, and continues with the next.
func (f *feeder) feedLines(ctx context.Context, input io.Reader, handleRefusal func(error)) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		if hasLine, err := f.scanLine(ctx, scanner); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		} else if !hasLine {
			return nil
		}
		line := strings.TrimSpace(scanner.Text())
		if line == "" || line == "interval_start,wh" || line == "interval_start,wh,duration_s" {
			continue
		}
		if strings.Contains(strings.ToLower(line), "wh") {
			// The lines below a header such as interval_start,kwh would be misread.
			return fmt.Errorf("line %d: header is %.60q, expected interval_start,wh; pass a CSV file with --readings",
				lineNumber, line)
		}
		reading, err := parseLine(line, f.timing, f.clock.measureDuration)
		if err == nil {
			err = f.client.Record(reading)
		}
		if errors.Is(err, meter.ErrDuration) && strings.Count(line, ",") == 1 {
			err = fmt.Errorf("%w; without duration_s, only the time that this process observed counts", err)
		}
		if errors.Is(err, meter.ErrStorage) || errors.Is(err, meter.ErrNoKey) {
			return err
		} else if err != nil {
			handleRefusal(fmt.Errorf("line %d: %w", lineNumber, err))
		}
	}
}

// scanLine is scanner.Scan, but samples the clocks and observes ctx while it blocks.
func (f *feeder) scanLine(ctx context.Context, scanner *bufio.Scanner) (hasLine bool, err error) {
	result := make(chan bool, 1)
	go func() { result <- scanner.Scan() }()
	for {
		f.sampleClocks()
		select {
		case hasLine := <-result:
			f.sampleClocks()
			if errors.Is(scanner.Err(), bufio.ErrTooLong) {
				return false, fmt.Errorf("longer than %d bytes", maxLineSize)
			}
			return hasLine, scanner.Err()
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(samplePeriod):
		}
	}
}

func (f *feeder) sampleClocks() {
	instant := time.Now()
	f.clock.addSample(meter.Time{Wall: instant.Round(0), Monotonic: instant.Sub(f.origin)})
}

func (f *feeder) recordAfterClose(ctx context.Context, reading meter.Reading) error {
	closeTime := f.timing.CloseTime(reading.Interval)
	if err := waitUntil(ctx, func() bool { return !time.Now().Before(closeTime) }); err != nil {
		return err
	}
	return f.client.Record(reading)
}

// waitUntilSettled returns once every recorded reading has had its final event.
func (f *feeder) waitUntilSettled(ctx context.Context) error {
	return waitUntil(ctx, func() bool { return f.client.PendingCount() == 0 })
}

func waitUntil(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil && !isDone() {
		time.Sleep(samplePeriod)
	}
	return ctx.Err()
}
