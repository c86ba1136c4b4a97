package intake_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const first = metertest.First

func TestInvalidReadingIsRefusedAndChangesNothing(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	f.AdvanceToClose(first+1, 0)
	before := state.EncodeEntries(f.Storage)
	for expected, change := range map[error]func(*intake.Reading){
		intake.ErrOutOfRange: func(r *intake.Reading) { r.Wh = -1001 },
		intake.ErrConflict:   func(r *intake.Reading) { r.Interval, r.Wh = first, 101 },
		intake.ErrDuration:   func(r *intake.Reading) { r.Duration = 13 * time.Minute },
		intake.ErrNoSupply:   func(r *intake.Reading) { r.Outage = 8 * time.Minute },
		device.ErrFuture:     func(r *intake.Reading) { r.Interval = first + 3 },
		history.ErrEvicted:   func(r *intake.Reading) { r.Interval = first - 672 },
		nil:                  func(r *intake.Reading) { r.Interval = first },
	} {
		reading := f.MakeReading(first + 1)
		change(&reading)
		if isNew, err := f.Intake.Record(f.Now, reading, &f.Out); isNew || !errors.Is(err, expected) {
			t.Errorf("isNew is %t and the error %v, expected false and %v", isNew, err, expected)
		}
	}
	metertest.CheckEqual(t, "storage is unchanged", true, bytes.Equal(before, state.EncodeEntries(f.Storage)))
}

func TestBacklogWaitsForItsConfirmationAndIsEncryptedInBatches(t *testing.T) {
	f := metertest.New(metertest.Options{})
	for interval := uint32(first + 2); interval < first+22; interval++ {
		f.RecordAtClose(interval)
	}
	countEncrypted := func(delay time.Duration) (count int) {
		f.Advance(delay)
		metertest.Must(0, f.Intake.EncryptWaitingReadings(f.Now, &f.Out))
		for report := range f.Outbox.IterateOldestFirst {
			if report.GetStage() != outbox.AwaitingRoster {
				count++
			}
		}
		return count
	}
	metertest.CheckEqual(t, "count without a confirmation", 0, countEncrypted(0))
	f.GetNeighborhood().ConfirmedThrough = first + 22
	metertest.CheckEqual(t, "counts", []int{16, 16, 20},
		[]int{countEncrypted(0), countEncrypted(time.Millisecond), countEncrypted(time.Second)})
}

func TestReadingOfAWrongClockUsesNoInterval(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.Now.Wall = f.Now.Wall.Add(time.Hour)
	f.RecordAtClose(first + 4)
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventHeld}, f.TakeEvents())
	metertest.CheckEqual(t, "HasReading", false, f.History.HasReading(first+4))
}
