package inventory

// A file may list tens of millions of meters. A row therefore takes 44 bytes and its ID, in blocks without pointers,
// and rows share the values that repeat.

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	blockRowCount = 1 << 14
	minIndexSize  = 16
)

// ChangeFile is the content of a meters file. Its zero value has no rows.
type ChangeFile struct {
	Path string
	// LabelWarning describes the labels that are invalid, and is "" if there are none.
	LabelWarning string
	// LabelConflicts has a line for each row of an export that gives its meter a second tariff class.
	LabelConflicts []string
	// MalformedRows has the rows of an export that have no certain meter, and so are not among the others.
	MalformedRows []MalformedRow

	blocks []*block
	count  int
	// shared is indexed by storedRow.sharedIndex, and sharedIndexes is its inverse.
	shared        []sharedValues
	sharedIndexes map[sharedValues]uint32
	// These are by row index. laterRows has the other rows of a meter, under the index of its first.
	replaces  map[int]string
	problems  map[int]error
	laterRows map[int][]int
	// hasTariffConflict holds for the first row of each meter in LabelConflicts.
	hasTariffConflict map[int]bool
	// index is a hash table with linear probing, of each meter's first row. A map would take 1 GB more for 24 million.
	index []indexEntry
	seed  maphash.Seed
}

// indexEntry is empty if rowIndexPlusOne is 0. The hash spares a probe the cache misses of reading that row's ID.
type indexEntry struct{ hash, rowIndexPlusOne uint32 }

type block struct {
	rows []storedRow
	ids  strings.Builder
}

type storedRow struct {
	key keys.Public
	// idEnd is an offset in the IDs of the block.
	idEnd, rowNumber, sharedIndex uint32
}

type sharedValues struct {
	action Action
	site   Site
	labels Labels
}

// Count returns the number of rows.
func (f *ChangeFile) Count() int { return f.count }

func (f *ChangeFile) getRow(index int) *storedRow {
	return &f.blocks[index/blockRowCount].rows[index%blockRowCount]
}

func (f *ChangeFile) getMeter(index int) string {
	b, start := f.blocks[index/blockRowCount], uint32(0)
	if index%blockRowCount > 0 {
		start = f.getRow(index - 1).idEnd
	}
	return b.ids.String()[start:f.getRow(index).idEnd]
}

// Get returns the row with index.
func (f *ChangeFile) Get(index int) Change {
	row := f.getRow(index)
	shared := &f.shared[row.sharedIndex]
	return Change{
		RowNumber: int(row.rowNumber), Action: shared.action, Meter: f.getMeter(index), Key: row.key,
		Replaces: f.replaces[index], Site: shared.site, Labels: shared.labels, Problem: f.problems[index],
	}
}

// All yields the rows in order, with their indexes.
func (f *ChangeFile) All() iter.Seq2[int, Change] {
	return func(yield func(int, Change) bool) {
		for index := 0; index < f.count && yield(index, f.Get(index)); index++ {
			continue
		}
	}
}

// SetKey replaces the key of a row.
func (f *ChangeFile) SetKey(index int, key keys.Public) { f.getRow(index).key = key }

// FindMeter returns the index of the first row of a meter, or -1. isRepeated means that it has further rows.
func (f *ChangeFile) FindMeter(id string) (index int, isRepeated bool) {
	if f.count == 0 {
		return -1, false
	}
	entry, _ := f.findEntry(id)
	index = int(entry.rowIndexPlusOne) - 1
	return index, f.laterRows[index] != nil
}

// findEntry returns the entry of f.index that has id, or else the empty one for it.
func (f *ChangeFile) findEntry(id string) (_ *indexEntry, hash uint32) {
	hash = uint32(maphash.String(f.seed, id))
	return f.probeIndex(hash, func(rowIndex int) bool { return f.getMeter(rowIndex) == id }), hash
}

