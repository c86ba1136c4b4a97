package comb

// Secret factors are written with the binary digits -1 and +1, stored as 0 and 1,
// as in Hamburg, "Fast and compact elliptic-curve cryptography". Any four of them
// form a digit that is never zero: the highest is its sign, and the other three
// select one of eight precomputed points.

import (
	"crypto/subtle"
	"encoding/binary"
	"math/big"
	"strconv"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const (
	digitBits   = 4
	digitCount  = 256 / digitBits
	columnCount = 1 << (digitBits - 1)
)

// signedBits is a little-endian integer b. Its low n bits stand for 2*b - (2^n - 1).
type signedBits [32]byte

var (
	oneHalf = curve.InvertInteger(big.NewInt(2))
	// allOnes is 2^256 - 1.
	allOnes = curve.ConvertInteger(new(big.Int).Not(new(big.Int).Lsh(big.NewInt(-1), 256)))
)

// recodeScalar returns 256 bits that stand for scalar modulo the group order.
func recodeScalar(scalar *edwards25519.Scalar) signedBits {
	var recoded edwards25519.Scalar
	return signedBits(recoded.Multiply(recoded.Add(scalar, allOnes), oneHalf).Bytes())
}

// getDigit returns the digit of the bits at first, first+stride, and so on.
func (bits *signedBits) getDigit(first, stride uint) (digit byte) {
	for index := range uint(digitBits) {
		position := first + index*stride
		digit |= bits[position/8] >> (position % 8) & 1 << index
	}
	return digit
}

// packedElements holds one field element for each column, by word and column.
type packedElements [4][columnCount]uint64

// packRow stores the first len(row) elements of each addend in row.
func packRow(row []packedElements, addends []Addend) {
	for element := range row {
		for word := range row[element] {
			for column := range addends {
				row[element][word][column] = binary.LittleEndian.Uint64(addends[column][element][8*word:])
			}
		}
	}
}

// addDigit adds the point of row that digit selects. It reads the whole row.
func (p *Point) addDigit(row []packedElements, digit byte) {
	isNegative := digit>>(digitBits-1) ^ 1
	column := digit ^ -isNegative
	var selected Addend
	for index := range row {
		row[index].selectColumn(&selected[index], column)
	}
	// Negating the addend swaps its sum and difference, and negates its product,
	// which swaps f and g.
	fp.Cswap(&selected[sumIndex], &selected[differenceIndex], uint(isNegative))
	p.addScaled(&selected, len(row))
	fp.Cswap(&p.f, &p.g, uint(isNegative))
}

func (elements *packedElements) selectColumn(result *fp.Elt, column byte) {
	bit0, bit1, bit2 := int(column&1), int(column>>1&1), int(column>>2&1)
	for index := range elements {
		words := &elements[index]
		a, b := selectWord(bit0, words[0], words[1]), selectWord(bit0, words[2], words[3])
		c, d := selectWord(bit0, words[4], words[5]), selectWord(bit0, words[6], words[7])
		binary.LittleEndian.PutUint64(result[8*index:],
			selectWord(bit2, selectWord(bit1, a, b), selectWord(bit1, c, d)))
	}
}

func selectWord(bit int, ifZero, ifOne uint64) uint64 {
	if strconv.IntSize == 64 {
		// This compiles to one conditional move.
		return uint64(subtle.ConstantTimeSelect(bit, int(ifOne), int(ifZero)))
	}
	return ifZero ^ (ifZero^ifOne)&-uint64(bit)
}
