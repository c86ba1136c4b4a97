package curve

// Invariant: every limb of a vector is below 2^51 + 2^15, so it fits the 52-bit
// inputs of IFMA and is below the limbs of 2*p, which subtraction adds. The
// arguments of every operation may alias.

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	// laneCount covers two 512-bit registers per limb. Their independent
	// dependency chains overlap in the processor.
	laneCount = 16
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// vector holds laneCount integers modulo p = 2^255-19, in five limbs each,
// indexed by [lane/8][limb][lane%8].
type vector [2][5][8]uint64

func broadcastElement(value *field.Element) *vector {
	result := new(vector)
	for lane := range laneCount {
		result.setLane(lane, value.Bytes())
	}
	return result
}

// setLane decodes a 32-byte little-endian integer, without its top bit.
func (v *vector) setLane(lane int, encoded []byte) {
	word0, word1, word2, word3 := splitWords(encoded)
	limbs, column := &v[lane>>3], lane&7
	limbs[0][column] = word0 & limbMask
	limbs[1][column] = (word0>>51 | word1<<13) & limbMask
	limbs[2][column] = (word1>>38 | word2<<26) & limbMask
	limbs[3][column] = (word2>>25 | word3<<39) & limbMask
	limbs[4][column] = word3 >> 12 & limbMask
}

// encodeLane returns the canonical encoding of a lane, in constant time.
func (v *vector) encodeLane(lane int) (encoded [32]byte) {
	// The value is below 2*p, and is at least p exactly if adding 19 overflows 2^255.
	var limbs [5]uint64
	carry := uint64(19)
	for index := range limbs {
		limbs[index] = v[lane>>3][index][lane&7]
		carry = (limbs[index] + carry) >> limbBits
	}
	carry *= 19
	for index, limb := range limbs {
		limbs[index], carry = (limb+carry)&limbMask, (limb+carry)>>limbBits
	}
	binary.LittleEndian.PutUint64(encoded[0:], limbs[0]|limbs[1]<<51)
	binary.LittleEndian.PutUint64(encoded[8:], limbs[1]>>13|limbs[2]<<38)
	binary.LittleEndian.PutUint64(encoded[16:], limbs[2]>>26|limbs[3]<<25)
	binary.LittleEndian.PutUint64(encoded[24:], limbs[3]>>39|limbs[4]<<12)
	return encoded
}

// findZeroLanes returns the bit mask of the lanes that are zero modulo p.
func (v *vector) findZeroLanes() (lanes uint16) {
	for lane := range laneCount {
		if v.encodeLane(lane) == [32]byte{} {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// squareAndMultiply sets result to base^(2^squaringCount) * factor, for squaringCount >= 1.
func squareAndMultiply(result, base *vector, squaringCount int, factor *vector) {
	var power vector
	squareVector(&power, base)
	for range squaringCount - 1 {
		squareVector(&power, &power)
	}
	multiplyVectors(result, &power, factor)
}

// raiseToRootExponent sets result to base^((p-5)/8) = base^(2^252-3).
func raiseToRootExponent(result, base *vector) {
	// onesN is base^(2^N-1).
	var ones, ones10, ones50 vector
	squareAndMultiply(&ones, base, 1, base)
	squareAndMultiply(&ones, &ones, 2, &ones)
	squareAndMultiply(&ones, &ones, 1, base)
	squareAndMultiply(&ones10, &ones, 5, &ones)
	squareAndMultiply(&ones, &ones10, 10, &ones10)
	squareAndMultiply(&ones, &ones, 20, &ones)
	squareAndMultiply(&ones50, &ones, 10, &ones10)
	squareAndMultiply(&ones, &ones50, 50, &ones50)
	squareAndMultiply(&ones, &ones, 100, &ones)
	squareAndMultiply(&ones, &ones, 50, &ones50)
	squareAndMultiply(result, &ones, 2, base)
}
