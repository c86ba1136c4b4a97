// Package ciphertext computes with Paillier ciphertexts in variable time, so its
// inputs must be public.
//
// A ciphertext c is represented as the pair (unit, exponent), both below N, with
// c = unit * (1+N)^exponent modulo N^2. The conversion is a public bijection. To
// multiply by such a pair takes one addition and one multiplication by a number of
// half the length. See journal/paillier-tuning.md.
package ciphertext

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"math/bits"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	// ModulusSize is the length in bytes of N.
	ModulusSize = 256
	// Size is the length in bytes of an encoded Pair.
	Size = 2 * ModulusSize
	// RandomnessSize is the length in bytes of the exponent of the base in an encryption.
	RandomnessSize = ModulusSize / 2

	baseLabel = "fogsum/v1/paillier-base"

	// A product's unit is reduced lazily, to at most foldBits+2 bits: each of the
	// foldCount chunks above foldBits is multiplied by its power of two modulo N^2.
	// Three multiplications cost less than one math/big division.
	chunkBits = 704
	foldBits  = 8*Size + chunkBits
	foldCount = 3
)

var one = big.NewInt(1)

// Modulus is a public key. Its fields are read-only.
type Modulus struct {
	Encoded   []byte
	N, Square *big.Int
	// foldFactors holds 2^(foldBits + index*chunkBits) modulo N^2.
	foldFactors [foldCount]*big.Int
}

// ParseModulus decodes the big-endian N.
func ParseModulus(encoded []byte) (*Modulus, error) {
	if err := scheme.CheckSize("paillier modulus", encoded, ModulusSize); err != nil {
		return nil, err
	}
	n := new(big.Int).SetBytes(encoded)
	if n.BitLen() != 8*ModulusSize || n.Bit(0) == 0 {
		return nil, fmt.Errorf("paillier modulus is not an odd integer of %d bits", 8*ModulusSize)
	}
	m := &Modulus{Encoded: bytes.Clone(encoded), N: n, Square: new(big.Int).Mul(n, n)}
	for index := range m.foldFactors {
		power := new(big.Int).Lsh(one, uint(foldBits+index*chunkBits))
		m.foldFactors[index] = power.Mod(power, m.Square)
	}
	return m, nil
}

// DeriveBase returns the fixed base of encryption, (-y^2)^N modulo N^2, where y is a hash of N.
func (m *Modulus) DeriveBase() *big.Int {
	base := new(big.Int).SetBytes(keys.Secret(sha256.Sum256(m.Encoded)).DeriveBytes(baseLabel, nil, ModulusSize+32))
	base.Mul(base, base).Neg(base).Mod(base, m.N)
	return base.Exp(base, m.N, m.Square)
}

// Pair is a ciphertext.
type Pair struct{ Unit, Exponent big.Int }

// Append appends the Size bytes that Decode accepts.
func (c *Pair) Append(encoded []byte) []byte {
	var buffer [Size]byte
	c.Unit.FillBytes(buffer[:ModulusSize])
	c.Exponent.FillBytes(buffer[ModulusSize:])
	return append(encoded, buffer[:]...)
}

// Decode sets c, and checks the ranges only. A unit that shares a factor with N is
// invalid too, and makes the aggregate undecodable.
func (m *Modulus) Decode(c *Pair, encoded []byte) error {
	if err := scheme.CheckSize("ciphertext", encoded, Size); err != nil {
		return err
	}
	c.Unit.SetBytes(encoded[:ModulusSize])
	c.Exponent.SetBytes(encoded[ModulusSize:])
	if c.Unit.Sign() == 0 || c.Unit.Cmp(m.N) >= 0 || c.Exponent.Cmp(m.N) >= 0 {
		return errors.New("ciphertext has a zero unit or a component that is not below the modulus")
	}
	return nil
}

// Join returns the textbook form of c.
func (m *Modulus) Join(c *Pair) *big.Int {
	value := new(big.Int).Mul(&c.Exponent, m.N)
	value.Add(value, one).Mul(value, &c.Unit)
	return value.Mod(value, m.Square)
}

// Split is the inverse of Join. If value shares a factor with N, the result is
// well-formed but does not represent it.
func (m *Modulus) Split(value *big.Int) *Pair {
	c := new(Pair)
	c.Exponent.QuoRem(value, m.N, &c.Unit)
	var inverse big.Int
	inverse.ModInverse(&c.Unit, m.N)
	c.Exponent.Mul(&c.Exponent, &inverse).Mod(&c.Exponent, m.N)
	return c
}

// AddPlaintext adds plaintext to the plaintext of c, modulo N, and returns c.
func (m *Modulus) AddPlaintext(c *Pair, plaintext *big.Int) *Pair {
	c.Exponent.Add(&c.Exponent, plaintext).Mod(&c.Exponent, m.N)
	return c
}

// Product is an unreduced product of ciphertexts.
type Product struct {
	modulus        *Modulus
	unit, exponent big.Int
	// wide and term are reused between multiplications.
	wide, term big.Int
}

// NewProduct returns the empty product.
func (m *Modulus) NewProduct() *Product {
	p := &Product{modulus: m}
	p.unit.SetInt64(1)
	return p
}

// Multiply multiplies p by c, and returns p.
func (p *Product) Multiply(c *Pair) *Product {
	const foldWords, chunkWords = foldBits / bits.UintSize, chunkBits / bits.UintSize
	p.exponent.Add(&p.exponent, &c.Exponent)
	words := p.wide.Mul(&p.unit, &c.Unit).Bits()
	var chunk big.Int
	p.unit.Set(chunk.SetBits(words[:min(foldWords, len(words))]))
	for index, start := 0, foldWords; start < len(words); index, start = index+1, start+chunkWords {
		chunk.SetBits(words[start:min(start+chunkWords, len(words))])
		p.unit.Add(&p.unit, p.term.Mul(p.modulus.foldFactors[index], &chunk))
	}
	return p
}

// Square multiplies p by itself.
func (p *Product) Square() {
	p.exponent.Lsh(&p.exponent, 1)
	p.term.QuoRem(p.wide.Mul(&p.unit, &p.unit), p.modulus.Square, &p.unit)
}

// Reduce returns the value of p.
func (p *Product) Reduce() *Pair {
	return p.modulus.AddPlaintext(p.modulus.Split(&p.unit), &p.exponent)
}
