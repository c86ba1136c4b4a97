package paillier

// The mask field is the integers modulo p = 2^127-1. A forged aggregate decrypts
// to a uniform element, which passes the range check of 2^38 totals with
// probability 2^-89. Invariant: every element is below p. All arithmetic on
// elements runs in constant time.

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	elementSize = 16
	// highMask is the high word of p.
	highMask = math.MaxInt64
)

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(one, 127), one)

type element struct{ high, low uint64 }

// reduceWords returns high*2^64 + low modulo p.
func reduceWords(high, low uint64) element {
	low, carry := bits.Add64(low, high>>63, 0)
	high = high&highMask + carry
	// The value is now at most p+1, and at least p exactly if adding 1 sets bit 127.
	_, carry = bits.Add64(low, 1, 0)
	low, carry = bits.Add64(low, (high+carry)>>63, 0)
	return element{(high + carry) & highMask, low}
}

// reduceBytes reduces the big-endian integer in the first 16 bytes of data.
func reduceBytes(data []byte) element {
	return reduceWords(binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:]))
}

func convertInt64(value int64) element {
	return element{0, uint64(value) + 1<<63}.subtract(element{0, 1 << 63})
}

// convertInteger reduces a public integer.
func convertInteger(value *big.Int) element {
	return reduceBytes(new(big.Int).Mod(value, fieldOrder).FillBytes(make([]byte, elementSize)))
}

// checkElements returns an error unless encoded consists of count canonical elements.
func checkElements(name string, encoded []byte, count int) error {
	if err := scheme.CheckSize(name, encoded, count*elementSize); err != nil {
		return err
	}
	for index := range count {
		data := encoded[index*elementSize:]
		if reduceBytes(data).high != binary.BigEndian.Uint64(data) {
			return fmt.Errorf("%s: element %d is not below 2^127-1", name, index)
		}
	}
	return nil
}

func appendElements(encoded []byte, elements ...element) []byte {
	for _, value := range elements {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, value.high), value.low)
	}
	return encoded
}

func (a element) toInteger() *big.Int { return new(big.Int).SetBytes(appendElements(nil, a)) }

func (a element) add(b element) element {
	low, carry := bits.Add64(a.low, b.low, 0)
	return reduceWords(a.high+b.high+carry, low)
}

func (a element) subtract(b element) element {
	return a.add(element{b.high ^ highMask, ^b.low})
}

func (a element) multiply(b element) element {
	word1, word0 := bits.Mul64(a.low, b.low)
	word3, word2 := bits.Mul64(a.high, b.high)
	for _, factors := range [2][2]uint64{{a.low, b.high}, {a.high, b.low}} {
		high, low := bits.Mul64(factors[0], factors[1])
		var carry uint64
		word1, carry = bits.Add64(word1, low, 0)
		word2, carry = bits.Add64(word2, high, carry)
		word3 += carry
	}
	// 2^128 = 2 modulo p.
	return reduceWords(word1, word0).add(reduceWords(word3<<1|word2>>63, word2<<1))
}

// invert returns a^(p-2). Every bit of the exponent is set except bit 1.
func (a element) invert() element {
	power := element{0, 1}
	for bit := 126; bit >= 0; bit-- {
		power = power.multiply(power)
		if bit != 1 {
			power = power.multiply(a)
		}
	}
	return power
}

// fieldGroup is the shamir.Group of elements.
type fieldGroup struct{}

func (fieldGroup) Zero() element                 { return element{} }
func (fieldGroup) Add(a, b element) element      { return a.add(b) }
func (fieldGroup) Subtract(a, b element) element { return a.subtract(b) }
func (fieldGroup) IsZero(a element) bool         { return a == element{} }
