package summary

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"fogsum.example/fogsum/internal/protocol/outcome"
)

// Field is an index of Sums. The values are stored, so a new field, such as reactive energy, is appended. It is
// zero in every earlier series, and costs nothing where it is unused.
type Field int

// The first four fields cover published totals, and the others withheld ones.
const (
	TotalWh Field = iota
	IncludedCount
	EnrolledCount
	PublishedCount
	WithheldCount
	WithheldEnrolledCount
	fieldCount
)

// Sums adds up outcomes, or the subtotals of one label.
type Sums [fieldCount]int64

// Add adds other to s.
func (s *Sums) Add(other *Sums) {
	for field := range s {
		s[field] += other[field]
	}
}

// Subtract undoes Add.
func (s *Sums) Subtract(other *Sums) {
	for field := range s {
		s[field] -= other[field]
	}
}

// Split calls add with what a final outcome contributes to each series of its groups.
func Split(row *outcome.Outcome, add func(Label, Sums)) {
	if row.Status != outcome.Published {
		add(Label{}, Sums{WithheldCount: 1, WithheldEnrolledCount: int64(row.EnrolledCount)})
		return
	}
	whole := Sums{
		TotalWh: row.TotalWh, IncludedCount: int64(row.IncludedCount()), EnrolledCount: int64(row.EnrolledCount),
		PublishedCount: 1,
	}
	add(Label{}, whole)
	if subtotals := &row.Subtotals; subtotals.IsReleased() {
		add(Label{Kind: subtotals.Kind}, whole)
		for index, value := range subtotals.Values[:subtotals.CountLabels()] {
			add(Label{subtotals.Kind, subtotals.Labels[index]}, Sums{
				TotalWh: value.TotalWh, IncludedCount: int64(value.IncludedCount),
				EnrolledCount: int64(value.EnrolledCount), PublishedCount: 1,
			})
		}
	}
}

var errMalformed = errors.New("a stored summary is malformed, or has a field of a later release")

// seriesWriter encodes the Sums of consecutive intervals. Each is a bit mask of the fields that differ from those of
// the previous interval, as a uvarint, and then their differences as varints.
type seriesWriter struct {
	encoded  []byte
	previous Sums
	// window has the intervals from offset on, which are not yet encoded.
	window [WindowLength]Sums
	offset uint32
}

// advance encodes the intervals below the window that has offset.
func (w *seriesWriter) advance(offset uint32) {
	for ; offset >= w.offset+WindowLength; w.offset += WindowLength {
		for _, sums := range w.window {
			var mask uint64
			for field := range sums {
				if sums[field] != w.previous[field] {
					mask |= 1 << field
				}
			}
			w.encoded = binary.AppendUvarint(w.encoded, mask)
			for ; mask != 0; mask &= mask - 1 {
				field := bits.TrailingZeros64(mask)
				w.encoded = binary.AppendVarint(w.encoded, sums[field]-w.previous[field])
			}
			w.previous = sums
		}
		clear(w.window[:])
	}
}

// Series iterates over the Sums of each interval of a summary.
type Series struct {
	Label
	encoded []byte
	current Sums
}

// ReadNext returns the sum of the next intervalCount intervals.
func (s *Series) ReadNext(intervalCount uint32) (total Sums, err error) {
	for range intervalCount {
		mask, size := binary.Uvarint(s.encoded)
		if size <= 0 || mask >= 1<<fieldCount {
			return total, errMalformed
		}
		for s.encoded = s.encoded[size:]; mask != 0; mask &= mask - 1 {
			difference, size := binary.Varint(s.encoded)
			if size <= 0 {
				return total, errMalformed
			}
			s.current[bits.TrailingZeros64(mask)] += difference
			s.encoded = s.encoded[size:]
		}
		total.Add(&s.current)
	}
	return total, nil
}
