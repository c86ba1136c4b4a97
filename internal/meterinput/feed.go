package meterinput

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/meter"
)

const pollPeriod = 50 * time.Millisecond

// Recorder is the part of meter.Client that takes readings.
type Recorder interface {
	CheckReading(meter.Reading) error
	Record(meter.Reading) error
	RecordOutage(interval uint32) error
	HasReading(interval uint32) bool
	PendingCount() int
	EstimateCenterTime() (_ time.Time, found bool)
	ObserveSourceClock(meter.SourceClock) error
}

// feeder passes readings to a client.
type feeder struct {
	format
	client        Recorder
	readClocks    func() meter.Time
	handleRefusal func(error)
	exitsWhenDone bool
	// hasRaisedRange means that Config.MaxReadingWh exceeds its default.
	isNotCumulative, hasRaisedRange bool
}

// Feed passes the source's readings to client, until the source ends, ctx is done or the
// source or the storage fails. It calls handleRefusal for each reading that it leaves out.
func (p *Process) Feed(ctx context.Context, client Recorder, handleRefusal func(error)) error {
	f := &feeder{
		format: format{p.Config.Deployment.Timing, p.Location, p.Config.MeasuresReactive}, client: client,
		readClocks: p.ReadClocks, handleRefusal: handleRefusal, exitsWhenDone: p.ExitWhenDone,
		isNotCumulative: p.IsNotCumulative, hasRaisedRange: p.Config.MaxReadingWh > meter.DefaultMaxReadingWh,
	}
	if p.ReadingsPath != "" {
		return f.feedFile(ctx, p.ReadingsPath)
	} else if p.P1Path == "" {
		return f.feedLines(ctx, p.Input)
	}
	p1, err := p.newP1Feeder(f)
	if err != nil {
		return err
	}
	if p.P1Path == StandardInputPath {
		return p1.feedTelegrams(ctx, p.Input)
	}
	return p1.feedPort(ctx, p.P1Path)
}

// reportError returns err if the meter has stopped, and otherwise reports it as a refusal at position.
func (f *feeder) reportError(position string, err error) error {
	if isStopped(err) {
		return err
	} else if err != nil {
		f.handleRefusal(fmt.Errorf("%s: %w", position, err))
	}
	return nil
}

func (f format) formatPosition(interval uint32) string {
	return "interval " + f.timing.StartTime(interval).Format(time.RFC3339)
}

// dropInvalidVarh removes a Varh that is out of range from reading, and returns why. The active energy is then still
// reported, unless the neighborhood needs both.
func (f *feeder) dropInvalidVarh(reading *meter.Reading) error {
	if reading.Varh == nil {
		return nil
	}
	err := f.client.CheckReading(meter.Reading{Varh: reading.Varh})
	if !errors.Is(err, meter.ErrOutOfRange) {
		return nil
	}
	reading.Varh = nil
	return fmt.Errorf("reactive energy: %w", err)
}

func isStopped(err error) bool {
	return errors.Is(err, meter.ErrStorage) || errors.Is(err, meter.ErrNoKey)
}

func addRemedy(err error) error {
	if errors.Is(err, meter.ErrOutOfRange) {
		return fmt.Errorf("%w; a reading is no cumulative register; for a real load, raise --max-reading-wh", err)
	}
	return err
}

func waitUntil(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil && !isDone() {
		time.Sleep(pollPeriod)
	}
	return ctx.Err()
}
