package meterinput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"go.bug.st/serial"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/meter"
)

const (
	p1BaudRate  = 115_200
	reopenDelay = time.Second
	// telegramQueueSize keeps arrival times exact while a commit blocks the consumer.
	telegramQueueSize = 64
)

var (
	errNoReactiveRegisters = errors.New("reactive energy: the telegram lacks the registers 3.8 and 4.8, or 5.8 " +
		"to 8.8, in kvarh or varh and for all tariffs")
	errReactiveSpan = errors.New("reactive energy: its registers were not accepted at its start or its close")
)

// p1Result is a telegram, or why there is none.
type p1Result struct {
	telegram dsmr.Telegram
	clocks   meter.Time
	err      error
}

// p1Feeder passes the telegrams of one port to a feeder.
type p1Feeder struct {
	*feeder
	// reactive is nil unless the meter measures reactive energy.
	active, reactive *registerSource
	// quietUntil limits the refusals of telegrams, which arrive every second, to one per interval.
	quietUntil time.Duration
}

// registerSource turns the registers of one quantity into readings.
type registerSource struct {
	sampler telegramSampler
	store   registerStore
}

func (p *Process) newRegisterSource(storageKey uint64) (*registerSource, error) {
	timing := p.Config.Deployment.Timing
	// A lower MaxReadingWh bounds an interval's energy, and says nothing about a short peak within it.
	maxWhPerSecond := float64(max(p.Config.MaxReadingWh, meter.DefaultMaxReadingWh)) / timing.Interval.Seconds()
	s := &registerSource{store: registerStore{storage: p.Config.Storage, key: storageKey}}
	s.sampler = telegramSampler{
		timing: timing, checker: registerChecker{maxWhPerSecond: maxWhPerSecond, saved: &s.store.saved},
	}
	if p.AcceptsRegisters {
		return s, nil
	}
	return s, s.store.loadRegisters()
}

// addTelegram is that of the sampler, except that the error may also be one for which isStopped holds.
func (s *registerSource) addTelegram(telegram dsmr.Telegram, readAt time.Duration) (*meter.Reading, error) {
	next := &arrival{Telegram: telegram, readAt: readAt}
	reading, err := s.sampler.addTelegram(next)
	if err := s.store.saveRegisters(next, s.sampler.checker.registers); err != nil {
		return nil, err
	}
	return reading, err
}

func (p *Process) newP1Feeder(f *feeder) (_ *p1Feeder, err error) {
	p1 := &p1Feeder{feeder: f}
	if p1.active, err = p.newRegisterSource(savedRegistersKey); err == nil && f.hasReactive {
		p1.reactive, err = p.newRegisterSource(savedReactiveRegistersKey)
	}
	return p1, err
}

func (p *p1Feeder) feedTelegrams(ctx context.Context, input io.Reader) error {
	err := p.feedStream(ctx, input)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// feedPort reads the port at path until ctx is done. It reopens a port that fails, as when
// its cable is unplugged, because the meter must keep answering share requests.
func (p *p1Feeder) feedPort(ctx context.Context, path string) error {
	port, opened, err := openPort(path)
	if err != nil {
		return fmt.Errorf("P1 port: %w", err)
	}
	for ; ctx.Err() == nil; port, opened, err = openPort(path) {
		if err == nil {
			portCtx, cancel := context.WithCancelCause(ctx)
			go watchPath(portCtx, path, opened, cancel)
			err = p.feedStream(portCtx, port)
			cancel(nil)
			_ = port.Close() // Nothing was written to it.
		}
		if ctx.Err() != nil || isStopped(err) {
			return err
		}
		p.reportFault(p.readClocks(), fmt.Errorf("read %s: %w", path, err))
		time.Sleep(reopenDelay)
	}
	return ctx.Err()
}

// watchPath calls cancel once path no longer names opened, as after a restart of a pipe's writer.
func watchPath(ctx context.Context, path string, opened fs.FileInfo, cancel context.CancelCauseFunc) {
	for ; ctx.Err() == nil; time.Sleep(reopenDelay) {
		if current, err := os.Stat(path); err != nil || !os.SameFile(opened, current) {
			cancel(errors.New("the port was removed or replaced"))
		}
	}
}

func openPort(path string) (port io.ReadCloser, info fs.FileInfo, err error) {
	switch info, err = os.Stat(path); {
	case err != nil:
	case info.Mode()&fs.ModeNamedPipe != 0:
		port, err = os.OpenFile(path, os.O_RDWR, 0) // As a writer too, it neither waits for one nor ends with it.
	case info.Mode()&fs.ModeCharDevice == 0:
		err = fmt.Errorf("%s is neither a serial port nor a pipe; a recording has no arrival times", path)
	default:
		if port, err = serial.Open(path, &serial.Mode{BaudRate: p1BaudRate}); err != nil {
			err = fmt.Errorf("open %s: %w", path, err)
		}
	}
	return port, info, err
}

// feedStream records readings until input, ctx or the storage gives an error.
func (p *p1Feeder) feedStream(ctx context.Context, input io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan p1Result, telegramQueueSize)
	go p.readTelegrams(ctx, input, results)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(maxTelegramGap):
			p.reportFault(p.readClocks(), fmt.Errorf("no telegram for %s; check the cable", maxTelegramGap))
		case result := <-results:
			if errors.Is(result.err, dsmr.ErrInvalid) {
				p.reportFault(result.clocks, result.err)
			} else if result.err != nil {
				return result.err
			} else if err := p.addTelegram(result.telegram, result.clocks); err != nil {
				return err
			}
		}
	}
}

