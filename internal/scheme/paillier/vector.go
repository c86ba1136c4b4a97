package paillier

// Montgomery multiplication with AVX-512 IFMA, in base 2^52.

import "encoding/binary"

const (
	digitBits = 52
	digitMask = 1<<digitBits - 1
	// The kernel divides by 2^(79*52) = R * 2^12, so one factor is shifted left.
	radixExcessBits = 12
)

// digitVector is a little-endian integer in base 2^52 that fills ten registers.
type digitVector [80]uint64

// setResidue sets d to value * 2^shift, for shift <= 64.
func (d *digitVector) setResidue(value *residue, shift uint) {
	var padded [8 + ciphertextSize + 16]byte
	for index, limb := range value {
		binary.LittleEndian.PutUint64(padded[8+8*index:], limb)
	}
	// Two digits are 13 bytes.
	first, second := 64-shift, 64-shift+digitBits
	for pair := range uint(len(d) / 2) {
		d[2*pair] = binary.LittleEndian.Uint64(padded[13*pair+first/8:]) >> (first % 8) & digitMask
		d[2*pair+1] = binary.LittleEndian.Uint64(padded[13*pair+second/8:]) >> (second % 8) & digitMask
	}
}

func (m *modulus) multiplyVector(product, a, b *residue) {
	var x, y digitVector
	x.setResidue(a, 0)
	y.setResidue(b, radixExcessBits)
	multiplyDigits(&x, &y, &m.digits, m.negatedInverse)

	var packed [ciphertextSize + 16]byte
	var carry uint64
	for pair := range len(x) / 2 {
		low := x[2*pair] + carry
		high := x[2*pair+1] + low>>digitBits
		carry = high >> digitBits
		binary.LittleEndian.PutUint64(packed[13*pair:], low&digitMask|high<<digitBits)
		binary.LittleEndian.PutUint64(packed[13*pair+8:], high&digitMask>>(64-digitBits))
	}
	var unreduced residue
	for index := range unreduced {
		unreduced[index] = binary.LittleEndian.Uint64(packed[8*index:])
	}
	m.reduceOnce(product, &unreduced, uint64(packed[ciphertextSize]))
}
