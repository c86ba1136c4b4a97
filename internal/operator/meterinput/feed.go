package meterinput

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	samplePeriod = 50 * time.Millisecond
	maxLineSize  = 4096
)

var errLongLine = fmt.Errorf("longer than %d bytes", maxLineSize)

// recorder is the part of meter.Client that takes readings.
type recorder interface {
	CheckReading(meter.Reading) error
	Record(meter.Reading) error
	PendingCount() int
}

// feeder passes readings to a client.
type feeder struct {
	format
	converter
	client recorder
	origin time.Time
	clock  clockMonitor
}

func (p *Process) newFeeder(client recorder) *feeder {
	f := &feeder{
		format:    format{p.Config.Deployment.Timing, p.Location, p.IsRegister},
		converter: &fractionCarrier{checkReading: client.CheckReading}, client: client, origin: time.Now(),
	}
	if p.IsRegister {
		f.converter = &registerSubtractor{
			rolloverWh: p.RolloverWh, maxReadingWh: cmp.Or(p.Config.MaxReadingWh, meter.DefaultMaxReadingWh),
		}
	}
	return f
}

// feedFile records the readings of the file at path as their intervals close. It records
// nothing if the meter would refuse one of them. It skips those older than the meter's
// history, so that a long file can be resumed, outages, and the gaps and resets of a register.
func (f *feeder) feedFile(ctx context.Context, path string, handleRefusal func(error)) error {
	samples, err := f.readFile(path)
	if err != nil {
		return err
	}
	var readings []fileSample
	evictedCount := 0
	for _, s := range samples {
		if s.Reading, err = f.convertSample(s.sample); err == nil {
			err = f.client.CheckReading(s.Reading)
		}
		switch {
		case err == nil:
			readings = append(readings, s)
		case errors.Is(err, meter.ErrEvicted):
			evictedCount++
		case errors.Is(err, errRegisterGap), errors.Is(err, errRegisterReset), errors.Is(err, meter.ErrNoSupply):
			handleRefusal(fmt.Errorf("%s row %d: %w", path, s.rowNumber, err))
		case !errors.Is(err, errBaseline):
			return fmt.Errorf("%s row %d: %w", path, s.rowNumber, addRemedy(err))
		}
	}
	if evictedCount > 0 {
		handleRefusal(fmt.Errorf("%s: skipped %d rows: %w", path, evictedCount, meter.ErrEvicted))
	}
	for _, reading := range readings {
		if err := f.recordAfterClose(ctx, reading.Reading); errors.Is(err, meter.ErrEvicted) ||
			errors.Is(err, meter.ErrFuture) {
			handleRefusal(fmt.Errorf("%s row %d: %w", path, reading.rowNumber, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func addRemedy(err error) error {
	if errors.Is(err, meter.ErrOutOfRange) {
		return fmt.Errorf("%w; pass --register for a cumulative register, or raise --max-reading-wh", err)
	}
	return err
}

// feedLines records one reading per line of input, until its end. It passes the
// error for a bad line to handleRefusal, and continues with the next.
func (f *feeder) feedLines(ctx context.Context, input io.Reader, handleRefusal func(error)) error {
	reader := bufio.NewReaderSize(input, maxLineSize)
	for lineNumber := 1; ; lineNumber++ {
		line, err := f.readLine(ctx, reader)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errLongLine):
		case err != nil:
			return fmt.Errorf("line %d: %w", lineNumber, err)
		case headerPattern.MatchString(line):
			if err := f.checkHeader(line); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
		case line != "":
			err = f.recordLine(line)
		}
		if errors.Is(err, meter.ErrStorage) || errors.Is(err, meter.ErrNoKey) {
			return err
		} else if err != nil && !errors.Is(err, errBaseline) {
			handleRefusal(fmt.Errorf("line %d: %w", lineNumber, addRemedy(err)))
		}
	}
}

func (f *feeder) recordLine(line string) error {
	s, err := f.parseLine(line, f.clock.measureDuration)
	if err == nil {
		s.Reading, err = f.convertSample(s)
	}
	if err == nil {
		err = f.client.Record(s.Reading)
	}
	if errors.Is(err, meter.ErrDuration) && len(splitLine(line)) <= slices.Index(f.listLineFields(), "duration_s") {
		return fmt.Errorf("%w; without duration_s, only the time that this process observed counts", err)
	}
	return err
}

// readLine returns the next line, trimmed. It samples the clocks and observes ctx while it blocks.
func (f *feeder) readLine(ctx context.Context, reader *bufio.Reader) (string, error) {
	var line string
	result := make(chan error, 1)
	go func() {
		content, isPrefix, err := reader.ReadLine()
		for line = string(content); isPrefix; err = errLongLine {
			_, isPrefix, _ = reader.ReadLine() // The next call gets any error again.
		}
		result <- err
	}()
	for {
		f.sampleClocks()
		select {
		case err := <-result:
			f.sampleClocks()
			return strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")), err
		case <-ctx.Done():
			return "", ctx.Err()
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
