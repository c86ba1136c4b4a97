package paillier

// The mask field is the integers modulo p = 2^127-1. A forged aggregate decrypts
// to a uniform element, which passes the range check of 2^38 totals with
// probability 2^-89. Invariant: every element is below p. All arithmetic on
// elements is that of filippo.io/bigmod, and runs in constant time.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"filippo.io/bigmod"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const elementSize = 16

var (
	one          = big.NewInt(1)
	fieldOrder   = new(big.Int).Sub(new(big.Int).Lsh(one, 127), one)
	encodedOrder = fieldOrder.Bytes()
	// NewModulus fails only for a value below 2.
	fieldModulus, _ = bigmod.NewModulus(encodedOrder)
)

// element holds the limbs of a bigmod.Nat, as a value that needs no allocation.
type element [8 * elementSize / bits.UintSize]uint

// loadInto sets target to a, and returns it.
func (a element) loadInto(target *bigmod.Nat) *bigmod.Nat {
	copy(target.ExpandFor(fieldModulus).Bits(), a[:])
	return target
}

// reduceBytes reduces the big-endian integer in the first 16 bytes of data.
func reduceBytes(data []byte) element {
	lowBits := [elementSize]byte(data)
	lowBits[0] &= 0x7f
	// SetOverflowingBytes fails only for over 127 bits.
	low, _ := bigmod.NewNat().SetOverflowingBytes(lowBits[:], fieldModulus)
	// 2^127 = 1 modulo p.
	return element(low.Bits()).add(element{uint(data[0] >> 7)})
}

// reduceLongBytes reduces a big-endian integer of a multiple of 16 bytes.
func reduceLongBytes(data []byte) (sum element) {
	for chunk := range slices.Chunk(data, elementSize) {
		sum = sum.add(sum).add(reduceBytes(chunk)) // 2^128 = 2 modulo p.
	}
	return sum
}

func convertInt64(value int64) element {
	var biased [elementSize]byte
	binary.BigEndian.PutUint64(biased[8:], uint64(value)+1<<63)
	return reduceBytes(biased[:]).subtract(reduceBytes([]byte{8: 0x80, elementSize - 1: 0}))
}

// convertInteger reduces a public integer.
func convertInteger(value *big.Int) element {
	return reduceBytes(new(big.Int).Mod(value, fieldOrder).FillBytes(make([]byte, elementSize)))
}

// checkElements returns an error unless the public value encoded consists of count
// canonical elements.
func checkElements(name string, encoded []byte, count int) error {
	if err := scheme.CheckSize(name, encoded, count*elementSize); err != nil {
		return err
	}
	for index := range count {
		if bytes.Compare(encoded[index*elementSize:][:elementSize], encodedOrder) >= 0 {
			return fmt.Errorf("%s: element %d is not below 2^127-1", name, index)
		}
	}
	return nil
}

func appendElements(encoded []byte, elements ...element) []byte {
	for _, value := range elements {
		encoded = append(encoded, value.loadInto(bigmod.NewNat()).Bytes(fieldModulus)...)
	}
	return encoded
}

// compareAtMost returns 1 if a <= limit, and otherwise 0.
func (a element) compareAtMost(limit uint64) uint {
	encoded := appendElements(nil, a)
	_, borrow := bits.Sub64(limit, binary.BigEndian.Uint64(encoded[8:]), 0)
	_, borrow = bits.Sub64(0, binary.BigEndian.Uint64(encoded), borrow)
	return uint(borrow ^ 1)
}

// toInteger converts a public element.
func (a element) toInteger() *big.Int { return new(big.Int).SetBytes(appendElements(nil, a)) }

func (a element) add(b element) element {
	return element(a.loadInto(bigmod.NewNat()).Add(b.loadInto(bigmod.NewNat()), fieldModulus).Bits())
}

func (a element) subtract(b element) element {
	return element(a.loadInto(bigmod.NewNat()).Sub(b.loadInto(bigmod.NewNat()), fieldModulus).Bits())
}

func (a element) multiply(b element) element {
	return element(a.loadInto(bigmod.NewNat()).Mul(b.loadInto(bigmod.NewNat()), fieldModulus).Bits())
}

func (a element) invert() element {
	return element(invertResidue(a.loadInto(bigmod.NewNat()), fieldModulus).Bits())
}

// fieldGroup is the shamir.Group of elements.
type fieldGroup struct{}

func (fieldGroup) Zero() element                 { return element{} }
func (fieldGroup) Add(a, b element) element      { return a.add(b) }
func (fieldGroup) Subtract(a, b element) element { return a.subtract(b) }
func (fieldGroup) IsZero(a element) bool         { return a == element{} }
