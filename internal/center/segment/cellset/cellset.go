// Package cellset implements sets of cells. A cell is one interval of one neighborhood.
package cellset

import (
	"iter"
	"maps"
	"slices"
	"sort"
)

// Set is an immutable set of cells with the intervals From <= t < To. It stores runs, so all cells of consecutive
// neighborhoods take two numbers.
type Set struct {
	From, To uint32
	// bounds ascend, and are alternately the index of a run's first cell and that after its last. Cells are
	// ordered by neighborhood, then by interval.
	bounds []uint64
}

func (s Set) getIndex(neighborhood, interval uint32) uint64 {
	return uint64(neighborhood)*uint64(s.To-s.From) + uint64(interval-s.From)
}

// Decode is the inverse of Encode.
func Decode(from, to uint32, encoded []uint64) Set {
	s := Set{From: from, To: to, bounds: make([]uint64, len(encoded)&^1)}
	var bound uint64
	for index := range s.bounds {
		bound += encoded[index]
		s.bounds[index] = bound
	}
	return s
}

// Encode returns the lengths of the runs of cells that are alternately outside and inside s.
func (s Set) Encode() []uint64 {
	encoded := slices.Clone(s.bounds)
	for index := len(encoded) - 1; index > 0; index-- {
		encoded[index] -= encoded[index-1]
	}
	return encoded
}

// Count returns the number of cells.
func (s Set) Count() (count uint64) {
	for run := range slices.Chunk(s.bounds, 2) {
		count += run[1] - run[0]
	}
	return count
}

// countBounds returns the number of bounds up to index, which is odd if that cell is in s.
func (s Set) countBounds(index uint64) int {
	return sort.Search(len(s.bounds), func(position int) bool { return s.bounds[position] > index })
}

// Contains reports whether s has a cell.
func (s Set) Contains(neighborhood, interval uint32) bool {
	return s.From <= interval && interval < s.To && s.countBounds(s.getIndex(neighborhood, interval))%2 == 1
}

// Gaps iterates over the runs of a neighborhood's intervals from <= t < to that s lacks. They must be within s.From
// and s.To.
func (s Set) Gaps(neighborhood, from, to uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(from, to uint32) bool) {
		first, end := s.getIndex(neighborhood, from), s.getIndex(neighborhood, to)
		for start, position := first, s.countBounds(first); start < end; position++ {
			next := end
			if position < len(s.bounds) {
				next = min(end, s.bounds[position])
			}
			if position%2 == 0 && start < next && !yield(from+uint32(start-first), from+uint32(next-first)) {
				return
			}
			start = next
		}
	}
}

// Union returns the cells of s and other, which has the same intervals and no cell of s.
func (s Set) Union(other Set) Set {
	// Where two runs touch, their bound occurs twice, which is an empty gap.
	s.bounds = slices.Concat(s.bounds, other.bounds)
	slices.Sort(s.bounds)
	return s
}

// Builder collects the cells of a Set.
type Builder struct {
	set Set
	// bounds has those of each neighborhood.
	bounds map[uint32]*[]uint64
}

// NewBuilder returns a Builder for the intervals from <= t < to.
func NewBuilder(from, to uint32) *Builder {
	return &Builder{set: Set{From: from, To: to}, bounds: map[uint32]*[]uint64{}}
}

// AddCell adds a cell. The intervals of one neighborhood must ascend.
func (b *Builder) AddCell(neighborhood, interval uint32) {
	bounds, index := b.bounds[neighborhood], b.set.getIndex(neighborhood, interval)
	if bounds == nil {
		bounds = new([]uint64)
		b.bounds[neighborhood] = bounds
	}
	*bounds = appendRun(*bounds, index, index+1)
}

func appendRun(bounds []uint64, first, end uint64) []uint64 {
	if last := len(bounds) - 1; last > 0 && bounds[last] == first {
		bounds[last] = end
		return bounds
	}
	return append(bounds, first, end)
}

// Build returns the cells so far.
func (b *Builder) Build() Set {
	s := b.set
	for _, neighborhood := range slices.Sorted(maps.Keys(b.bounds)) {
		for run := range slices.Chunk(*b.bounds[neighborhood], 2) {
			s.bounds = appendRun(s.bounds, run[0], run[1])
		}
	}
	return s
}
