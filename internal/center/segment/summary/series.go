package summary

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"fogsum.example/fogsum/internal/protocol/outcome"
)

// Field is an index of Sums. The values are stored, so a new field is appended. It is zero in every earlier
// series, and costs nothing where it is unused.
type Field int

// The first four fields cover published totals, and the next two withheld ones.
const (
	TotalWh Field = iota
	IncludedCount
	EnrolledCount
	PublishedCount
	WithheldCount
	WithheldEnrolledCount
	// These cover the published totals that have reactive energy, and are zero in the series of a Label. ReactiveWh is
	// their active energy.
	ReactiveCount
	ReactiveWh
	TotalVarh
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
	all := whole
	if row.Reactive.IsPresent {
		all[ReactiveCount], all[ReactiveWh], all[TotalVarh] = 1, row.TotalWh, row.Reactive.TotalVarh
	}
	add(Label{}, all)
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

// appendDifference appends a bit mask of the fields in which sums differs from previous, as a uvarint, and
// then their differences as varints.
func appendDifference(dst []byte, previous, sums *Sums) []byte {
	var mask uint64
	for field := range sums {
		if sums[field] != previous[field] {
			mask |= 1 << field
		}
	}
	for dst = binary.AppendUvarint(dst, mask); mask != 0; mask &= mask - 1 {
		field := bits.TrailingZeros64(mask)
		dst = binary.AppendVarint(dst, sums[field]-previous[field])
	}
	return dst
}

// addDifference adds the result of appendDifference at the start of encoded to sums, and returns the rest.
func addDifference(sums *Sums, encoded []byte) (rest []byte, err error) {
	mask, size := binary.Uvarint(encoded)
	if size <= 0 || mask >= 1<<fieldCount {
		return nil, errMalformed
	}
	for rest = encoded[size:]; mask != 0; mask &= mask - 1 {
		difference, size := binary.Varint(rest)
		if size <= 0 {
			return nil, errMalformed
		}
		sums[bits.TrailingZeros64(mask)] += difference
		rest = rest[size:]
	}
	return rest, nil
}

// seriesWriter encodes the total and the Extremes of a series, and then the Sums of each interval as their
// difference from the previous.
type seriesWriter struct {
	encoded         []byte
	previous, total Sums
	extremes        Extremes
	// window has the intervals from offset on, which are not yet encoded.
	window [WindowLength]Sums
	offset uint32
}

// advance encodes the intervals below the window that has offset.
func (w *seriesWriter) advance(offset uint32) {
	for ; offset >= w.offset+WindowLength; w.offset += WindowLength {
		for index := range w.window {
			w.encoded, w.previous = appendDifference(w.encoded, &w.previous, &w.window[index]), w.window[index]
			w.total.Add(&w.previous)
			w.extremes.addInterval(w.offset+uint32(index), &w.previous)
		}
		clear(w.window[:])
	}
}

// finish returns the series of length intervals.
func (w *seriesWriter) finish(length uint32) []byte {
	w.advance(length)
	return append(w.extremes.appendTo(appendDifference(nil, &Sums{}, &w.total)), w.encoded...)
}

// Series iterates over the Sums of each interval of a summary.
type Series struct {
	Label
	// Total and Extremes cover all intervals. Most days of a long period need only these.
	Total    Sums
	Extremes Extremes
	encoded  []byte
	current  Sums
}

// ReadInterval is ReadNext(1) without a copy. The result is valid until the next call.
func (s *Series) ReadInterval() (_ *Sums, err error) {
	s.encoded, err = addDifference(&s.current, s.encoded)
	return &s.current, err
}

// ReadNext returns the sum of the next intervalCount intervals.
func (s *Series) ReadNext(intervalCount uint32) (total Sums, err error) {
	for range intervalCount {
		if s.encoded, err = addDifference(&s.current, s.encoded); err != nil {
			return total, err
		}
		total.Add(&s.current)
	}
	return total, nil
}
