package accelerator

// The fixed base of Paillier encryption is raised to its exponent with a Lim-Lee comb, in
// variable time. See journal/paillier-tuning.md.

import (
	"crypto/sha256"
	"math/big"

	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

const (
	// The exponent has combTables * combTeeth * combRounds bits, and the tables hold 1 MiB of ciphertexts.
	combTables = 8
	combTeeth  = 8
	combRounds = 8 * ciphertext.RandomnessSize / (combTables * combTeeth)

	// paillierCombCount covers the two keys of a rotation.
	paillierCombCount = 2
)

// paillierCombs is shared by all neighborhoods, because they have the same key.
var paillierCombs recentValues[*paillierComb]

type paillierComb struct {
	modulus *ciphertext.Modulus
	// Entry d of table t is the product of base^(2^((t*combTeeth + tooth) * combRounds)) over the set bits of d.
	tables [combTables][1 << combTeeth]*ciphertext.Pair
}

// EncryptPaillier implements scheme.Accelerator.
func (*Neighborhood) EncryptPaillier(modulus, plaintext, randomness []byte) []byte {
	c := paillierCombs.getOrCompute(sha256.Sum256(modulus), paillierCombCount, func() *paillierComb {
		parsed, _ := ciphertext.ParseModulus(modulus) // The caller has validated it.
		return newPaillierComb(parsed)
	})
	power := c.raiseBase(new(big.Int).SetBytes(randomness))
	return c.modulus.AddPlaintext(power, new(big.Int).SetBytes(plaintext)).Append(nil)
}

// newPaillierComb inverts only the teeth. Reducing a product needs the inverse of its unit
// modulo N, which is the product of its factors' inverses.
func newPaillierComb(modulus *ciphertext.Modulus) *paillierComb {
	c, power := &paillierComb{modulus: modulus}, modulus.NewProduct().Multiply(modulus.Split(modulus.DeriveBase()))
	var inverses [1 << combTeeth]big.Int
	var wide, quotient, remainder big.Int
	inverses[0].SetInt64(1)
	for index := range c.tables {
		table := &c.tables[index]
		table[0] = modulus.NewProduct().Reduce()
		for tooth := range combTeeth {
			factor := power.Reduce()
			var factorInverse big.Int
			factorInverse.ModInverse(&factor.Unit, modulus.N) // stays 0 if a malformed N shares a factor with the unit
			for digit := range 1 << tooth {
				entry, inverse := new(ciphertext.Pair), &inverses[1<<tooth|digit]
				quotient.QuoRem(wide.Mul(&inverses[digit], &factorInverse), modulus.N, inverse)
				quotient.QuoRem(wide.Mul(&table[digit].Unit, &factor.Unit), modulus.N, &remainder)
				entry.Unit.Set(&remainder)
				wide.Mul(&quotient, inverse).Add(&wide, &table[digit].Exponent).Add(&wide, &factor.Exponent)
				quotient.QuoRem(&wide, modulus.N, &remainder)
				entry.Exponent.Set(&remainder)
				table[1<<tooth|digit] = entry
			}
			for range combRounds {
				power.Square()
			}
		}
	}
	return c
}

func (c *paillierComb) raiseBase(exponent *big.Int) *ciphertext.Pair {
	power := c.modulus.NewProduct()
	for round := combRounds - 1; round >= 0; round-- {
		power.Square()
		for index := range c.tables {
			var digit uint
			for tooth := range combTeeth {
				digit |= exponent.Bit((index*combTeeth+tooth)*combRounds+round) << tooth
			}
			power.Multiply(c.tables[index][digit])
		}
	}
	return power.Reduce()
}
