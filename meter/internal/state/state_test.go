package state_test

import (
	"errors"
	"fmt"
	"testing"

	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
)

func newStore() *state.Store {
	store := state.NewStore(&state.MemoryStorage{})
	metertest.Must(0, store.Commit(state.KindPrivateKey.MakeRecord(0, []byte{state.GatelessVersion, 42})))
	return &store
}

func TestVersionIsCurrentExactlyWhileAReadingIsHeld(t *testing.T) {
	store := newStore()
	hold := func(id uint64) state.Entry { return state.KindHeld.MakeRecord(id, []byte{1}) }
	for index, test := range []struct {
		changes  []state.Entry
		expected byte
	}{
		{[]state.Entry{hold(1), hold(2)}, state.CurrentVersion},
		{[]state.Entry{state.KindHeld.MakePurge(1)}, state.CurrentVersion},
		{[]state.Entry{state.KindHeld.MakePurge(2), hold(2)}, state.CurrentVersion},
		{[]state.Entry{hold(3), state.KindHeld.MakePurge(3), state.KindHeld.MakePurge(2)}, state.GatelessVersion},
	} {
		metertest.Must(0, store.Commit(test.changes...))
		metertest.CheckEqual(t, fmt.Sprint("key record ", index), []byte{test.expected, 42},
			store.Get(state.KindPrivateKey, 0))
	}
}

func TestPurgeCommitsTheDeferredChanges(t *testing.T) {
	store := newStore()
	metertest.Must(0, store.Commit(state.KindReport.MakeIntegerRecord(5, 1)))
	store.Defer(state.KindReport.MakeDeletion(5))
	metertest.Must(0, store.Commit(state.KindUptime.MakeIntegerRecord(0, 1)))
	metertest.CheckEqual(t, "reports after a commit", []uint64{5}, store.ListIDs(state.KindReport))
	metertest.Must(0, store.Commit(state.KindReadings.MakePurge(0)))
	metertest.CheckEqual(t, "reports after a purge", []uint64{}, store.ListIDs(state.KindReport))
}

type failingStorage struct {
	state.MemoryStorage
	err error
}

func (s *failingStorage) Commit(...state.Entry) error { return s.err }

func TestFailedCommitStopsTheStoreForGood(t *testing.T) {
	storage := &failingStorage{err: errors.New("disk is full")}
	store := state.NewStore(storage)
	first := store.Commit()
	storage.err = nil
	if second := store.Commit(); !errors.Is(first, state.ErrStorage) || !errors.Is(second, state.ErrStorage) {
		t.Errorf("errors are %v and %v, expected ErrStorage twice", first, second)
	}
}

func TestIntegerRecordOfAnotherSizeIsCorrupt(t *testing.T) {
	store, loaded := newStore(), [2]uint32{}
	metertest.Must(0, store.Commit(state.KindSchedule.MakeIntegerRecord(0, 3, 4)))
	metertest.Must(0, store.LoadIntegers(state.KindSchedule, 0, &loaded[0], &loaded[1]))
	metertest.CheckEqual(t, "integers", [2]uint32{3, 4}, loaded)
	if err := store.LoadIntegers(state.KindSchedule, 0, &loaded[0]); !errors.Is(err, state.ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
}
