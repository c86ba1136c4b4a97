package centerlink

import (
	"bytes"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

var (
	testSecret  = keys.Secret{1}
	testContext = [32]byte{2}
	testSeed    = scheme.ScaleSeed([]byte("0123456789abcdef"))
)

func TestGrantOpensOnlyForItsMeterAndEpoch(t *testing.T) {
	grant := SealGrant(testSecret, testContext, 3, testSeed)
	if seed, err := OpenGrant(testSecret, testContext, 3, grant); err != nil || seed != testSeed ||
		bytes.Contains(grant, seed[:]) {
		t.Fatalf("OpenGrant(%x) = %x, %v, expected %x", grant, seed, err, testSeed)
	}
	expectRefusal := func(name string, secret keys.Secret, context [32]byte, slot int, grant []byte) {
		if _, err := OpenGrant(secret, context, slot, grant); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	expectRefusal("another meter", keys.Secret{9}, testContext, 3, grant)
	expectRefusal("another epoch", testSecret, [32]byte{9}, 3, grant)
	expectRefusal("another slot", testSecret, testContext, 4, grant)
	for bit := range 8 * GrantSize {
		corrupt := slices.Clone(grant)
		corrupt[bit/8] ^= 1 << (bit % 8)
		expectRefusal("flipped bit", testSecret, testContext, 3, corrupt)
	}
}

func FuzzOpenGrant(f *testing.F) {
	grant := SealGrant(testSecret, testContext, 3, testSeed)
	f.Add(grant)
	f.Add(grant[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := OpenGrant(testSecret, testContext, 3, data); (err == nil) != bytes.Equal(data, grant) {
			t.Errorf("OpenGrant(%x) returned error %v", data, err)
		}
	})
}

func TestSetHashIdentifiesEpochSlotsAndKeys(t *testing.T) {
	members := make([]keys.Public, 100)
	var included slotset.Set
	for slot := range members {
		members[slot][0] = byte(slot + 1)
		included.Add(slot)
	}
	expected := HashIncludedSet(testContext, members, included)
	if HashIncludedSet(testContext, append(members, keys.Public{7}), append(included, 0, 0)) != expected {
		t.Error("hash depends on excluded members or on the bitmap's length")
	}
	if HashIncludedSet([32]byte{9}, members, included) == expected ||
		HashIncludedSet(testContext, members[:99], included) == expected {
		t.Error("hash ignores the epoch or an unknown slot")
	}
	for slot := range members {
		otherMembers, otherSet := slices.Clone(members), slices.Clone(included)
		otherMembers[slot][31]++
		otherSet[slot/8] ^= 1 << (slot % 8)
		if HashIncludedSet(testContext, otherMembers, included) == expected ||
			HashIncludedSet(testContext, members, otherSet) == expected {
			t.Errorf("hash ignores slot %d or its key", slot)
		}
	}
}

func TestAuthorizationBindsEpochIntervalAndSet(t *testing.T) {
	key, otherKey := DeriveAuthorizationKey(testSecret, testContext), DeriveAuthorizationKey(testSecret, [32]byte{9})
	setHash := [32]byte{5}
	tag := AuthorizeSet(&key, 7, setHash)
	if !VerifySet(&key, 7, setHash, tag) {
		t.Error("valid authorization was refused")
	}
	if VerifySet(&otherKey, 7, setHash, tag) || VerifySet(&key, 8, setHash, tag) ||
		VerifySet(&key, 7, [32]byte{6}, tag) {
		t.Error("authorization was accepted for another epoch, interval or set")
	}
}
