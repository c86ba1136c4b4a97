// Package history owns the recorded readings, and the ranges of those that have been evicted.
//
// Invariants:
//   - An interval enters the history at most once, ever, in the same commit as its KindReport record. Only a report
//     that returns from the gate creates that record again, with the same bytes. So a meter produces one report per
//     interval across all epochs and neighborhoods. Two would reveal the difference of their readings.
//   - The commit that erases an interval adds it to the evicted ranges, which are refused for ever. They are ranges
//     and not one mark, so that readings under a clock that was far ahead do not make the meter refuse the present.
package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// ErrEvicted is documented in package meter.
var ErrEvicted = errors.New("interval is older than the retained history")

// A KindReadings page is a list of entries: interval%ReadingsPerPage in one byte, then the Wh in four. The varh of
// a reading, if it has any, is the next entry, whose first byte also has reactiveFlag.
const (
	reactiveFlag     = 0x80
	ReadingsPerPage  = 32
	readingEntrySize = 5
)

const maxEvictedRangeCount = 8

// Range is the intervals from First to before End.
type Range struct{ First, End uint32 }

// Contains reports whether interval is in r.
func (r Range) Contains(interval uint32) bool { return r.First <= interval && interval < r.End }

func getPageRange(pageID uint64) Range {
	return Range{uint32(pageID * ReadingsPerPage), uint32(min((pageID+1)*ReadingsPerPage, math.MaxUint32))}
}

// Reading is one entry of the history.
type Reading struct {
	Interval uint32
	state.Energy
}

// getInterval returns the interval of an entry of the page with pageID.
func getInterval(pageID uint64, entry []byte) uint32 {
	return getPageRange(pageID).First + uint32(entry[0]&^reactiveFlag)
}

func isReactive(entry []byte) bool { return entry[0]&reactiveFlag != 0 }

// History keeps its readings in the storage only. A method that changes it returns the records to commit.
type History struct {
	*device.Device
	readingCount int
	evicted      []Range // ascending
}

// New returns an empty history.
func New(dev *device.Device) *History { return &History{Device: dev} }

// Load checks the stored pages, and reads the evicted ranges.
func (h *History) Load() error {
	for _, pageID := range h.Store.ListIDs(state.KindReadings) {
		page := h.Store.Get(state.KindReadings, pageID)
		isValid := len(page) > 0 && len(page)%readingEntrySize == 0 && pageID <= math.MaxUint32/ReadingsPerPage
		for entry := range slices.Chunk(page, readingEntrySize) {
			isValid = isValid && getPageRange(pageID).Contains(getInterval(pageID, entry))
		}
		if !isValid {
			return state.KindReadings.DescribeCorruption(pageID, errors.New("malformed page"))
		}
		h.readingCount += h.countReadings([]uint64{pageID})
	}
	value := h.Store.Get(state.KindEvictionMark, uint64(state.KindReadings))
	if len(value) == 4 { // State of version 1 has only the end of a range from 0.
		value = append(make([]byte, 4), value...)
	}
	if len(value)%8 != 0 {
		return state.KindEvictionMark.DescribeCorruption(uint64(state.KindReadings), errors.New("truncated range"))
	}
	for bounds := range slices.Chunk(value, 8) {
		h.evicted = append(h.evicted, Range{binary.BigEndian.Uint32(bounds), binary.BigEndian.Uint32(bounds[4:])})
	}
	return nil
}

// FindReading returns the reading of interval.
func (h *History) FindReading(interval uint32) (energy state.Energy, found bool) {
	page := h.Store.Get(state.KindReadings, uint64(interval/ReadingsPerPage))
	for entry := range slices.Chunk(page, readingEntrySize) {
		switch uint32(entry[0]) {
		case interval % ReadingsPerPage:
			energy.Wh, found = int32(binary.BigEndian.Uint32(entry[1:])), true
		case interval%ReadingsPerPage | reactiveFlag:
			energy.Varh, energy.HasVarh = int32(binary.BigEndian.Uint32(entry[1:])), true
		}
	}
	return energy, found
}

// HasReading reports whether FindReading finds interval.
func (h *History) HasReading(interval uint32) bool {
	_, found := h.FindReading(interval)
	return found
}

// IsEvicted reports whether interval may have had a reading that has been erased.
func (h *History) IsEvicted(interval uint32) bool {
	return slices.ContainsFunc(h.evicted, func(r Range) bool { return r.Contains(interval) })
}

// FindEnd returns the interval after the highest one with a reading, or 0.
func (h *History) FindEnd() (end uint32) {
	for _, pageID := range h.Store.ListIDs(state.KindReadings) {
		for entry := range slices.Chunk(h.Store.Get(state.KindReadings, pageID), readingEntrySize) {
			end = max(end, getInterval(pageID, entry)+1)
		}
	}
	return end
}

// NoEnd is the End of a gap that no reading follows.
const NoEnd = math.MaxUint32

// FindGap returns the intervals between the last reading before interval and the first one from interval on.
func (h *History) FindGap(interval uint32) Range {
	gap := Range{End: NoEnd}
	for _, pageID := range h.Store.ListIDs(state.KindReadings) {
		for entry := range slices.Chunk(h.Store.Get(state.KindReadings, pageID), readingEntrySize) {
			if other := getInterval(pageID, entry); other < interval {
				gap.First = max(gap.First, other+1)
			} else {
				gap.End = min(gap.End, other)
			}
		}
	}
	return gap
}

