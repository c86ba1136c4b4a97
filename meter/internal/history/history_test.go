package history_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
)

func newHistory(intervals ...uint32) (*metertest.Fixture, *history.History) {
	f := metertest.NewUnenrolled(metertest.Options{})
	var readings []history.Reading
	for _, interval := range intervals {
		readings = append(readings, history.Reading{Interval: interval, Energy: makeEnergy(interval)})
	}
	metertest.Must(0, f.Device.Store.Commit(f.History.AddReadings(readings)...))
	return f, f.History
}

// makeEnergy gives the odd intervals reactive energy.
func makeEnergy(interval uint32) state.Energy {
	return state.Energy{Wh: -int32(interval), Varh: -7 * int32(interval%2), HasVarh: interval%2 == 1}
}

func TestErasureKeepsTheRestOfEachPage(t *testing.T) {
	f, h := newHistory(30, 31, 32, 33, 70)
	erased := history.Range{First: 31, End: 33}
	metertest.Must(0, f.Device.Store.Commit(append(h.EraseReadings(erased), h.MarkEvicted(erased))...))
	metertest.Must(0, h.CheckInvariants())
	f.Restart()
	for interval, expected := range map[uint32]state.Energy{
		30: {Wh: -30}, 31: {}, 32: {}, 33: {Wh: -33, Varh: -7, HasVarh: true}, 70: {Wh: -70},
	} {
		energy, _ := f.History.FindReading(interval)
		metertest.CheckEqual(t, fmt.Sprint("reading ", interval), expected, energy)
		metertest.CheckEqual(t, fmt.Sprint("eviction of ", interval), expected.Wh == 0, f.History.IsEvicted(interval))
	}
	metertest.CheckEqual(t, "end", 71, f.History.FindEnd())
}

func TestEvictedRangesMergeOnlyAcrossOneRetentionPeriod(t *testing.T) {
	_, h := newHistory()
	for _, first := range []uint32{2000, 0, 682} {
		h.MarkEvicted(history.Range{First: first, End: first + 10})
	}
	metertest.CheckEqual(t, "eviction of the gaps", []bool{true, false}, []bool{h.IsEvicted(300), h.IsEvicted(1000)})
}

func TestRangeLimitRefusesNoFewerIntervals(t *testing.T) {
	_, h := newHistory()
	for index := range uint32(20) {
		h.MarkEvicted(history.Range{First: 1000 * index, End: 1000*index + 1})
	}
	for index := range uint32(20) {
		metertest.CheckEqual(t, fmt.Sprint("eviction of range ", index), true, h.IsEvicted(1000*index))
	}
	metertest.CheckEqual(t, "eviction of the last gap", false, h.IsEvicted(18_500))
}

func TestPageExpiresByUptimeAndNotByTheWallClock(t *testing.T) {
	f, h := newHistory(40)
	f.Device.Uptime.Advance(f.Now)
	f.Now.Wall = f.Now.Wall.AddDate(10, 0, 0)
	for _, test := range []struct {
		intervalCount int
		expected      history.Range
	}{{672 + 31, history.Range{}}, {1, history.Range{First: 32, End: 64}}} {
		f.Advance(time.Duration(test.intervalCount) * f.Deployment.Timing.Interval)
		f.Device.Uptime.Advance(f.Now)
		page, _ := h.FindExpiredPage(f.Now)
		metertest.CheckEqual(t, "expired page", test.expected, page)
	}
}

func TestInvariantsDetectALostPage(t *testing.T) {
	f, h := newHistory(40)
	metertest.Must(0, f.Storage.Commit(state.KindReadings.MakeDeletion(1)))
	metertest.CheckError(t, h.CheckInvariants(), "0 stored readings, expected 1")
}
