// Package slotset is the stored and transmitted form of a set of roster slots.
package slotset

import (
	"bytes"
	"iter"
	"math/bits"
)

// Set is a bitmap: slot s is bit s%8 of byte s/8. The nil Set is empty.
type Set []byte

// NewFull returns the set of all slots below slotCount.
func NewFull(slotCount int) Set {
	s := bytes.Repeat([]byte{0xff}, (slotCount+7)/8)
	if slotCount%8 != 0 {
		s[len(s)-1] = 1<<(slotCount%8) - 1
	}
	return s
}

// Add inserts slot, and grows the bitmap as needed.
func (s *Set) Add(slot int) {
	if missingBytes := slot/8 + 1 - len(*s); missingBytes > 0 {
		*s = append(*s, make([]byte, missingBytes)...)
	}
	(*s)[slot/8] |= 1 << (slot % 8)
}

// Remove deletes slot, which must be within the bitmap.
func (s Set) Remove(slot int) { s[slot/8] &^= 1 << (slot % 8) }

// Contains reports whether slot is in the set.
func (s Set) Contains(slot int) bool {
	return slot >= 0 && slot/8 < len(s) && s[slot/8]&(1<<(slot%8)) != 0
}

// Count returns the number of slots in the set.
func (s Set) Count() int {
	count := 0
	for _, octet := range s {
		count += bits.OnesCount8(octet)
	}
	return count
}

// All iterates over the slots in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, octet := range s {
			for ; octet != 0; octet &= octet - 1 {
				if !yield(index*8 + bits.TrailingZeros8(octet)) {
					return
				}
			}
		}
	}
}
