package meterinput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

const pollPeriod = 50 * time.Millisecond

// Recorder is the part of meter.Client that takes readings.
type Recorder interface {
	CheckReading(meter.Reading) error
	Record(meter.Reading) error
}

// feeder passes readings to a client.
type feeder struct {
	format
	converter
	client        Recorder
	storage       *checkpointStorage
	readClocks    func() meter.Time
	handleRefusal func(error)
	// savedInterval is that of the checkpoint that an earlier process left.
	savedInterval uint32
}

// Feed passes the source's readings to client, until the source ends, ctx is done or the
// source or the storage fails. It calls handleRefusal for each reading that it leaves out.
func (p *Process) Feed(ctx context.Context, client Recorder, handleRefusal func(error)) error {
	f := &feeder{
		format:    format{p.Config.Deployment.Timing, p.Location, p.IsRegister || p.P1Path != ""},
		converter: &fractionCarrier{checkReading: client.CheckReading},
		client:    client, storage: p.wrapStorage(), readClocks: p.ReadClocks, handleRefusal: handleRefusal,
	}
	if f.isRegister {
		latest, err := decodeCheckpoint(f.storage.Get(checkpointKey))
		if err != nil {
			return err
		}
		f.savedInterval, f.converter = latest.Interval, &registerSubtractor{
			rolloverWh: p.RolloverWh, maxReadingWh: cmp.Or(p.Config.MaxReadingWh, meter.DefaultMaxReadingWh),
			getCurrentInterval: func() uint32 { return f.timing.IntervalAt(f.readClocks().Wall) }, latest: latest,
		}
	}
	switch {
	case p.ReadingsPath != "":
		return f.feedFile(ctx, p.ReadingsPath)
	case p.P1Path == StandardInputPath:
		return f.feedTelegrams(ctx, p.Input)
	case p.P1Path != "":
		return f.feedPort(ctx, p.P1Path)
	}
	return f.feedLines(ctx, p.Input)
}

// recordSample records the reading of a live source's sample, or returns why there is none.
func (f *feeder) recordSample(s sample, next []energy.Channel) error {
	reading, err := f.convertSample(s, next)
	return f.storage.saveCheckpoint(f.encodeCheckpoint(), func() error {
		if err != nil {
			return err
		}
		return addRemedy(f.client.Record(reading))
	})
}

// reportError returns err if the meter has stopped, and otherwise reports it as a refusal at position.
func (f *feeder) reportError(position string, err error) error {
	if isStopped(err) {
		return err
	} else if err != nil && !errors.Is(err, errSkipped) {
		f.handleRefusal(fmt.Errorf("%s: %w", position, err))
	}
	return nil
}

func isStopped(err error) bool {
	return errors.Is(err, meter.ErrStorage) || errors.Is(err, meter.ErrNoKey)
}

func addRemedy(err error) error {
	if errors.Is(err, meter.ErrOutOfRange) {
		return fmt.Errorf("%w; pass --register for a cumulative register, or raise --max-reading-wh", err)
	}
	return err
}

func waitUntil(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil && !isDone() {
		time.Sleep(pollPeriod)
	}
	return ctx.Err()
}
