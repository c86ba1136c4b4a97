package paillier

// Encryption is the variant of Damgård, Jurik and Nielsen: (1 + m*N) * b^r
// modulo N^2, for a fixed N-th residue b and a random r of half the length of N.
// b^r is computed with a Lim-Lee comb.
//
// It runs in variable time. That can reveal r and m, but m is already hidden by
// the mask and by the center's pad, which are computed in constant time.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"math/big"
	"sync"
	"sync/atomic"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	modulusSize    = 256
	ciphertextSize = 2 * modulusSize

	baseLabel = "fogsum/v1/paillier-base"

	// The exponent has combTables * combTeeth * combRounds = 1,024 bits, and the
	// tables hold 1 MiB of ciphertexts.
	combTables = 8
	combTeeth  = 8
	combRounds = 16
)

var (
	one = big.NewInt(1)
	two = big.NewInt(2)

	// cachedPublicKey is the most recently loaded key. A deployment has one, so
	// all the epochs in a process share its tables.
	cachedPublicKey atomic.Pointer[publicKey]
)

type combTable [1 << combTeeth]*ciphertext

type publicKey struct {
	encoded   []byte
	n, square *big.Int
	// foldFactors holds 2^(foldBits + index*chunkBits) modulo N^2.
	foldFactors [foldCount]*big.Int
	// getTables builds the tables on first use, because only meters need them.
	getTables func() *[combTables]combTable
}

func loadPublicKey(encoded []byte) (*publicKey, error) {
	if key := cachedPublicKey.Load(); key != nil && bytes.Equal(key.encoded, encoded) {
		return key, nil
	}
	if err := scheme.CheckSize("paillier modulus", encoded, modulusSize); err != nil {
		return nil, err
	}
	n := new(big.Int).SetBytes(encoded)
	if n.BitLen() != 8*modulusSize || n.Bit(0) == 0 {
		return nil, fmt.Errorf("paillier modulus is not an odd integer of %d bits", 8*modulusSize)
	}
	key := &publicKey{encoded: bytes.Clone(encoded), n: n, square: new(big.Int).Mul(n, n)}
	for index := range key.foldFactors {
		power := new(big.Int).Lsh(one, uint(foldBits+index*chunkBits))
		key.foldFactors[index] = power.Mod(power, key.square)
	}
	key.getTables = sync.OnceValue(key.buildTables)
	cachedPublicKey.Store(key)
	return key, nil
}

// deriveBase returns b = (-y^2)^N modulo N^2, where y is a hash of N.
func (k *publicKey) deriveBase() *big.Int {
	base := new(big.Int).SetBytes(keys.Secret(sha256.Sum256(k.encoded)).DeriveBytes(baseLabel, nil, modulusSize+32))
	base.Mul(base, base).Neg(base).Mod(base, k.n)
	return base.Exp(base, k.n, k.square)
}

// buildTables returns the comb's tables. Entry d of table t is the product of
// b^(2^((t*combTeeth + tooth) * combRounds)) over the set bits of d.
//
// Reducing a product needs the inverse of its unit modulo N. That is the product
// of its factors' inverses, so only the teeth need an inversion.
func (k *publicKey) buildTables() *[combTables]combTable {
	power, identity := k.newProduct().multiplyBy(k.splitCiphertext(k.deriveBase())), k.newProduct().reduceProduct()
	tables := new([combTables]combTable)
	var inverses [len(combTable{})]big.Int
	var wide, quotient, remainder big.Int
	inverses[0].SetInt64(1)
	for index := range tables {
		table := &tables[index]
		table[0] = identity
		for tooth := range combTeeth {
			factor := power.reduceProduct()
			var factorInverse big.Int
			factorInverse.ModInverse(&factor.unit, k.n) // stays 0 if a malformed N shares a factor with the unit
			for digit := range 1 << tooth {
				entry, inverse := new(ciphertext), &inverses[1<<tooth|digit]
				quotient.QuoRem(wide.Mul(&inverses[digit], &factorInverse), k.n, inverse)
				quotient.QuoRem(wide.Mul(&table[digit].unit, &factor.unit), k.n, &remainder)
				entry.unit.Set(&remainder)
				wide.Mul(&quotient, inverse).Add(&wide, &table[digit].exponent).Add(&wide, &factor.exponent)
				quotient.QuoRem(&wide, k.n, &remainder)
				entry.exponent.Set(&remainder)
				table[1<<tooth|digit] = entry
			}
			for range combRounds {
				power.squareProduct()
			}
		}
	}
	return tables
}

// encrypt uses crypto/rand if random is nil.
func (k *publicKey) encrypt(random io.Reader, plaintext element) (*ciphertext, error) {
	if random == nil {
		random = rand.Reader
	}
	digits := make([]byte, combRounds*combTables)
	if _, err := io.ReadFull(random, digits); err != nil {
		return nil, fmt.Errorf("read encryption randomness: %w", err)
	}
	tables, power := k.getTables(), k.newProduct()
	for round := range combRounds {
		power.squareProduct()
		for index := range tables {
			power.multiplyBy(tables[index][digits[round*combTables+index]])
		}
	}
	return k.addPlaintext(power.reduceProduct(), plaintext.toInteger()), nil
}
