package summary

import "encoding/binary"

// Extremes covers the intervals of a series that have a published total.
type Extremes struct {
	IntervalCount int64
	// Peak is the first of them with the highest TotalWh, and PeakOffset its index in the series.
	Peak       Sums
	PeakOffset int64
	MinWh      int64
}

// addInterval is called in order of time.
func (e *Extremes) addInterval(offset uint32, sums *Sums) {
	if sums[PublishedCount] == 0 {
		return
	}
	if e.IntervalCount == 0 || sums[TotalWh] > e.Peak[TotalWh] {
		e.Peak, e.PeakOffset = *sums, int64(offset)
	}
	if e.IntervalCount == 0 || sums[TotalWh] < e.MinWh {
		e.MinWh = sums[TotalWh]
	}
	e.IntervalCount++
}

func (e *Extremes) listNumbers() [3]*int64 {
	return [...]*int64{&e.IntervalCount, &e.PeakOffset, &e.MinWh}
}

// appendTo appends a varint for each of listNumbers, and then Peak.
func (e *Extremes) appendTo(dst []byte) []byte {
	for _, number := range e.listNumbers() {
		dst = binary.AppendVarint(dst, *number)
	}
	return appendDifference(dst, &Sums{}, &e.Peak)
}

// cut decodes the result of appendTo at the start of encoded, and returns the rest.
func (e *Extremes) cut(encoded []byte) (rest []byte, err error) {
	for _, number := range e.listNumbers() {
		var size int
		if *number, size = binary.Varint(encoded); size <= 0 {
			return nil, errMalformed
		}
		encoded = encoded[size:]
	}
	return addDifference(&e.Peak, encoded)
}
