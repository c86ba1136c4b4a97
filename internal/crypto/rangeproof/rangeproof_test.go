package rangeproof

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const testChallenge = 0x9e3779b9

func newTestProver(value int64) *Prover {
	var seed [SeedSize]byte
	_, _ = rand.NewChaCha8([32]byte{byte(value)}).Read(seed[:])
	return NewProver(seed, value)
}

// extractValue returns the x of a valid proof, from z = u + c*x.
func extractValue(p *Prover, challenge uint32) (value int64, isValid bool) {
	blinded := Verify(p.Commit(), p.Open(challenge), challenge)
	if blinded == nil {
		return 0, false
	}
	product := blinded.Sub(blinded, Verify(p.Commit(), p.Open(0), 0))
	return product.Div(product, big.NewInt(int64(challenge))).Int64(), true
}

func TestEveryValueInRangeHasAProof(t *testing.T) {
	for _, expected := range []int64{-Bound, -Bound + 1, -1, 0, 1, 1234, Bound - 1, Bound} {
		p := newTestProver(expected)
		if curve.ConvertInteger(Verify(p.Commit(), p.Open(0), 0)).Equal(p.ComputeBlinding()) != 1 {
			t.Errorf("value %d: the opening for the challenge 0 is not the blinding", expected)
		}
		for _, challenge := range []uint32{1, testChallenge, math.MaxUint32} {
			if value, isValid := extractValue(p, challenge); !isValid || value != expected {
				t.Errorf("challenge %d: proof shows %d, %t, expected %d", challenge, value, isValid, expected)
			}
		}
	}
}

func TestLargestDigitsShowTheBound(t *testing.T) {
	p := newTestProver(Bound)
	for index := range digitCount {
		if p.linear[2*index].Equal(curve.ConvertInt64(1)) != 1 {
			t.Errorf("digit %d of the bound is not 1, so a larger value has a proof", index)
		}
	}
}

// The prover follows the protocol with a digit that is not binary. It can cancel the quadratic
// term b*(1-b)*c^2 only for a challenge that it has guessed.
func TestOtherDigitsPassOnlyForAGuessedChallenge(t *testing.T) {
	for _, digit := range []int64{-1, 2, 1 << 50} {
		for _, index := range []int{0, digitCount - 1} {
			p, factor := newTestProver(-Bound), curve.ConvertInt64(digit)
			quadratic := curve.ConvertInt64(1 - digit)
			quadratic.Multiply(quadratic, factor).Multiply(quadratic, curve.ConvertInt64(testChallenge))
			p.linear[2*index] = factor
			p.linear[2*index+1].MultiplyAdd(p.constant[2*index], curve.ConvertInt64(1-2*digit), quadratic)
			if value, _ := extractValue(p, testChallenge); value != digit-Bound {
				t.Errorf("digit %d = %d: proof for the guessed challenge shows %d", index, digit, value)
			}
			for challenge := uint32(testChallenge + 1); challenge < testChallenge+5; challenge++ {
				if _, isValid := extractValue(p, challenge); isValid {
					t.Errorf("digit %d = %d: proof is valid for challenge %#x", index, digit, challenge)
				}
			}
		}
	}
}

func TestChangedProofIsInvalid(t *testing.T) {
	p := newTestProver(1234)
	commitment, opening := p.Commit(), p.Open(testChallenge)
	for name, message := range map[string][]byte{"commitment": commitment, "opening": opening} {
		for position := range message {
			message[position] ^= 1 << (position % 8)
			if Verify(commitment, opening, testChallenge) != nil {
				t.Errorf("proof is valid with byte %d of the %s changed", position, name)
			}
			message[position] ^= 1 << (position % 8)
		}
	}
	if Verify(commitment, opening, testChallenge+1) != nil || Verify(commitment[1:], opening, testChallenge) != nil ||
		Verify(commitment, opening[1:], testChallenge) != nil {
		t.Error("proof is valid for another challenge, or when it is truncated")
	}
}

func BenchmarkProof(b *testing.B) {
	p := newTestProver(1234)
	commitment, opening := p.Commit(), p.Open(testChallenge)
	b.Run("Prove", func(b *testing.B) {
		for b.Loop() {
			commitment, opening = newTestProver(1234).Commit(), newTestProver(1234).Open(testChallenge)
		}
	})
	b.Run("Verify", func(b *testing.B) {
		for b.Loop() {
			if Verify(commitment, opening, testChallenge) == nil {
				b.Fatal("proof is invalid")
			}
		}
	})
}
