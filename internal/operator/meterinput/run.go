package meterinput

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/meter"
)

// Process is a meter with its source of readings and its event log.
type Process struct {
	Config meter.Config
	Socket *net.UDPConn
	// ReadingsPath names a CSV file. If it is empty, lines are read from Input.
	ReadingsPath string
	// Location applies to the file's times that have no UTC offset.
	Location *time.Location
	Input    io.Reader
	// IsRegister means that the source gives cumulative registers. They restart from
	// zero at RolloverWh, unless that is zero.
	IsRegister bool
	RolloverWh int64
	// Output receives one JSON object per event.
	Output io.Writer
	// ExitWhenDone ends Run once every reading of the source is settled. A share
	// holder that exits can no longer answer.
	ExitWhenDone bool
}

// Run runs the meter until ctx is done or an error occurs.
func (p *Process) Run(ctx context.Context) (err error) {
	log := &eventLog{encoder: json.NewEncoder(p.Output), timing: p.Config.Deployment.Timing}
	client, err := meter.NewClient(p.Config, p.Socket, log.writeEvent)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return client.Run(ctx) })
	group.Go(func() error {
		err := p.feedReadings(ctx, p.newFeeder(client), log)
		if p.ExitWhenDone {
			cancel()
		}
		return err
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (p *Process) feedReadings(ctx context.Context, feeder *feeder, log *eventLog) (err error) {
	var firstRefusal error
	handleRefusal := func(err error) {
		if firstRefusal == nil {
			firstRefusal = err
		}
		log.writeEvent(meter.Event{Kind: meter.EventRefused, Err: err})
	}
	if p.ReadingsPath != "" {
		err = feeder.feedFile(ctx, p.ReadingsPath, handleRefusal)
	} else {
		err = feeder.feedLines(ctx, p.Input, handleRefusal)
	}
	if err != nil || !p.ExitWhenDone {
		return err
	}
	return errors.Join(feeder.waitUntilSettled(ctx), firstRefusal)
}

type eventLog struct {
	mutex   sync.Mutex
	encoder *json.Encoder
	timing  meter.Timing
}

func (l *eventLog) writeEvent(event meter.Event) {
	line := struct {
		Event         string    `json:"event"`
		IntervalStart time.Time `json:"interval_start,omitzero"`
		Reason        string    `json:"reason,omitempty"`
	}{Event: event.Kind.String()}
	if event.Interval != 0 {
		line.IntervalStart = l.timing.StartTime(event.Interval)
	}
	if event.Err != nil {
		line.Reason = event.Err.Error()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.encoder.Encode(line); err != nil {
		slog.Error("write meter event", "event", line.Event, "error", err)
	}
}
