package keys

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
)

// The attacker has one message signed twice. In the second run a bit of the message flips
// after the nonce has been derived. With one nonce, the key is (s1 - s2) / (h1 - h2).
func TestFaultDuringRepeatedSignatureRevealsTheKeyOnlyWithEqualRandomness(t *testing.T) {
	private, err := Generate(rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	key, message, faultyMessage := private.convertToEdwards(), []byte("message"), []byte("massage")
	parseSignature := func(signature Signature, message []byte) (challenge, response *edwards25519.Scalar) {
		response, _ = edwards25519.NewScalar().SetCanonicalBytes(signature[Size:])
		return hashToScalar(signature[:Size], key.public, message), response
	}
	for randomness, isLeakExpected := range map[SignatureRandomness]bool{{1}: true, {2}: false} {
		challenge, response := parseSignature(private.Sign(message, SignatureRandomness{1}), message)
		faulty := key.signWithNonce(key.deriveNonce(message, randomness), faultyMessage)
		faultyChallenge, faultyResponse := parseSignature(faulty, faultyMessage)
		response.Subtract(response, faultyResponse)
		recovered := response.Multiply(response, challenge.Invert(challenge.Subtract(challenge, faultyChallenge)))
		isLeaked := bytes.Equal(new(edwards25519.Point).ScalarBaseMult(recovered).Bytes(), key.public)
		if isLeaked != isLeakExpected {
			t.Errorf("randomness 1 and then %d: key recovered = %t, expected %t",
				randomness[0], isLeaked, isLeakExpected)
		}
	}
}
