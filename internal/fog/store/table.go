package store

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Table maps slots to values of one length. The values share one array, so the
// garbage collector has no pointer per report to scan. A nil Table is empty.
type Table struct {
	valueSize int
	values    []byte
	slots     slotset.Set
	count     int
}

// Get returns the value of slot, or nil. The caller must not modify it.
func (t *Table) Get(slot int) []byte {
	if t == nil || !t.slots.Contains(slot) {
		return nil
	}
	return t.values[slot*t.valueSize:][:t.valueSize:t.valueSize]
}

// Slots returns the slots that have a value. The caller must not modify it.
func (t *Table) Slots() slotset.Set {
	if t == nil {
		return nil
	}
	return t.slots
}

// Count returns the number of slots that have a value.
func (t *Table) Count() int {
	if t == nil {
		return 0
	}
	return t.count
}

// AcceptsSize reports whether the table is nil, or has values of valueSize bytes.
func (t *Table) AcceptsSize(valueSize int) bool { return t == nil || t.valueSize == valueSize }

// ComputeChecksum returns a checksum of the values.
func (t *Table) ComputeChecksum() uint32 {
	if t == nil {
		return 0
	}
	return crc32.ChecksumIEEE(t.values)
}

// isNewerAddress breaks ties, so that replicas that exchange their addresses end up equal.
func isNewerAddress(value, previous []byte) bool {
	return cmp.Or(cmp.Compare(ParseAddress(value).Version, ParseAddress(previous).Version),
		bytes.Compare(value, previous)) > 0
}

// put stores record. An address replaces an older one; for other kinds the
// first value wins, which is what makes a retried report count once.
func (t *Table) put(record Record) (changed bool) {
	if previous := t.Get(record.Slot); previous == nil {
		if missingBytes := (record.Slot+1)*t.valueSize - len(t.values); missingBytes > 0 {
			t.values = slices.Grow(t.values, missingBytes)[:len(t.values)+missingBytes]
		}
		t.slots.Add(record.Slot)
		t.count++
	} else if record.Kind != KindAddress || !isNewerAddress(record.Value, previous) {
		return false
	}
	copy(t.values[record.Slot*t.valueSize:], record.Value)
	return true
}
