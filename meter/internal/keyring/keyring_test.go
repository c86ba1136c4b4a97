package keyring_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
)

// propose returns a candidate for a new epoch that lists listedKey, and has the unused key.
func propose(f *metertest.Fixture, listedKey keys.Public) (*keyring.Candidate, *membership.Epoch) {
	header := *f.GetEpoch().Header
	header.Epoch++
	c := &keyring.Candidate{Enrollment: &rostersync.Enrollment{EpochKey: listedKey}, Header: &header}
	metertest.Must(0, f.Keyring.ProposeKey(c, nil))
	return c, &membership.Epoch{Neighborhood: f.GetNeighborhood(), Header: &header}
}

func getKey(f *metertest.Fixture, kind state.Kind, id uint64) keys.Public {
	return metertest.Must(f.Device.LoadPrivateKey(kind, id)).Public()
}

func TestSpentKeyIsReplacedAndSharedKeyIsNot(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		f := metertest.New(metertest.Options{})
		unusedKey := getKey(f, state.KindNextKey, 0)
		listedKey := unusedKey
		if isShared {
			listedKey = getKey(f, state.KindEpochKey, f.GetEpoch().GetID())
		}
		c, e := propose(f, listedKey)
		metertest.Must(0, f.Keyring.AssignListedKey(e.Neighborhood, c))
		metertest.Must(0, f.Storage.Commit(metertest.Must(f.Keyring.MakeKeyRecords(e, c))...))
		metertest.CheckEqual(t, "key of the epoch", listedKey, getKey(f, state.KindEpochKey, e.GetID()))
		metertest.CheckEqual(t, "unused key is kept", isShared, getKey(f, state.KindNextKey, 0) == unusedKey)
		metertest.CheckEqual(t, "epoch has a shared origin", isShared, e.SharedKeyOrigin == metertest.First)
		metertest.CheckError(t, f.Keyring.CheckInvariants(), "belongs to no epoch") // e is not in the directory.
	}
}

func TestUnknownOrOutlivedKeyIsRefused(t *testing.T) {
	f := metertest.New(metertest.Options{})
	c, e := propose(f, f.GenerateKey().Public())
	metertest.CheckError(t, f.Keyring.AssignListedKey(e.Neighborhood, c), "but the meter's unused key is")
	c, e = propose(f, getKey(f, state.KindEpochKey, f.GetEpoch().GetID()))
	c.Header.FirstInterval += 10
	c.Header.ExpiryInterval = metertest.First + uint32(roster.MaxEpochLength/c.Header.IntervalLength) + 1
	metertest.CheckError(t, f.Keyring.AssignListedKey(e.Neighborhood, c), "in use for longer than")
}

func TestLateKeyIsStableAndKeepsTheUnusedKeyAsASpare(t *testing.T) {
	f := metertest.New(metertest.Options{})
	unusedKey := getKey(f, state.KindNextKey, 0)
	c, e := propose(f, keys.Public{})
	metertest.Must(0, f.Keyring.ReserveLateKey(e.Neighborhood, c))
	lateKey := c.Key.Public()
	metertest.Must(0, f.Keyring.ReserveLateKey(e.Neighborhood, c))
	metertest.Must(0, f.Storage.Commit(metertest.Must(f.Keyring.MakeKeyRecords(e, c))...))
	metertest.CheckEqual(t, "key of the epoch", lateKey, getKey(f, state.KindEpochKey, e.GetID()))
	metertest.CheckEqual(t, "spare key", unusedKey, getKey(f, state.KindSpareKey, e.GetID()))
	if next := getKey(f, state.KindNextKey, 0); next == unusedKey || next == lateKey || lateKey == unusedKey {
		t.Error("two of the late key, the spare key and the unused key are equal")
	}
}

func TestUnusedKeyIsSignedOnlyForTheNextEpoch(t *testing.T) {
	n := metertest.New(metertest.Options{}).GetNeighborhood()
	metertest.CheckEqual(t, "CanSignNextKey", []bool{false, true, false},
		[]bool{keyring.CanSignNextKey(n, 1), keyring.CanSignNextKey(n, 2), keyring.CanSignNextKey(n, 3)})
}