func (p *p1Feeder) readTelegrams(ctx context.Context, input io.Reader, results chan<- p1Result) {
	var stamper telegramStamper
	for reader, isLast := dsmr.NewReader(input, p.location), false; !isLast; {
		telegram, err := reader.ReadTelegram()
		if errors.Is(err, errInputEnded) {
			continue
		}
		isLast = err != nil && !errors.Is(err, dsmr.ErrInvalid)
		for _, result := range stamper.addResult(p1Result{telegram, p.readClocks(), err}, isLast) {
			select {
			case results <- result:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (p *p1Feeder) addTelegram(telegram dsmr.Telegram, now meter.Time) error {
	// The meter holds the readings of a wrong clock, DST flag or time zone, so the system clock is not consulted.
	clock := meter.SourceClock{
		ID: telegram.Model + " " + telegram.EquipmentID, Time: telegram.Time, ReadAt: now.Monotonic,
	}
	if err := p.reportError("P1", p.client.ObserveSourceClock(clock)); err != nil {
		return err
	}
	for _, interval := range p.listOutages(p.active.sampler.latest, &telegram) {
		if err := p.reportError("P1", p.client.RecordOutage(interval)); err != nil {
			return err
		}
	}
	reading, err := p.active.addTelegram(telegram, now.Monotonic)
	var reactiveErr error
	if p.reactive != nil {
		reactiveErr = p.addReactive(telegram, now.Monotonic, reading)
	}
	if err := errors.Join(err, reactiveErr); isStopped(err) {
		return err
	} else if reading == nil {
		if err != nil {
			p.reportFault(now, err)
		}
		return nil
	}
	if err == nil {
		err = cmp.Or(p.client.Record(*reading), reactiveErr)
	}
	return p.reportError(p.formatPosition(reading.Interval), addRemedy(err))
}

// addReactive passes telegram to p.reactive, and sets the Varh of reading, which may be nil, if both quantities were
// measured between the same two telegrams. A fault of a reactive register so never costs the active energy.
func (p *p1Feeder) addReactive(telegram dsmr.Telegram, readAt time.Duration, reading *meter.Reading) error {
	if telegram.ImportVarh == nil {
		return errNoReactiveRegisters
	}
	telegram.ImportWh, telegram.ExportWh = telegram.ImportVarh, telegram.ExportVarh
	telegram.Power = telegram.ReactivePower
	reactive, err := p.reactive.addTelegram(telegram, readAt)
	switch {
	case err != nil:
		return fmt.Errorf("reactive energy: %w", err)
	case reading == nil:
	case reactive == nil || reactive.ClosedAt != reading.ClosedAt || reactive.Duration != reading.Duration:
		return errReactiveSpan
	default:
		reading.Varh = &reactive.Wh
		return p.dropInvalidVarh(reading)
	}
	return nil
}

func (p *p1Feeder) reportFault(now meter.Time, err error) {
	if now.Monotonic >= p.quietUntil {
		p.quietUntil = now.Monotonic + p.timing.Interval
		p.handleRefusal(fmt.Errorf("P1: %w", err))
	}
}
