package paillier

// Montgomery arithmetic modulo N^2 with R = 2^4096. math/big and
// filippo.io/bigmod do not export a single Montgomery multiplication, which is
// all that combining needs. See journal/paillier-tuning.md.

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

const limbCount = ciphertextSize / 8

// residue is an integer below the modulus, in little-endian 64-bit limbs.
type residue [limbCount]uint64

func newResidue(value *big.Int) *residue {
	result := new(residue)
	result.setBytes(value.FillBytes(make([]byte, ciphertextSize)))
	return result
}

// setBytes decodes a big-endian integer of ciphertextSize bytes.
func (r *residue) setBytes(encoded []byte) {
	for index := range r {
		r[index] = binary.BigEndian.Uint64(encoded[ciphertextSize-8*(index+1):])
	}
}

func (r *residue) appendBytes(encoded []byte) []byte {
	for _, limb := range slices.Backward(r[:]) {
		encoded = binary.BigEndian.AppendUint64(encoded, limb)
	}
	return encoded
}

// isLess compares public values.
func (r *residue) isLess(other *residue) bool {
	for index, limb := range slices.Backward(r[:]) {
		if limb != other[index] {
			return limb < other[index]
		}
	}
	return false
}

type modulus struct {
	value  residue
	digits digitVector
	// negatedInverse is -1/value modulo 2^64.
	negatedInverse uint64
	// radix and radixSquared are R and R^2 modulo value.
	radix, radixSquared residue
}

// newModulus prepares an odd value below R.
func newModulus(value *big.Int) *modulus {
	radix := new(big.Int).Lsh(one, 64*limbCount)
	m := &modulus{
		value:          *newResidue(value),
		negatedInverse: -new(big.Int).ModInverse(value, new(big.Int).Lsh(one, 64)).Uint64(),
		radix:          *newResidue(new(big.Int).Mod(radix, value)),
		radixSquared:   *newResidue(new(big.Int).Exp(radix, two, value)),
	}
	m.digits.setResidue(&m.value, 0)
	return m
}

// multiply sets product to a*b/R in constant time. The arguments may alias.
func (m *modulus) multiply(product, a, b *residue) {
	if hasVectorUnit {
		m.multiplyVector(product, a, b)
	} else {
		m.multiplyGeneric(product, a, b)
	}
}

func (m *modulus) multiplyGeneric(product, a, b *residue) {
	var wide [2 * limbCount]uint64
	var overflow uint64
	for index, limb := range b {
		window := (*residue)(wide[index:])
		productCarry := addMultiple(window, a, limb)
		reductionCarry := addMultiple(window, &m.value, window[0]*m.negatedInverse)
		wide[index+limbCount], overflow = bits.Add64(productCarry, reductionCarry, overflow)
	}
	m.reduceOnce(product, (*residue)(wide[limbCount:]), overflow)
}

// reduceOnce sets result to overflow*R + value modulo m, for a value below twice
// the modulus. result must not alias value.
func (m *modulus) reduceOnce(result, value *residue, overflow uint64) {
	var borrow uint64
	for index := range result {
		result[index], borrow = bits.Sub64(value[index], m.value[index], borrow)
	}
	keepMask := -(borrow &^ overflow)
	for index := range result {
		result[index] ^= keepMask & (result[index] ^ value[index])
	}
}

// computeRadixPower returns R^exponent, for a public exponent of at least 1.
func (m *modulus) computeRadixPower(exponent uint) *residue {
	exponent-- // R^exponent is the Montgomery form of R^(exponent-1).
	power := m.radix
	for bit := bits.Len(exponent) - 1; bit >= 0; bit-- {
		m.multiply(&power, &power, &power)
		if exponent>>bit&1 == 1 {
			m.multiply(&power, &power, &m.radixSquared)
		}
	}
	return &power
}

// addMultiple adds value*factor to sum, and returns the carry limb.
func addMultiple(sum, value *residue, factor uint64) (carry uint64) {
	for index := 0; index <= limbCount-4; index += 4 {
		high0, low0 := bits.Mul64(value[index], factor)
		high1, low1 := bits.Mul64(value[index+1], factor)
		high2, low2 := bits.Mul64(value[index+2], factor)
		high3, low3 := bits.Mul64(value[index+3], factor)
		low0, bit := bits.Add64(low0, carry, 0)
		low1, bit = bits.Add64(low1, high0, bit)
		low2, bit = bits.Add64(low2, high1, bit)
		low3, bit = bits.Add64(low3, high2, bit)
		high3, _ = bits.Add64(high3, 0, bit)
		low0, bit = bits.Add64(low0, sum[index], 0)
		low1, bit = bits.Add64(low1, sum[index+1], bit)
		low2, bit = bits.Add64(low2, sum[index+2], bit)
		low3, bit = bits.Add64(low3, sum[index+3], bit)
		carry, _ = bits.Add64(high3, 0, bit)
		sum[index], sum[index+1], sum[index+2], sum[index+3] = low0, low1, low2, low3
	}
	return carry
}
