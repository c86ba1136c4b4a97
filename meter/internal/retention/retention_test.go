package retention_test

import (
	"cmp"
	"slices"
	"testing"

	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const first = metertest.First

func eraseAtClose(f *metertest.Fixture, interval uint32) {
	f.AdvanceToClose(interval, 0)
	metertest.Must(0, f.Eraser.EraseExpired(f.Now, &f.Out))
	metertest.Must(0, f.CheckInvariants())
}

func TestExpiredEpochLeavesOnlyItsHeader(t *testing.T) {
	f := metertest.New(metertest.Options{})
	id, expiry := f.GetEpoch().GetID(), f.GetEpoch().Header.ExpiryInterval
	eraseAtClose(f, expiry+670)
	metertest.CheckEqual(t, "events before the retention has passed", []step.EventKind{}, f.TakeEvents())
	eraseAtClose(f, expiry+671)
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventErased}, f.TakeEvents())
	remaining := slices.DeleteFunc(slices.Clone(state.EpochKinds), func(kind state.Kind) bool {
		return f.Device.Store.Get(kind, id) == nil
	})
	metertest.CheckEqual(t, "remaining records", []state.Kind{state.KindHeader, state.KindEpochTimer}, remaining)
	metertest.CheckEqual(t, "sync for the next roster", true, f.Rosters.GetSyncer(f.GetNeighborhood()).IsRunning())
}

func TestUnackedReadingIsDroppedAndStaysRefused(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	eraseAtClose(f, first+672)
	metertest.CheckEqual(t, "reports after 7 days", 1, f.Outbox.CountReports())
	eraseAtClose(f, first+672+history.ReadingsPerPage)
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventDropped}, f.TakeEvents())
	metertest.CheckEqual(t, "history", []bool{false, true},
		[]bool{f.History.HasReading(first), f.History.IsEvicted(first)})
}

func TestWallClockErasesNothing(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	f.Now.Wall = f.Now.Wall.AddDate(10, 0, 0)
	metertest.Must(0, cmp.Or(f.Eraser.EraseExpired(f.Now, &f.Out), f.Eraser.EvictReadings(f.Now, &f.Out)))
	metertest.CheckEqual(t, "events", []step.EventKind{}, f.TakeEvents())
}
