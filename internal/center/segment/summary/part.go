package summary

import (
	"bytes"
	"slices"
	"sort"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/cellset"
)

// Part is the summary of some outcomes.
type Part struct {
	// Cells are those of the outcomes. Other outcomes of the same intervals may exist.
	Cells cellset.Set
	// OpenRecords returns the argument of ReadSeries and ReadWithheld.
	OpenRecords func() (keyvalue.Table, error)
}

// BuildPart ends the summary, and keeps it in memory.
func (b *Builder) BuildPart() Part {
	records := &memoryTable{bounds: []uint32{0}}
	_ = b.WriteRecords(records.addRecord) // That never fails.
	records.data, records.bounds = slices.Clone(records.data), slices.Clone(records.bounds)
	return Part{Cells: b.GetCells(), OpenRecords: func() (keyvalue.Table, error) { return records, nil }}
}

// memoryTable implements keyvalue.Table in two allocations.
type memoryTable struct {
	// data has each key and then its value, in ascending order. bounds has their offsets, and then its length.
	data   []byte
	bounds []uint32
}

func (t *memoryTable) addRecord(key, value []byte) error {
	for _, field := range [][]byte{key, value} {
		t.data = append(t.data, field...)
		t.bounds = append(t.bounds, uint32(len(t.data)))
	}
	return nil
}

func (t *memoryTable) getField(index int) []byte { return t.data[t.bounds[index]:t.bounds[index+1]] }

func (t *memoryTable) findRecord(lower []byte) int {
	return sort.Search(len(t.bounds)/2, func(index int) bool { return bytes.Compare(t.getField(2*index), lower) >= 0 })
}

func (t *memoryTable) Get(key []byte) (value []byte, found bool, err error) {
	if index := t.findRecord(key); index < len(t.bounds)/2 && bytes.Equal(t.getField(2*index), key) {
		return t.getField(2*index + 1), true, nil
	}
	return nil, false, nil
}

func (t *memoryTable) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	for index := t.findRecord(lower); index < len(t.bounds)/2; index++ {
		if key := t.getField(2 * index); upper != nil && bytes.Compare(key, upper) >= 0 ||
			!visit(key, t.getField(2*index+1)) {
			break
		}
	}
	return nil
}

func (*memoryTable) Close() error { return nil }