func (f *ChangeFile) probeIndex(hash uint32, isMatch func(rowIndex int) bool) *indexEntry {
	for position := hash; ; position++ {
		entry := &f.index[position&uint32(len(f.index)-1)]
		if entry.rowIndexPlusOne == 0 || entry.hash == hash && isMatch(int(entry.rowIndexPlusOne-1)) {
			return entry
		}
	}
}

// Append adds a row.
func (f *ChangeFile) Append(change Change) {
	if f.count == 0 {
		f.sharedIndexes, f.replaces = map[sharedValues]uint32{}, map[int]string{}
		f.hasTariffConflict = map[int]bool{}
		f.problems, f.laterRows, f.seed = map[int]error{}, map[int][]int{}, maphash.MakeSeed()
	}
	if f.count >= len(f.index)/4*3 {
		f.growIndex()
	}
	if f.count%blockRowCount == 0 {
		f.blocks = append(f.blocks, &block{rows: make([]storedRow, 0, min(f.count, blockRowCount))})
	}
	index, last := f.count, f.blocks[len(f.blocks)-1]
	last.ids.WriteString(change.Meter)
	last.rows = append(last.rows, storedRow{
		key: change.Key, idEnd: uint32(last.ids.Len()), rowNumber: uint32(change.RowNumber),
		sharedIndex: f.internValues(sharedValues{change.Action, change.Site, change.Labels}),
	})
	if f.count++; change.Replaces != "" {
		f.replaces[index] = strings.Clone(change.Replaces)
	}
	if change.Problem != nil {
		f.problems[index] = change.Problem
	}
	if entry, hash := f.findEntry(change.Meter); entry.rowIndexPlusOne == 0 {
		*entry = indexEntry{hash, uint32(index + 1)}
	} else {
		first := int(entry.rowIndexPlusOne - 1)
		f.laterRows[first] = append(f.laterRows[first], index)
	}
}

func (f *ChangeFile) growIndex() {
	previous := f.index
	f.index = make([]indexEntry, max(2*len(previous), minIndexSize))
	for _, entry := range previous {
		if entry.rowIndexPlusOne != 0 {
			*f.probeIndex(entry.hash, func(int) bool { return false }) = entry
		}
	}
}

func (f *ChangeFile) internValues(values sharedValues) uint32 {
	index, isKnown := f.sharedIndexes[values]
	if !isKnown {
		// A cell that is not cloned would keep its whole line in memory.
		for _, text := range []*string{
			(*string)(&values.action), &values.site.Neighborhood, &values.site.Feeder, &values.site.Substation,
			&values.labels.Phase, &values.labels.TariffClass,
		} {
			*text = strings.Clone(*text)
		}
		index = uint32(len(f.shared))
		f.shared, f.sharedIndexes[values] = append(f.shared, values), index
	}
	return index
}

// countSharedRows returns the number of rows with each element of f.shared.
func (f *ChangeFile) countSharedRows() []int {
	counts := make([]int, len(f.shared))
	for index := range f.count {
		counts[f.getRow(index).sharedIndex]++
	}
	return counts
}

// CountNeighborhoodRows returns the number of rows with each value of the column neighborhood.
func (f *ChangeFile) CountNeighborhoodRows() map[string]int {
	counts := map[string]int{}
	for index, count := range f.countSharedRows() {
		counts[f.shared[index].site.Neighborhood] += count
	}
	return counts
}

// FindRepeatedKeys returns a function that holds for each key that several rows have, and very rarely for another.
func (f *ChangeFile) FindRepeatedKeys() func(keys.Public) bool {
	hashes, isRepeated := make([]uint64, f.count), map[uint64]bool{}
	for index := range hashes {
		hashes[index] = maphash.Comparable(f.seed, f.getRow(index).key)
	}
	slices.Sort(hashes)
	for index := 1; index < len(hashes); index++ {
		if hashes[index] == hashes[index-1] {
			isRepeated[hashes[index]] = true
		}
	}
	return func(key keys.Public) bool { return isRepeated[maphash.Comparable(f.seed, key)] }
}
