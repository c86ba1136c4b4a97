package paillier

// A Paillier ciphertext c is represented as the pair (unit, exponent), both below
// N, with c = unit * (1+N)^exponent modulo N^2. The conversion is a public
// bijection. To multiply by such a pair takes one addition and one multiplication
// by a number of half the length. See journal/paillier-tuning.md.

import (
	"errors"
	"math/big"
	"math/bits"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	// A product's unit is reduced lazily, to at most foldBits+2 bits: each of the
	// foldCount chunks above foldBits is multiplied by its power of two modulo N^2.
	// Three multiplications cost less than one math/big division.
	chunkBits = 704
	foldBits  = 8*ciphertextSize + chunkBits
	foldCount = 3
)

type ciphertext struct{ unit, exponent big.Int }

func (c *ciphertext) appendBytes(encoded []byte) []byte {
	var buffer [ciphertextSize]byte
	c.unit.FillBytes(buffer[:modulusSize])
	c.exponent.FillBytes(buffer[modulusSize:])
	return append(encoded, buffer[:]...)
}

// decodeCiphertext checks the ranges only. A unit that shares a factor with N is
// invalid too, and makes the aggregate undecodable.
func (k *publicKey) decodeCiphertext(c *ciphertext, encoded []byte) error {
	if err := scheme.CheckSize("ciphertext", encoded, ciphertextSize); err != nil {
		return err
	}
	c.unit.SetBytes(encoded[:modulusSize])
	c.exponent.SetBytes(encoded[modulusSize:])
	if c.unit.Sign() == 0 || c.unit.Cmp(k.n) >= 0 || c.exponent.Cmp(k.n) >= 0 {
		return errors.New("ciphertext has a zero unit or a component that is not below the modulus")
	}
	return nil
}

// joinCiphertext returns the textbook form of c.
func (k *publicKey) joinCiphertext(c *ciphertext) *big.Int {
	value := new(big.Int).Mul(&c.exponent, k.n)
	value.Add(value, one).Mul(value, &c.unit)
	return value.Mod(value, k.square)
}

// splitCiphertext is the inverse of joinCiphertext. If value shares a factor with
// N, the result is well-formed but does not represent it.
func (k *publicKey) splitCiphertext(value *big.Int) *ciphertext {
	c := new(ciphertext)
	c.exponent.QuoRem(value, k.n, &c.unit)
	var inverse big.Int
	inverse.ModInverse(&c.unit, k.n)
	c.exponent.Mul(&c.exponent, &inverse).Mod(&c.exponent, k.n)
	return c
}

// addPlaintext adds plaintext to the plaintext of c, modulo N.
func (k *publicKey) addPlaintext(c *ciphertext, plaintext *big.Int) *ciphertext {
	c.exponent.Add(&c.exponent, plaintext).Mod(&c.exponent, k.n)
	return c
}

// product is an unreduced product of ciphertexts.
type product struct {
	key            *publicKey
	unit, exponent big.Int
	// wide and term are reused between multiplications.
	wide, term big.Int
}

func (k *publicKey) newProduct() *product {
	p := &product{key: k}
	p.unit.SetInt64(1)
	return p
}

func (p *product) multiplyBy(c *ciphertext) *product {
	const foldWords, chunkWords = foldBits / bits.UintSize, chunkBits / bits.UintSize
	p.exponent.Add(&p.exponent, &c.exponent)
	words := p.wide.Mul(&p.unit, &c.unit).Bits()
	var chunk big.Int
	p.unit.Set(chunk.SetBits(words[:min(foldWords, len(words))]))
	for index, start := 0, foldWords; start < len(words); index, start = index+1, start+chunkWords {
		chunk.SetBits(words[start:min(start+chunkWords, len(words))])
		p.unit.Add(&p.unit, p.term.Mul(p.key.foldFactors[index], &chunk))
	}
	return p
}

func (p *product) squareProduct() {
	p.exponent.Lsh(&p.exponent, 1)
	p.term.QuoRem(p.wide.Mul(&p.unit, &p.unit), p.key.square, &p.unit)
}

func (p *product) reduceProduct() *ciphertext {
	return p.key.addPlaintext(p.key.splitCiphertext(&p.unit), &p.exponent)
}