// AddReadings adds readings, whose intervals must ascend, and be neither recorded nor evicted.
func (h *History) AddReadings(readings []Reading) (changes []state.Entry) {
	for _, reading := range readings {
		pageID := uint64(reading.Interval / ReadingsPerPage)
		if len(changes) == 0 || changes[len(changes)-1].Key != state.KindReadings.MakeKey(pageID) {
			stored := h.Store.Get(state.KindReadings, pageID)
			if stored == nil {
				uptime := uint32(h.Uptime.CountIntervals())
				changes = append(changes, state.KindPageUptime.MakeIntegerRecord(pageID, uptime))
			}
			changes = append(changes, state.KindReadings.MakeRecord(pageID, stored))
		}
		page := &changes[len(changes)-1]
		entry := binary.BigEndian.AppendUint32([]byte{byte(reading.Interval % ReadingsPerPage)}, uint32(reading.Wh))
		if reading.HasVarh {
			entry = binary.BigEndian.AppendUint32(append(entry, entry[0]|reactiveFlag), uint32(reading.Varh))
		}
		page.Value = slices.Concat(page.Value, entry)
	}
	h.readingCount += len(readings)
	return changes
}

// FindExpiredPage returns the next page to erase: one whose last reading was recorded one retention period ago by
// the uptime, or the earliest page while a retention period's readings remain without it. Pages of the future
// are counted apart, so that they displace no current reading. The wall clock can therefore only delay an eviction.
func (h *History) FindExpiredPage(now step.Time) (page Range, found bool) {
	if h.readingCount == 0 {
		return Range{}, false
	}
	pageIDs := h.Store.ListIDs(state.KindReadings)
	oldest := slices.MinFunc(pageIDs, func(a, b uint64) int {
		return cmp.Compare(h.getPageUptime(a), h.getPageUptime(b))
	})
	if h.Uptime.CountIntervals() >= h.getPageUptime(oldest)+ReadingsPerPage+h.GetRetention() {
		return getPageRange(oldest), true
	}
	pastCount := sort.Search(len(pageIDs), func(index int) bool {
		return h.IsFuture(now, getPageRange(pageIDs[index]).First)
	})
	for _, part := range [][]uint64{pageIDs[:pastCount], pageIDs[pastCount:]} {
		if len(part) > 0 && h.countReadings(part[1:]) >= int(h.Deployment.Timing.CountRetainedIntervals()) {
			return getPageRange(part[0]), true
		}
	}
	return Range{}, false
}

func (h *History) countReadings(pageIDs []uint64) (count int) {
	for _, pageID := range pageIDs {
		for entry := range slices.Chunk(h.Store.Get(state.KindReadings, pageID), readingEntrySize) {
			if !isReactive(entry) {
				count++
			}
		}
	}
	return count
}

// getPageUptime returns the uptime, in intervals, at the first reading of a page.
func (h *History) getPageUptime(pageID uint64) int64 {
	if value := h.Store.Get(state.KindPageUptime, pageID); len(value) == 4 {
		return int64(binary.BigEndian.Uint32(value))
	}
	return 0 // The page is from state of version 1.
}

// EraseReadings purges the readings in erased. If any of them may have been sent, the commit needs MarkEvicted too.
func (h *History) EraseReadings(erased Range) (changes []state.Entry) {
	for _, pageID := range h.Store.ListIDs(state.KindReadings) {
		page := getPageRange(pageID)
		if page.End <= erased.First || page.First >= erased.End {
			continue
		}
		remaining := state.KindReadings.MakePurge(pageID)
		for entry := range slices.Chunk(h.Store.Get(state.KindReadings, pageID), readingEntrySize) {
			if !erased.Contains(getInterval(pageID, entry)) {
				remaining.Value = append(remaining.Value, entry...)
			} else if !isReactive(entry) {
				h.readingCount--
			}
		}
		if changes = append(changes, remaining); remaining.Value == nil {
			changes = append(changes, state.KindPageUptime.MakeDeletion(pageID))
		}
	}
	return changes
}

// MarkEvicted refuses added for ever. It also closes each gap of up to one retention period between two ranges: that
// much time has passed since the range before the gap was recorded.
func (h *History) MarkEvicted(added Range) state.Entry {
	ranges := append(h.evicted, added)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	h.evicted = ranges[:1]
	for index, next := range ranges[1:] {
		last := &h.evicted[len(h.evicted)-1]
		if int64(next.First)-int64(last.End) <= h.GetRetention() || index == 0 && len(ranges) > maxEvictedRangeCount {
			last.End = max(last.End, next.End)
		} else {
			h.evicted = append(h.evicted, next)
		}
	}
	var bounds []uint32
	for _, r := range h.evicted {
		bounds = append(bounds, r.First, r.End)
	}
	return state.KindEvictionMark.MakeIntegerRecord(uint64(state.KindReadings), bounds...)
}

// CheckInvariants compares the count with the pages, and checks the order of the evicted ranges.
func (h *History) CheckInvariants() error {
	if storedCount := h.countReadings(h.Store.ListIDs(state.KindReadings)); storedCount != h.readingCount {
		return fmt.Errorf("history has %d stored readings, expected %d", storedCount, h.readingCount)
	}
	for index := 1; index < len(h.evicted); index++ {
		if h.evicted[index-1].End >= h.evicted[index].First {
			return fmt.Errorf("evicted ranges %v overlap or are out of order", h.evicted)
		}
	}
	return nil
}
