package schemes_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const testNonce = 0x0123456789abcdef

func TestDiagnosticPassesForExactlyTheSetsWithoutAFault(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n, random := schemetest.NewNeighborhood(t, id, 5, 5), rand.NewChaCha8([32]byte{})
		// With elgamal, these errors cancel in a sum without weights.
		faulty := slotset.New(1, 3)
		n.Meters[1].State[20]++
		n.Meters[3].State[20]--
		diagnostic := n.NewDiagnostic(testNonce)
		var diagnostics [][]byte
		for _, meter := range n.Meters {
			diagnostics = append(diagnostics, schemetest.Must(diagnostic.EncryptZero(random, meter.State)))
		}
		for bitmap := byte(1); bitmap < 1<<len(n.Meters); bitmap++ {
			slots := slotset.Set{bitmap}
			var responses []scheme.Response
			for holder, meter := range n.Meters {
				value := schemetest.Must(diagnostic.Respond(meter.HolderState, slots))
				responses = append(responses, scheme.Response{Holder: holder, Value: value})
			}
			var samples []scheme.Sample
			for slot := range slots.All() {
				samples = append(samples, scheme.Sample{
					Slot: slot, Ciphertext: diagnostics[slot], Offsets: n.Meters[slot].Offsets,
				})
			}
			unmasked := schemetest.Must(diagnostic.Unmask(samples, responses))
			if isZero := schemetest.Must(n.IsZero(testNonce, slots, unmasked)); isZero == slots.Intersects(faulty) {
				t.Errorf("IsZero = %t for slots %05b", isZero, bitmap)
			}
			if schemetest.Must(n.IsZero(testNonce+1, slots, unmasked)) ||
				schemetest.Must(n.IsZero(testNonce, slots, nil)) {
				t.Errorf("slots %05b pass at another nonce, or without a ciphertext", bitmap)
			}
		}
	})
}

func TestPadDigestsDifferOnlyForTheDamagedPair(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		const damagedHolder, damagedSlot = 2, 6
		n := schemetest.NewNeighborhood(t, id, 8, 5)
		schemetest.Must(masking.GetHolderPads(n.Meters[damagedHolder].HolderState)).Get(damagedSlot)[0] ^= 1
		diagnostic := n.NewDiagnostic(testNonce)
		for slot, meter := range n.Meters {
			digests := schemetest.Must(diagnostic.DigestPads(meter.Secrets))
			for holder := range n.Params.Committee {
				value := schemetest.Must(diagnostic.Respond(n.Meters[holder].HolderState, slotset.New(slot)))
				isEqual := bytes.HasPrefix(digests[holder*scheme.DigestSize:], scheme.DigestResponse(value))
				if isEqual == (holder == damagedHolder && slot == damagedSlot) {
					t.Errorf("equality of the digests of slot %d and holder %d = %t", slot, holder, isEqual)
				}
			}
		}
	})
}

func TestProofBindsItsWholeStatement(t *testing.T) {
	n, random := schemetest.NewNeighborhood(t, scheme.ElGamal, 5, 5), rand.NewChaCha8([32]byte{})
	meter, diagnostic := n.Meters[0], n.NewDiagnostic(testNonce)
	zero := schemetest.Must(diagnostic.EncryptZero(random, meter.State))
	for _, wh := range []int64{0, 1234, -scheme.MaxReadingWh} {
		report := n.EncryptReading(0, testInterval, wh)
		proof := schemetest.Must(diagnostic.ProveReport(random, meter.State, meter.Secrets, testInterval, wh))
		if len(proof) != n.Sizes().Proof || !diagnostic.VerifyReport(0, testInterval, report, zero, proof) {
			t.Fatalf("proof of %d bytes for %d Wh is invalid", len(proof), wh)
		}
		if diagnostic.VerifyReport(1, testInterval, report, zero, proof) ||
			diagnostic.VerifyReport(0, testInterval+1, report, zero, proof) ||
			n.NewDiagnostic(testNonce+1).VerifyReport(0, testInterval, report, zero, proof) ||
			diagnostic.VerifyReport(0, testInterval, report, zero, nil) {
			t.Error("proof is valid for another slot, interval or nonce, or when it is empty")
		}
		for name, value := range map[string][]byte{"report": report, "diagnostic": zero, "proof": proof} {
			for position := range value {
				value[position] ^= 1 << (position % 8)
				if diagnostic.VerifyReport(0, testInterval, report, zero, proof) {
					t.Errorf("proof is valid with byte %d of the %s changed", position, name)
				}
				value[position] ^= 1 << (position % 8)
			}
		}
	}
}

// Two proofs with one nonce would reveal the key as (z1 - z2) / (c1 - c2).
func TestProofsHideTheKeyWithAConstantRandomSource(t *testing.T) {
	n := schemetest.NewNeighborhood(t, scheme.ElGamal, 5, 5)
	meter := n.Meters[0]
	parseScalar := func(encoded []byte) *edwards25519.Scalar {
		return schemetest.Must(edwards25519.NewScalar().SetCanonicalBytes(encoded[:32]))
	}
	recoverNonce := func(nonce uint64, interval uint32) [32]byte {
		proof := schemetest.Must(n.NewDiagnostic(nonce).ProveReport(bytes.NewReader(make([]byte, 32)), meter.State,
			meter.Secrets, interval, 7))
		product := edwards25519.NewScalar().Multiply(parseScalar(proof), parseScalar(meter.State))
		return [32]byte(product.Subtract(parseScalar(proof[32:]), product).Bytes())
	}
	if first := recoverNonce(1, 1); first == recoverNonce(2, 1) || first == recoverNonce(1, 2) {
		t.Error("proofs of two statements have the same nonce")
	}
}

func TestEncryptRefusesADamagedScale(t *testing.T) {
	for id, position := range map[scheme.ID]int{scheme.Paillier: 3, scheme.ElGamal: 40} {
		n := schemetest.NewNeighborhood(t, id, 5, 5)
		n.Meters[0].State[position] ^= 1
		if _, err := n.Encrypt(nil, n.Meters[0].State, testInterval, 1); err == nil ||
			!strings.Contains(err.Error(), "scale") {
			t.Errorf("%s: error = %v, expected one that names the scale", id, err)
		}
	}
}
