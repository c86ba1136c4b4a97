package paillier

// Encryption is the variant of Damgård, Jurik and Nielsen: (1 + m*N) * b^r
// modulo N^2, for a fixed N-th residue b and a random r of half the length of N.
// b^r is computed with a Lim-Lee comb, whose table lookups are constant-time.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/bits"
	"sync"
	"sync/atomic"

	"fogsum.example/fogsum/internal/keys"
	"fogsum.example/fogsum/internal/scheme"
)

const (
	modulusSize    = 256
	ciphertextSize = 2 * modulusSize

	baseLabel = "fogsum/v1/paillier-base"

	// The exponent has combTables * combTeeth * combRounds = 1,040 bits, and the
	// tables take 128 KiB.
	combTables = 8
	combTeeth  = 5
	combRounds = 26
)

var (
	one = big.NewInt(1)
	two = big.NewInt(2)

	// cachedPublicKey is the most recently loaded key. A deployment has one, so
	// all the epochs in a process share its tables.
	cachedPublicKey atomic.Pointer[publicKey]
)

type combTable [1 << combTeeth]residue

type publicKey struct {
	encoded []byte
	square  *modulus
	// montgomeryModulus is N*R modulo N^2.
	montgomeryModulus residue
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
	key := &publicKey{encoded: bytes.Clone(encoded), square: newModulus(new(big.Int).Mul(n, n))}
	key.square.multiply(&key.montgomeryModulus, newResidue(n), &key.square.radixSquared)
	key.getTables = sync.OnceValue(key.buildTables)
	cachedPublicKey.Store(key)
	return key, nil
}

// deriveBase returns b = (-y^2)^N modulo N^2, where y is a hash of N.
func (k *publicKey) deriveBase() *big.Int {
	n := new(big.Int).SetBytes(k.encoded)
	base := new(big.Int).SetBytes(keys.Secret(sha256.Sum256(k.encoded)).DeriveBytes(baseLabel, nil, modulusSize+32))
	base.Mul(base, base).Neg(base).Mod(base, n)
	return base.Exp(base, n, new(big.Int).Mul(n, n))
}

// buildTables returns tables in Montgomery form. Entry d of table t is the
// product of b^(2^((t*combTeeth + tooth) * combRounds)) over the set bits of d.
func (k *publicKey) buildTables() *[combTables]combTable {
	power := newResidue(k.deriveBase())
	k.square.multiply(power, power, &k.square.radixSquared)
	tables := new([combTables]combTable)
	for index := range tables {
		table := &tables[index]
		table[0] = k.square.radix
		for tooth := range combTeeth {
			for digit := range 1 << tooth {
				k.square.multiply(&table[1<<tooth|digit], &table[digit], power)
			}
			for range combRounds {
				k.square.multiply(power, power, power)
			}
		}
	}
	return tables
}

// selectEntry sets entry to table[digit], with memory accesses independent of digit.
func (table *combTable) selectEntry(entry *residue, digit byte) {
	*entry = residue{}
	for first := 0; first < len(table); first += 4 {
		var masks [4]uint64
		for index := range masks {
			masks[index] = -uint64(subtle.ConstantTimeByteEq(byte(first+index), digit))
		}
		rows := (*[4]residue)(table[first:])
		for limb := range entry {
			entry[limb] |= rows[0][limb]&masks[0] | rows[1][limb]&masks[1] | rows[2][limb]&masks[2] | rows[3][limb]&masks[3]
		}
	}
}

// encrypt uses crypto/rand if random is nil.
func (k *publicKey) encrypt(random io.Reader, plaintext element) (*residue, error) {
	if random == nil {
		random = rand.Reader
	}
	digits := make([]byte, combRounds*combTables)
	if _, err := io.ReadFull(random, digits); err != nil {
		return nil, fmt.Errorf("read encryption randomness: %w", err)
	}
	tables := k.getTables()
	power := k.square.radix
	var entry residue
	for round := range combRounds {
		k.square.multiply(&power, &power, &power)
		for index := range tables {
			tables[index].selectEntry(&entry, digits[round*combTables+index]%(1<<combTeeth))
			k.square.multiply(&power, &power, &entry)
		}
	}
	k.square.multiply(&power, &power, k.encodePlaintext(plaintext))
	return &power, nil
}

// encodePlaintext returns 1 + plaintext*N, the encryption without randomness.
func (k *publicKey) encodePlaintext(plaintext element) *residue {
	result := &residue{plaintext.low, plaintext.high}
	k.square.multiply(result, result, &k.montgomeryModulus)
	carry := uint64(1)
	for index := range result {
		result[index], carry = bits.Add64(result[index], 0, carry)
	}
	return result
}

// decodeCiphertext checks the range only. A value that shares a factor with N is
// not a ciphertext either, and makes the aggregate undecodable.
func (k *publicKey) decodeCiphertext(ciphertext *residue, encoded []byte) error {
	if err := scheme.CheckSize("ciphertext", encoded, ciphertextSize); err != nil {
		return err
	}
	ciphertext.setBytes(encoded)
	if !ciphertext.isLess(&k.square.value) || *ciphertext == (residue{}) {
		return errors.New("ciphertext is outside the range 1 to N^2-1")
	}
	return nil
}
