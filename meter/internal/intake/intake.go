// Package intake takes a reading from Meter.Record through the gate into the history and the outbox, and encrypts it.
//
// Invariant: a reading is encrypted only under an epoch that was confirmed recently enough that no unknown roster can
// govern its interval. Under any other epoch it would be lost, because a meter never encrypts an interval twice.
package intake

import (
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/meter/internal/anchor"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/retention"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/supply"
	"fogsum.example/fogsum/meter/internal/transmit"
)

// Package meter documents these errors.
var (
	ErrOutOfRange = errors.New("reading is out of range")
	ErrConflict   = errors.New("reading conflicts with an earlier one")
	ErrDuration   = errors.New("reading does not cover one interval")
	ErrNoSupply   = errors.New("reading covers an outage")
)

var errSuperseded = errors.New(
	"the center's time did not confirm the reading, and a later one has the same interval")

// A reading's duration may differ from Timing.Interval by one part in durationToleranceDivisor.
const durationToleranceDivisor = 10

// Reading is meter.Reading.
type Reading struct {
	Interval uint32
	Wh       int64
	Varh     *int64
	Duration time.Duration
	Outage   time.Duration
	ClosedAt time.Duration
}

// getEnergy returns the values of r, which must be in range.
func (r *Reading) getEnergy() state.Energy {
	if r.Varh == nil {
		return state.Energy{Wh: int32(r.Wh)}
	}
	return state.Energy{Wh: int32(r.Wh), Varh: int32(*r.Varh), HasVarh: true}
}

// Components are the parts of the meter that a reading passes.
type Components struct {
	*device.Device
	Directory   *membership.Directory
	History     *history.History
	Gate        *gate.Gate
	Outbox      *outbox.Outbox
	Link        *link.Link
	Transmitter *transmit.Transmitter
	Rosters     *rosterclient.Client
	Anchors     *anchor.Fetcher
	Eraser      *retention.Eraser
	Supply      *supply.Sender
}

// Intake owns only the pacing of a backlog's encryption.
type Intake struct {
	Components
	maxReadingWh int64
	batch        encryptionBatch
}

// New returns an intake that refuses a reading whose magnitude exceeds maxReadingWh.
func New(components Components, maxReadingWh int64) *Intake {
	return &Intake{Components: components, maxReadingWh: maxReadingWh}
}

// CheckReading is Meter.CheckReading.
func (i *Intake) CheckReading(reading Reading) error {
	length := i.Deployment.Timing.Interval
	if reading.Wh < -i.maxReadingWh || reading.Wh > i.maxReadingWh {
		return fmt.Errorf("%w: expected %d to %d Wh", ErrOutOfRange, -i.maxReadingWh, i.maxReadingWh)
	}
	if reading.Varh != nil && (*reading.Varh < -i.maxReadingWh || *reading.Varh > i.maxReadingWh) {
		return fmt.Errorf("%w: expected %d to %d varh", ErrOutOfRange, -i.maxReadingWh, i.maxReadingWh)
	}
	if earlier, isRecorded := i.History.FindReading(reading.Interval); isRecorded {
		return checkRepeated(reading, earlier)
	}
	// A source's misplaced field can put a reading into Duration or Outage, so the errors omit both.
	switch tolerance := length / durationToleranceDivisor; {
	case reading.Duration < length-tolerance || reading.Duration > length+tolerance:
		return fmt.Errorf("%w: duration is not between %s and %s", ErrDuration, length-tolerance, length+tolerance)
	case reading.Outage < 0 || reading.Outage > reading.Duration/2:
		return fmt.Errorf("%w: outage is not between 0 and half of the duration", ErrNoSupply)
	case i.History.IsEvicted(reading.Interval):
		return fmt.Errorf("%w: interval is %d", history.ErrEvicted, reading.Interval)
	}
	return nil
}

// checkRepeated returns an error if a value of reading contradicts earlier. Errors reach logs, so they never contain a
// reading.
func checkRepeated(reading Reading, earlier state.Energy) error {
	energy := reading.getEnergy()
	if energy.Wh != earlier.Wh || energy.HasVarh && earlier.HasVarh && energy.Varh != earlier.Varh {
		return fmt.Errorf("%w: interval %d has another value", ErrConflict, reading.Interval)
	}
	return nil
}

// Record persists a reading. isNew is false if it repeats an earlier one. The caller must then do no further work,
// because neither the state nor the output may depend on whether the two values are equal.
func (i *Intake) Record(now step.Time, reading Reading, out *step.Output) (isNew bool, _ error) {
	if err := i.CheckReading(reading); err != nil || i.History.HasReading(reading.Interval) {
		return false, err
	}
	if reading.ClosedAt == 0 {
		if err := i.CheckNotFuture(now, reading.Interval); err != nil {
			return false, err
		}
		reading.ClosedAt = now.ConvertToMonotonic(i.Deployment.Timing.CloseTime(reading.Interval))
	} else if lead := reading.ClosedAt - now.Monotonic; lead > i.Gate.GetTolerance() {
		return false, fmt.Errorf("%w: ClosedAt is %s after the present time of the timer", device.ErrFuture, lead)
	}
	if age := now.Monotonic - reading.ClosedAt; age > i.Gate.GetCoverage() { // No later anchor could verify it.
		return false, fmt.Errorf("%w: it closed %s ago", history.ErrEvicted, age.Round(time.Second))
	}
	i.Uptime.Advance(now)
	if isRepeat, err := i.passGate(now, reading, out); isRepeat || err != nil {
		return false, err
	}
	return true, i.Eraser.EvictReadings(now, out)
}

