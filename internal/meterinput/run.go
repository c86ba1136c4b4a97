package meterinput

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/meter"
)

// StandardInputPath is the Process.P1Path that selects Process.Input.
const StandardInputPath = "-"

// Process is a meter with its source of readings and its event log.
type Process struct {
	Config meter.Config
	Socket *net.UDPConn
	// ReadingsPath names a CSV file, and P1Path a serial port or a pipe of DSMR telegrams.
	// If both are empty, lines are read from Input.
	ReadingsPath, P1Path string
	// Location applies to the times of telegrams, and to a file's times that have no UTC offset.
	Location *time.Location
	Input    io.Reader
	// AcceptsRegisters ignores the stored registers of the P1 meter.
	AcceptsRegisters bool
	// IsNotCumulative states that the values of lines or a file are no register, however they run.
	IsNotCumulative bool
	// ReadClocks is ReadSystemClocks, except in tests.
	ReadClocks func() meter.Time
	// Output receives one JSON object per event.
	Output io.Writer
	// ExitWhenDone ends Run once every reading of the source is settled. A share
	// holder that exits can no longer answer.
	ExitWhenDone bool
}

// ReadSystemClocks returns the wall clock, and the timer that time synchronization cannot adjust.
func ReadSystemClocks() meter.Time {
	return meter.Time{Wall: time.Now().Round(0), Monotonic: meter.ReadRawTimer()}
}

// Run runs the meter until ctx is done or an error occurs.
func (p *Process) Run(ctx context.Context) (err error) {
	log := &eventLog{output: p.Output, timing: p.Config.Deployment.Timing}
	defer log.flush()
	if err := purgeRegisterCheckpoint(p.Config.Storage); err != nil {
		return err
	}
	p.Config.Storage = &lockedStorage{storage: p.Config.Storage}
	p.Config.Timeline.HasSourceClock = p.P1Path != ""
	client, err := meter.NewClient(p.Config, p.Socket, log.writeEvent)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return client.Run(ctx) })
	group.Go(func() error {
		err := p.feedReadings(ctx, client, log)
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

func (p *Process) feedReadings(ctx context.Context, client *meter.Client, log *eventLog) error {
	var firstRefusal error
	handleRefusal := func(err error) {
		if firstRefusal == nil {
			firstRefusal = err
		}
		log.writeEvent(meter.Event{Kind: meter.EventRefused, Err: err})
	}
	if !p.ExitWhenDone {
		p.Input = &followedInput{ctx: ctx, input: p.Input, handleEnd: func() {
			log.writeLine(eventLine{Event: "input_ended", Reason: errInputEnded.Error()})
		}}
	}
	if err := p.Feed(ctx, client, handleRefusal); err != nil || !p.ExitWhenDone {
		return err
	}
	return errors.Join(waitUntil(ctx, func() bool { return client.PendingCount() == 0 }), firstRefusal)
}
