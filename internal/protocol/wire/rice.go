package wire

// A set is encoded by its absent slots. Byte 0 is the Rice parameter k. For each
// absent slot in ascending order, its gap is the number of included slots since
// the previous absent one, written as gap>>k one bits, a zero bit, and the low k
// bits of gap. Bits are most significant first. The last byte is padded with one
// bits, which cannot complete a gap.

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const maxRiceParameter = 13

// AppendSparseSet appends the encoding of a set that has few of its slots: a 16-bit slot count, and its slots as the
// absent ones of an included set.
func AppendSparseSet(dst []byte, set slotset.Set) []byte {
	slotCount := 8 * len(set)
	dst = binary.BigEndian.AppendUint16(dst, uint16(slotCount))
	return appendRiceSet(dst, slotset.NewFull(slotCount).Subtract(set), slotCount)
}

// ParseSparseSet decodes the result of AppendSparseSet.
func ParseSparseSet(data []byte) (slotset.Set, error) {
	if len(data) < 3 {
		return nil, fmt.Errorf("sparse set has %d bytes, expected at least 3", len(data))
	}
	slotCount := int(binary.BigEndian.Uint16(data))
	complement, err := parseRiceSet(data[2:], slotCount)
	if err != nil {
		return nil, err
	}
	return slotset.NewFull(slotCount).Subtract(complement), nil
}

func appendRiceSet(dst []byte, included slotset.Set, slotCount int) []byte {
	gaps := make([]int, 0, 128)
	runStart := 0
	for slot := range slotCount {
		if !included.Contains(slot) {
			gaps = append(gaps, slot-runStart)
			runStart = slot + 1
		}
	}
	parameter, bitCount := selectRiceParameter(gaps)
	dst = append(dst, byte(parameter))
	position := 8 * len(dst)
	for range (bitCount + 7) / 8 {
		dst = append(dst, 0xff)
	}
	for _, gap := range gaps {
		position += gap >> parameter
		remainder := gap & (1<<parameter - 1)
		// Bit number parameter of remainder is the zero that ends the quotient.
		for shift := parameter; shift >= 0; shift-- {
			if remainder>>shift&1 == 0 {
				dst[position/8] &^= 0x80 >> (position % 8)
			}
			position++
		}
	}
	return dst
}

// selectRiceParameter returns the lowest parameter that minimizes bitCount.
func selectRiceParameter(gaps []int) (parameter, bitCount int) {
	for candidate := range maxRiceParameter + 1 {
		candidateBitCount := 0
		for _, gap := range gaps {
			candidateBitCount += gap>>candidate + 1 + candidate
		}
		if candidate == 0 || candidateBitCount < bitCount {
			parameter, bitCount = candidate, candidateBitCount
		}
	}
	return parameter, bitCount
}

// parseRiceSet decodes data, which has at least one byte.
func parseRiceSet(data []byte, slotCount int) (slotset.Set, error) {
	parameter := int(data[0])
	if parameter > maxRiceParameter {
		return nil, fmt.Errorf("the Rice parameter is %d, expected at most %d", parameter, maxRiceParameter)
	}
	getBit := func(position int) int { return int(data[position/8]>>(7-position%8)) & 1 }
	included := slotset.NewFull(slotCount)
	slot := 0
	for position, end := 8, 8*len(data); position < end; {
		gap := 0
		for ; position < end && getBit(position) == 1; position++ {
			gap++
		}
		if position == end && gap < 8 {
			break
		}
		if position+1+parameter > end {
			return nil, fmt.Errorf("the gap that starts at slot %d is truncated", slot)
		}
		for offset := range parameter {
			gap = gap<<1 | getBit(position+1+offset)
		}
		position += 1 + parameter
		if slot+gap >= slotCount {
			return nil, fmt.Errorf("absent slot %d is not below the slot count %d", slot+gap, slotCount)
		}
		included.Remove(slot + gap)
		slot += gap + 1
	}
	return bytes.TrimRight(included, "\x00"), nil
}
