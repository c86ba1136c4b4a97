package service_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func makeUpload(
	c *centertest.Center, meterID string, neighborhood uint32, epoch uint16, keyName string,
) *rpc.StoreEpochKey {
	meterKey := centertest.DeriveKey(meterID)
	signed := identity.SignEpochKey(meterKey, c.Deployment, neighborhood, epoch,
		centertest.DeriveEpochKey(keyName).Public(), keys.SignatureRandomness{})
	return &rpc.StoreEpochKey{MeterKey: new(meterKey.Public())[:], SignedKey: signed.Append(nil)}
}

func TestNextKeysAreListedUntilTheirEpochBegins(t *testing.T) {
	c := newServingCenter(40)
	forged := makeUpload(c, "n0-m1", 0, 2, "next")
	forged.MeterKey = makeUpload(c, "n0-m2", 0, 2, "next").MeterKey
	for name, upload := range map[string]*rpc.StoreEpochKey{
		"empty": {}, "forged": forged, "not a member": makeUpload(c, "n1-m1", 0, 2, "next"),
		"other neighborhood": makeUpload(c, "n0-m1", 1, 2, "next"), "later epoch": makeUpload(c, "n0-m1", 0, 3, "next"),
		"second key for the slot": makeUpload(c, "n0-m1", 0, 1, "next"),
	} {
		if c.RunOperation(0, 0, upload).Code == rpc.Code_CODE_OK {
			t.Errorf("%s: the key was stored", name)
		}
	}
	kept := makeUpload(c, "n0-m3", 0, 2, "next")
	for _, upload := range []*rpc.StoreEpochKey{kept, kept, makeUpload(c, "n0-m4", 0, 2, "leaving")} {
		centertest.RequireOK(c.RunOperation(1, 0, upload))
	}
	removal := c.SignAmendment(c.ReadLatestRoster(0),
		roster.Amendment{Interval: 110, Remove: []string{"n0-m4"}})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{removal}}))
	slots := slotset.Set(c.RunOperation(0, 0, &rpc.GetConfig{}).Config.Epochs[0].NextKeySlots)
	if list := schemetest.Must(c.ListEpochKeys(c.Store, 0)); len(list) != 2 ||
		!slices.Equal(list[0].SignedKey, kept.SignedKey) || !slices.Equal(slices.Collect(slots.All()), []int{3, 4}) {
		t.Errorf("the keys are %v and the slots are %x, expected slot 3, and 4 for a cancellation", list, slots)
	}
	spec := centertest.NewSpec(0, 40)
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 3, 120
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
	if list := schemetest.Must(c.ListEpochKeys(c.Store, 0)); len(list) != 0 {
		t.Errorf("the keys for epoch 3 are %v, expected none", list)
	}
}

func TestSlotCountsOnlyWithALateKey(t *testing.T) {
	c, spec, everyone := newServingCenter(40), centertest.NewSpec(0, 40), slotset.NewFull(40)
	spec.Epoch, spec.Version, spec.FirstInterval, spec.Members[7].EpochKey = 2, 2, 110, keys.Public{}
	signed := c.SignRoster(spec)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{signed}}))
	c.SetClock(110, 2*time.Minute)
	others := slotset.NewFull(40)
	others.Remove(7)
	freeze, _ := c.BuildInterval(0, 0, 110, others)
	if freeze.Included = everyone; c.RunOperation(0, 0, freeze).Code != rpc.Code_CODE_INVALID {
		t.Fatal("a set with a slot without a key was frozen")
	}

	centertest.RequireOK(c.RunOperation(0, 0, makeUpload(c, "n0-m7", 0, 2, "n0-m7")))
	if c.RunOperation(0, 0, makeUpload(c, "n0-m7", 0, 2, "other")).Code != rpc.Code_CODE_INVALID {
		t.Error("the slot took a second late key")
	}
	amendment := c.SignAmendment(schemetest.Must(roster.Parse(signed)),
		roster.Amendment{Interval: 120, Remove: []string{"n0-m4"}})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{amendment}}))
	c.PublishInterval(0, 0, 110, everyone)
	if reloaded := centertest.NewCenter(c.Store).ReadLatestRoster(0); !reloaded.CanReport(7) ||
		reloaded.Verify(c.Deployment) != nil {
		t.Error("the late key did not survive an amendment and a restart")
	}
}

// Meter 3 has not installed the renewal, and meter 5 has.
func TestNextKeysOutlastAClosureThatSupersedesTheirRoster(t *testing.T) {
	c, renewal, closure := newServingCenter(40), centertest.NewSpec(0, 40), centertest.NewSpec(0, 0)
	renewal.Epoch, renewal.Version, renewal.FirstInterval, renewal.Members = 2, 2, 200, renewal.Members[1:]
	closure.Epoch, closure.Version, closure.FirstInterval = 3, 3, 150
	expected := []*rpc.StoreEpochKey{makeUpload(c, "n0-m3", 0, 2, "a"), makeUpload(c, "n0-m5", 0, 3, "b")}
	centertest.RequireOK(c.RunOperation(0, 0, makeUpload(c, "n0-m5", 0, 2, "c")))
	for index, spec := range []roster.Spec{renewal, closure} {
		centertest.RequireOK(c.RunOperation(0, 0, expected[index]))
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
	}
	actual := schemetest.Must(c.ListEpochKeys(c.Store, 0))
	slices.Reverse(expected)
	if !slices.EqualFunc(actual, expected, func(a, b *rpc.StoreEpochKey) bool { return proto.Equal(a, b) }) {
		t.Errorf("the keys are %v, expected %v", actual, expected)
	}
}

// A request keeps its state while the store advances. A restarted center has no roster in its cache.
func TestOutdatedStateReadsItsOwnRosterOrFails(t *testing.T) {
	c, spec := newServingCenter(40), centertest.NewSpec(0, 40)
	spec.Epoch, spec.Version, spec.FirstInterval, spec.Members[7].EpochKey = 2, 2, 110, keys.Public{}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
	first, second := centertest.NewCenter(c.Store), centertest.NewCenter(c.Store)
	centertest.RequireOK(c.RunOperation(0, 0, makeUpload(c, "n0-m7", 0, 2, "n0-m7")))
	if first.ReadLatestRoster(0).CanReport(7) || !c.ReadLatestRoster(0).CanReport(7) {
		t.Error("expected the late key in the roster of the later state only")
	}
	removal := c.SignAmendment(c.ReadLatestRoster(0), roster.Amendment{Interval: 120, Remove: []string{"n0-m4"}})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{removal}}))
	_, err := second.Respond(t.Context(), c.Store, 0, c.NewRequest(0, 0, &rpc.GetConfig{}), nil)
	if rejection := ledger.AsRejection(err); rejection == nil || !rejection.IsTransient {
		t.Errorf("the config of a replaced roster gives the error %v, expected a transient one", err)
	}
}
