package privacytest

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
)

// The tests of package keys recover a long-term key from a fault in a signature that repeats a nonce.
func TestRepeatedKeyUploadHasAnotherNonce(t *testing.T) {
	f := newFixture(t, scheme.ElGamal)
	e, victim := f.startEpoch(f.makeSpec(f.addDevices(6, 0))), f.getVictim()
	first := schemetest.Must(identity.ParseEpochKey(victim.uploadedKey))
	victim.uploadedKey = nil
	f.bootMeter(victim, homeNeighborhood)
	e.confirmRoster(victim)
	second := schemetest.Must(identity.ParseEpochKey(victim.uploadedKey))
	if first.Key != second.Key || first.Epoch != second.Epoch {
		t.Fatalf("the meter signed %+v and then %+v, expected one message", first, second)
	}
	if [keys.Size]byte(first.Signature[:]) == [keys.Size]byte(second.Signature[:]) {
		t.Errorf("both signatures have the commitment %x", first.Signature[:keys.Size])
	}
}