// SampleSourceClock gives the gate a sample of the clock that numbers the readings, whose ID is clock.
func (i *Intake) SampleSourceClock(monotonic time.Duration, instant time.Time, clock uint64) error {
	return i.Store.CommitIfAny(i.Gate.ObserveSource(monotonic, instant, clock))
}

// sampleWallClock is SampleSourceClock for a meter whose wall clock numbers the readings.
func (i *Intake) sampleWallClock(now step.Time) error {
	if i.Gate.HasSourceClock() {
		return nil
	}
	return i.SampleSourceClock(now.Monotonic, now.Wall, 0)
}

// passGate admits or holds a reading whose interval is not in the history, unless it repeats a held one.
func (i *Intake) passGate(now step.Time, reading Reading, out *step.Output) (isRepeat bool, err error) {
	if err := i.sampleWallClock(now); err != nil {
		return false, err
	}
	g := i.Gate
	h := g.CheckReading(reading.Interval, reading.getEnergy(), reading.ClosedAt, i.Uptime.CountIntervals())
	var changes []state.Entry
	if earlier := g.FindReading(h.Interval); earlier != nil {
		if earlier.State == gate.LabelVerified || g.CoversSameTime(earlier, &h) {
			return true, checkRepeated(reading, earlier.Energy)
		}
		_, changes = g.RemoveReadings(func(other *gate.HeldReading) bool { return other.Interval == h.Interval })
		out.AddEvent(step.EventDropped, h.Interval, errSuperseded)
	}
	isNearRoster := i.Directory.IsNearRoster(h.Interval)
	if h.State == gate.LabelVerified && isNearRoster {
		return false, i.admitReadings(now, []gate.HeldReading{h}, changes)
	}
	if err := i.Store.Commit(append(append(changes, g.HoldReading(h)...), i.Uptime.MakeRecord())...); err != nil {
		return false, err
	}
	if h.State.IsContradicted() {
		out.AddEvent(step.EventHeld, h.Interval, g.DescribeClockError(&h))
	}
	if i.Anchors.Expedite(); !isNearRoster {
		i.Rosters.ExpediteAll() // The label is right if the meter has missed whole epochs.
	} else if h.State == gate.LabelUnanchored && i.Directory.FindConfirmedEpoch(h.Interval) == nil {
		i.Rosters.ConfirmAll()
	}
	return false, nil
}

// releaseReadings passes the gate's verified readings to the history, and its verified reports to the outbox.
func (i *Intake) releaseReadings(now step.Time, out *step.Output) error {
	if err := i.sampleWallClock(now); err != nil {
		return err
	}
	released, changes := i.Gate.RemoveReadings(func(h *gate.HeldReading) bool {
		return h.State == gate.LabelVerified && i.Directory.IsNearRoster(h.Interval)
	})
	if len(released) == 0 {
		return nil
	}
	var readings []gate.HeldReading
	var reports []outbox.Report
	for _, h := range released {
		isRecorded := i.History.HasReading(h.Interval)
		switch e := i.Outbox.FindRecordEpoch(h.Report); {
		case e != nil && isRecorded:
			changes = append(changes, state.KindReport.MakeRecord(uint64(h.Interval), h.Report), h.MakeStampRecord())
			reports = append(reports, outbox.NewReport(h.Interval, e))
		case h.IsReturnedReport() || isRecorded || i.History.IsEvicted(h.Interval):
			out.AddEvent(step.EventDropped, h.Interval, history.ErrEvicted)
		default:
			readings = append(readings, h)
		}
	}
	if err := i.admitReadings(now, readings, changes); err != nil {
		return err
	}
	for _, report := range reports {
		i.insertReport(now, report)
	}
	return i.Eraser.EvictReadings(now, out)
}

// admitReadings uses up the intervals of verified readings, in one commit with changes. A single reading is encrypted
// in that commit if its epoch is confirmed. A backlog is left to EncryptWaitingReadings, which pauses.
func (i *Intake) admitReadings(now step.Time, readings []gate.HeldReading, changes []state.Entry) error {
	reports, entries := make([]outbox.Report, len(readings)), make([]history.Reading, len(readings))
	for index, h := range readings {
		var e *membership.Epoch
		if confirmed := i.Directory.FindConfirmedEpoch(h.Interval); len(readings) == 1 &&
			!lacksReactive(confirmed, h.Energy) {
			e = confirmed
		}
		record, err := i.Outbox.MakeRecord(e, h.Interval, h.Energy)
		if err != nil && len(changes) > 0 { // The gate has removed a reading that only the storage still has.
			i.Store.Stop(err)
		}
		if err != nil {
			return err
		}
		reports[index] = outbox.NewReport(h.Interval, e)
		entries[index] = history.Reading{Interval: h.Interval, Energy: h.Energy}
		changes = append(changes, record, h.MakeStampRecord())
	}
	changes = append(changes, i.History.AddReadings(entries)...)
	if err := i.Store.Commit(append(changes, i.Uptime.MakeRecord())...); err != nil {
		return err
	}
	for _, report := range reports {
		i.insertReport(now, report)
	}
	return nil
}

// insertReport adds report, whose record has been committed, and starts the syncs that it needs.
func (i *Intake) insertReport(now step.Time, report outbox.Report) {
	if i.Directory.ObserveReading(report.Interval); report.GetStage() == outbox.Encrypted {
		i.Transmitter.ScheduleFirstAttempt(now, &report)
	}
	i.Outbox.Insert(report)
	i.Rosters.SyncBeforeMove(report.Interval)
	if i.Outbox.GetNewest().Interval == report.Interval && i.Directory.FindConfirmedEpoch(report.Interval) == nil {
		i.Rosters.ConfirmAll()
	}
}
