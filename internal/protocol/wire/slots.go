package wire

// A multicast datagram encodes a set of slots as
//
//	first slot (2) || slot count (2) || is inverted (1) || Rice set
//
// The Rice set is over the slots from the first on. If it is inverted, it holds the
// slots that are not in the set, which is shorter for a sparse one.

import (
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const slotsPrefixSize = 5

func appendSlots(dst []byte, slots slotset.Set) []byte {
	first, end := 0, 0
	for slot := range slots.All() {
		if end == 0 {
			first = slot
		}
		end = slot + 1
	}
	isInverted := 2*slots.Count() < end-first
	var shifted slotset.Set
	for slot := first; slot < end; slot++ {
		if slots.Contains(slot) != isInverted {
			shifted.Add(slot - first)
		}
	}
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, uint16(first)), uint16(end-first))
	return appendRiceSet(appendFlag(dst, isInverted), shifted, end-first)
}

func parseSlots(data []byte) (slots slotset.Set, err error) {
	if len(data) <= slotsPrefixSize {
		return nil, fmt.Errorf("slot set has %d bytes, expected over %d", len(data), slotsPrefixSize)
	}
	first, count := int(binary.BigEndian.Uint16(data)), int(binary.BigEndian.Uint16(data[2:]))
	if first+count > MaxSlotCount {
		return nil, fmt.Errorf("slot set ends at %d, expected at most %d", first+count, MaxSlotCount)
	}
	shifted, err := parseRiceSet(data[slotsPrefixSize:], count)
	if err != nil {
		return nil, fmt.Errorf("slot set: %w", err)
	}
	for offset := range count {
		if isInverted := data[4] != 0; shifted.Contains(offset) != isInverted {
			slots.Add(first + offset)
		}
	}
	return slots, nil
}

func appendFlag(dst []byte, flag bool) []byte {
	if flag {
		return append(dst, 1)
	}
	return append(dst, 0)
}
