package meter

// Readings are erased by count in the order of their intervals, and by the uptime since they were recorded.
// The commit that erases an interval adds it to the evicted ranges, which the meter
// refuses for ever. They are ranges and not one mark, so that readings under a clock
// that was far ahead do not make it refuse the present.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const maxEvictedRangeCount = 8

// intervalRange is the intervals from first to before end.
type intervalRange struct{ first, end uint32 }

func (r intervalRange) contains(interval uint32) bool { return r.first <= interval && interval < r.end }

func getPageRange(pageID uint64) intervalRange {
	return intervalRange{uint32(pageID * readingsPerPage), uint32(min((pageID+1)*readingsPerPage, math.MaxUint32))}
}

func (m *Meter) isEvicted(interval uint32) bool {
	return slices.ContainsFunc(m.evicted, func(r intervalRange) bool { return r.contains(interval) })
}

// addEvictedRange returns the record to commit. It also closes each gap of up to one
// retention period: that much time has passed since the range before the gap was recorded.
func (m *Meter) addEvictedRange(added intervalRange) Entry {
	ranges := append(m.evicted, added)
	slices.SortFunc(ranges, func(a, b intervalRange) int { return cmp.Compare(a.first, b.first) })
	m.evicted = ranges[:1]
	for index, next := range ranges[1:] {
		last := &m.evicted[len(m.evicted)-1]
		if int64(next.first)-int64(last.end) <= m.getRetention() || index == 0 && len(ranges) > maxEvictedRangeCount {
			last.end = max(last.end, next.end)
		} else {
			m.evicted = append(m.evicted, next)
		}
	}
	var bounds []uint32
	for _, r := range m.evicted {
		bounds = append(bounds, r.first, r.end)
	}
	return makeIntegerRecord(kindEvictionMark, uint64(kindReadings), bounds...)
}

func (m *Meter) loadEvictedRanges() error {
	value := m.storage.Get(kindEvictionMark.makeKey(uint64(kindReadings)))
	if len(value) == 4 { // State of version 1 has only the end of a range from 0.
		value = append(make([]byte, 4), value...)
	}
	if len(value)%8 != 0 {
		return describeCorruption(kindEvictionMark, uint64(kindReadings), errors.New("truncated range"))
	}
	for bounds := range slices.Chunk(value, 8) {
		m.evicted = append(m.evicted, intervalRange{
			binary.BigEndian.Uint32(bounds), binary.BigEndian.Uint32(bounds[4:]),
		})
	}
	return nil
}

// evictReadings erases each page whose last reading was recorded one retention period ago, and the earliest
// page while RetainedIntervals readings remain without it. Pages of the future are counted apart, so that they
// displace no current reading. The wall clock can therefore only delay an eviction.
func (m *Meter) evictReadings(now Time, out *Output) error {
	if err := m.evictHeldReadings(out); err != nil {
		return err
	}
	for m.readingCount > 0 {
		pageIDs := listIDs(m.storage, kindReadings)
		pageID := slices.MinFunc(pageIDs, func(a, b uint64) int {
			return cmp.Compare(m.getPageUptime(a), m.getPageUptime(b))
		})
		if m.countUptimeIntervals() < m.getPageUptime(pageID)+readingsPerPage+m.getRetention() {
			pastCount := sort.Search(len(pageIDs), func(index int) bool {
				return m.isFuture(now, getPageRange(pageIDs[index]).first)
			})
			switch {
			case m.isFirstPageSurplus(pageIDs[:pastCount]):
				pageID = pageIDs[0]
			case m.isFirstPageSurplus(pageIDs[pastCount:]):
				pageID = pageIDs[pastCount]
			default:
				return nil
			}
		}
		if err := m.eraseReadings(getPageRange(pageID), out); err != nil {
			return err
		}
	}
	return nil
}

// isFirstPageSurplus reports whether the pages after the first of pageIDs hold RetainedIntervals readings.
func (m *Meter) isFirstPageSurplus(pageIDs []uint64) bool {
	count := 0
	for _, pageID := range pageIDs[min(1, len(pageIDs)):] {
		count += len(m.storage.Get(kindReadings.makeKey(pageID))) / readingEntrySize
	}
	return count >= deployment.RetainedIntervals
}

// getPageUptime returns the uptime, in intervals, at the first reading of a page.
func (m *Meter) getPageUptime(pageID uint64) int64 {
	if value := m.storage.Get(kindPageUptime.makeKey(pageID)); len(value) == 4 {
		return int64(binary.BigEndian.Uint32(value))
	}
	return 0 // the page is from state of version 1
}

// eraseReadings erases the readings in erased, acked or not.
func (m *Meter) eraseReadings(erased intervalRange, out *Output) error {
	isErased := func(report pendingReport) bool { return erased.contains(report.interval) }
	if err := m.dropReports(isErased, out); err != nil {
		return err
	}
	var changes []Entry
	for _, pageID := range listIDs(m.storage, kindReadings) {
		if page := getPageRange(pageID); page.end <= erased.first || page.first >= erased.end {
			continue
		}
		remaining := Entry{Key: kindReadings.makeKey(pageID), Purge: true}
		for entry := range slices.Chunk(m.storage.Get(remaining.Key), readingEntrySize) {
			if erased.contains(getPageRange(pageID).first + uint32(entry[0])) {
				m.readingCount--
			} else {
				remaining.Value = append(remaining.Value, entry...)
			}
		}
		if changes = append(changes, remaining); remaining.Value == nil {
			changes = append(changes, Entry{Key: kindPageUptime.makeKey(pageID)})
		}
	}
	// Before its first roster the meter has sent nothing, so those intervals stay usable.
	if m.findLatestExpiry() != 0 {
		changes = append(changes, m.addEvictedRange(erased))
	}
	return m.commitChanges(changes...)
}

func (m *Meter) dropReports(isErased func(pendingReport) bool, out *Output) error {
	if err := m.dropHeldReadings(func(h *heldReading) bool {
		e := m.findReportEpoch(h.report)
		return e != nil && isErased(pendingReport{interval: h.interval, epoch: e})
	}, out); err != nil {
		return err
	}
	for index := slices.IndexFunc(m.pending, isErased); index >= 0; index = slices.IndexFunc(m.pending, isErased) {
		if err := m.settleReport(index, EventDropped, ErrEvicted, out); err != nil {
			return err
		}
	}
	return nil
}
