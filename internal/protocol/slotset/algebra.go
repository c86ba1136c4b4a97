package slotset

import "bytes"

// New returns the set of slots.
func New(slots ...int) (s Set) {
	for _, slot := range slots {
		s.Add(slot)
	}
	return s
}

// Subtract returns a new set of the slots of s that other lacks, without trailing zero bytes.
func (s Set) Subtract(other Set) (difference Set) {
	difference = bytes.Clone(s)
	for index := range min(len(s), len(other)) {
		difference[index] &^= other[index]
	}
	if difference = bytes.TrimRight(difference, "\x00"); len(difference) == 0 {
		return nil
	}
	return difference
}

// Intersect returns a new set of the slots that are in both sets, without trailing zero bytes.
func (s Set) Intersect(other Set) Set { return s.Subtract(s.Subtract(other)) }

// Intersects reports whether a slot is in both sets.
func (s Set) Intersects(other Set) bool {
	for index := range min(len(s), len(other)) {
		if s[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// Unite returns a new set of the slots of all sets, without trailing zero bytes.
func Unite(sets ...Set) (union Set) {
	for _, set := range sets {
		for slot := range set.All() {
			union.Add(slot)
		}
	}
	return union
}
