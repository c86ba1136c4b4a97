package keys_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestSignaturesInteroperateWithEd25519(t *testing.T) {
	message := []byte("message")
	for index := range byte(32) {
		seed := [ed25519.SeedSize]byte{index}
		standardKey, digest := ed25519.NewKeyFromSeed(seed[:]), sha512.Sum512(seed[:])
		key := schemetest.Must(keys.NewPrivate(digest[:keys.Size]))
		edwardsKey := standardKey.Public().(ed25519.PublicKey)
		standardSignature := keys.Signature(ed25519.Sign(standardKey, message))
		if expected := edwardsKey[31]&0x80 == 0; key.Public().Verify(message, standardSignature) != expected {
			t.Errorf("seed %d: Verify of a signature by crypto/ed25519 is not %t", index, expected)
		}
		edwardsKey[31] &= 0x7f
		signature := key.Sign(message, keys.SignatureRandomness{index})
		if !ed25519.Verify(edwardsKey, message, signature[:]) || !key.Public().Verify(message, signature) ||
			key.Public().Verify(message[1:], signature) {
			t.Errorf("seed %d: the signature is not valid for exactly its message", index)
		}
	}
}

// Half of all u coordinates are on the curve, and an eighth of those are in the subgroup.
func TestCheckSubgroupAcceptsOneKeyInSixteen(t *testing.T) {
	random, acceptedCount := rand.NewChaCha8([32]byte{}), 0
	for range 1600 {
		key := schemetest.Must(keys.Generate(random)).Public()
		if err := key.CheckSubgroup(); err != nil {
			t.Fatal(err)
		}
		if key[0] ^= 1; key.CheckSubgroup() == nil {
			acceptedCount++
		}
	}
	if acceptedCount < 70 || acceptedCount > 130 {
		t.Errorf("%d of 1600 altered keys were accepted, expected about 100", acceptedCount)
	}
}
