package intake

import (
	"errors"
	"slices"
	"time"

	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

var errNotEnrolled = errors.New("meter is not enrolled for the interval")

// ErrNoReactive is documented in package meter.
var ErrNoReactive = errors.New("the neighborhood reports reactive energy, and the reading has none")

// lacksReactive reports whether e, which may be nil, needs a reactive value that energy lacks.
func lacksReactive(e *membership.Epoch, energy state.Energy) bool {
	return e != nil && e.Header.HasReactive && !energy.HasVarh
}

// EncryptWaitingReadings encrypts each verified reading whose epoch has been confirmed, newest first, and drops those
// that precede the meter's enrollment or lack a value of their epoch.
func (i *Intake) EncryptWaitingReadings(now step.Time, out *step.Output) error {
	if err := i.releaseReadings(now, out); err != nil {
		return err
	}
	for report := range i.Outbox.IterateNewestFirst {
		if report.GetStage() == outbox.AwaitingRoster {
			if err := i.advanceWaitingReading(now, report, out); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *Intake) advanceWaitingReading(now step.Time, report *outbox.Report, out *step.Output) error {
	interval := report.Interval
	switch e := i.Directory.FindEpoch(interval); {
	case e != nil && !e.IsConfirmed(interval):
		i.Rosters.GetSyncer(e.Neighborhood).Confirm()
	case e != nil:
		if energy, _ := i.History.FindReading(interval); lacksReactive(e, energy) {
			return i.Outbox.Settle(report, step.EventDropped, ErrNoReactive, out)
		}
		if !i.batch.admit(now, &i.Timers, i.Link.GetTiming().Tick()/pausesPerTick) {
			return nil
		}
		if err := i.Outbox.Encrypt(report, e); err != nil {
			return err
		}
		i.Transmitter.ScheduleFirstAttempt(now, report)
	case i.Directory.IsBeforeEnrollment(interval) && i.Rosters.EnsureSyncedThrough(now, interval):
		reason := errNotEnrolled
		isDropped := func(n *membership.Neighborhood) bool { return interval < n.GetServedFrom() }
		if slices.ContainsFunc(i.Directory.Neighborhoods, isDropped) {
			reason = outbox.ErrEpochNotServed
		}
		return i.Outbox.Settle(report, step.EventDropped, reason, out)
	}
	return nil
}

// Encrypting and storing a week's readings takes many seconds, in which the meter would neither send nor answer. After
// encryptionBatchSize readings it therefore pauses for Timing.Tick divided by pausesPerTick.
// See journal/bugs/meter/backlog-encryption-blocks-meter.md.
const encryptionBatchSize, pausesPerTick = 16, 64

// encryptionBatch counts the waiting readings that were encrypted at one monotonic time.
type encryptionBatch struct {
	startedAt time.Duration
	count     int
	// resumeAt is 0 until a call after a full batch has shown when that batch ended.
	resumeAt time.Duration
}

// admit reports whether a waiting reading may be encrypted now, and then counts it.
func (b *encryptionBatch) admit(now step.Time, timers *step.Timers, pause time.Duration) bool {
	if b.count == encryptionBatchSize {
		if b.resumeAt == 0 && now.Monotonic > b.startedAt {
			b.resumeAt = now.Monotonic + pause
		}
		if !timers.ExpireOrArm(now, max(b.resumeAt, b.startedAt+1)) {
			return false
		}
	}
	if now.Monotonic != b.startedAt {
		*b = encryptionBatch{startedAt: now.Monotonic}
	}
	b.count++
	return true
}
