package api

// A roll-up of a feeder, a substation or the fleet takes final outcomes from summaries, and scans only the other rows.
//
// Invariant: the result equals that of a scan, down to the order of the gaps. Where the counts of a summary
// contradict the directory, its intervals are scanned.

import (
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// windowLength is the number of intervals whose series and holes are added together. A scan reads every interval of
// each neighborhood that has a hole in it.
const windowLength = 16

var groupKinds = map[string]summary.GroupKind{
	"fleet": summary.Fleet, "feeder": summary.Feeder, "substation": summary.Substation,
}

// summarizedRange is what the summaries of the same intervals have for the groups of a query.
type summarizedRange struct {
	// The series have the intervals from <= t < to.
	from, to uint32
	series   []groupSeries
	// withheld ascends. It is empty if the query lists no gaps.
	withheld []summary.Gap
	// holes are the parts of the spans that no summary has: pending totals, and those that have arrived since.
	holes []span
}

type groupSeries struct {
	summary.Series
	group *group
}

// addRange adds the rows of the intervals from <= t < to.
func (r *rollupScan) addRange(from, to uint32) error {
	var parts []summary.Part
	if _, isSummarized := groupKinds[r.sums.groupBy]; isSummarized {
		var err error
		// An outcome that is newer than the spans is shown as pending.
		if parts, err = r.Store.ListSummaries(from, min(to, r.selected.earliestChange)); err != nil {
			return err
		}
	}
	for len(parts) > 0 {
		cells, count := parts[0].Cells, 1
		for count < len(parts) && parts[count].Cells.From == cells.From {
			count++
		}
		first, end := max(from, cells.From), min(to, r.selected.earliestChange, cells.To)
		if err := r.scanRows(r.selected.spans, from, first, r.addRow); err != nil {
			return err
		} else if err := r.call.lease.acquireWorker(r.call.ctx); err != nil {
			return err
		}
		summarized, err := r.readSummaries(parts[:count])
		if from, parts = first, parts[count:]; summarized != nil {
			from, err = end, r.addSummarized(summarized, first, end)
		}
		if err != nil {
			return err
		}
	}
	return r.scanRows(r.selected.spans, from, to, r.addRow)
}

// readSummaries returns nil if the counts of parts, which have the same intervals, contradict the spans.
func (r *rollupScan) readSummaries(parts []summary.Part) (*summarizedRange, error) {
	cells := parts[0].Cells
	summarized := &summarizedRange{from: cells.From, to: cells.To, series: make([]groupSeries, 0, len(r.groupsByKey))}
	for index, part := range parts {
		if err := r.readPart(part, summarized); err != nil {
			return nil, err
		} else if index > 0 {
			cells = cells.Union(part.Cells)
		}
	}
	slices.SortFunc(summarized.withheld, summary.Gap.Compare)
	// uncoveredCount has the rows of each group that are neither in a summary nor in a hole.
	for _, g := range r.sums.groups {
		g.uncoveredCount, g.sourceCount = 0, 0
	}
	for index := range r.sums.memberships {
		m := &r.sums.memberships[index]
		m.group.uncoveredCount += max(int64(min(m.to, cells.To))-int64(max(m.from, cells.From)), 0)
	}
	for _, series := range summarized.series {
		if series.Kind == partition.None {
			series.group.sourceCount++
			series.group.uncoveredCount -= series.Total[summary.PublishedCount] + series.Total[summary.WithheldCount]
		}
	}
	isUncovered := func(g *group) bool { return g.uncoveredCount != 0 }
	if !slices.ContainsFunc(r.sums.groups, isUncovered) {
		return summarized, nil
	}
	for _, m := range r.sums.memberships {
		if from, to := max(m.from, cells.From), min(m.to, cells.To); from < to {
			for from, to := range cells.Gaps(m.neighborhood.Number, from, to) {
				hole := *m.span
				hole.from, hole.to = from, to
				summarized.holes = append(summarized.holes, hole)
				m.group.uncoveredCount -= int64(to - from)
				m.group.sourceCount++
			}
		}
	}
	if slices.ContainsFunc(r.sums.groups, isUncovered) {
		return nil, nil
	}
	return summarized, nil
}

func (r *rollupScan) readPart(part summary.Part, summarized *summarizedRange) (err error) {
	records, err := part.OpenRecords()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	for _, g := range r.groupsByKey { // In the order of the records, which share blocks.
		for _, key := range g.siteKeys {
			if err := r.readGroup(records, g, key, part.Cells.From, summarized); err != nil {
				return err
			}
		}
	}
	return nil
}

// readGroup adds to summarized what records, which begin with the interval from, have under one key of g.
func (r *rollupScan) readGroup(
	records keyvalue.Reader, g *group, key string, from uint32, summarized *summarizedRange,
) error {
	stored := summary.Group{Kind: groupKinds[r.sums.groupBy], Name: key}
	for _, kind := range slices.Compact([]partition.Kind{partition.None, r.sums.splitBy}) {
		list, err := summary.ReadSeries(records, stored, kind)
		if err != nil {
			return err
		}
		for _, series := range list {
			summarized.series = append(summarized.series, groupSeries{series, g})
		}
	}
	if !r.sums.omitMissing {
		gaps, err := summary.ReadWithheld(records, stored, from)
		if err != nil {
			return err
		}
		summarized.withheld = append(summarized.withheld, gaps...)
	}
	return nil
}

// addSummarized adds the intervals from <= t < to of s.
func (r *rollupScan) addSummarized(s *summarizedRange, from, to uint32) error {
	s.withheld = slices.DeleteFunc(s.withheld, func(gap summary.Gap) bool { return gap.Interval < from })
	for index := range s.series {
		if _, err := s.series[index].ReadNext(from - s.from); err != nil {
			return err
		}
	}
	for end := from; from < to; from = end {
		if end = r.sums.to; from >= end {
			_, end = r.sums.periods.findPeriod(from)
		}
		// A scan begins a period only with a row.
		if end = min(end, to); slices.ContainsFunc(r.selected.spans,
			func(selected span) bool { return selected.from < end && from < selected.to }) {
			if err := r.enterPeriod(from); err != nil {
				return err
			}
		}
		if end-from == s.to-s.from && r.sums.splitBy == partition.None && r.sums.loads.visit == nil {
			r.addWholeSeries(s)
		}
		for first := from; first < end; first += windowLength {
			windowEnd := min(first+windowLength, end)
			r.sums.loads.moveTo(first, windowEnd)
			if err := r.addSeries(s, first, windowEnd); err != nil {
				return err
			} else if err := r.addExceptions(s, first, windowEnd); err != nil {
				return err
			}
		}
	}
	return nil
}

// addWholeSeries adds and removes each series of s that has all totals of its group, so that its extremes are the
// group's. The current period has all intervals of s.
func (r *rollupScan) addWholeSeries(s *summarizedRange) {
	r.sums.loads.moveTo(0, 0)
	s.series = slices.DeleteFunc(s.series, func(series groupSeries) bool {
		if series.group.sourceCount > 1 {
			return false
		}
		series.group.final.Add(&series.Total)
		series.group.load.addSummary(s.from, &series.Extremes)
		return true
	})
}

// addSeries adds the next intervals of each series, which are from <= t < to, to the current period.
func (r *rollupScan) addSeries(s *summarizedRange, from, to uint32) error {
	for index := range s.series {
		series := &s.series[index]
		for interval := from; interval < to; interval++ {
			sums, err := series.ReadInterval()
			if err != nil {
				return err
			}
			r.sums.addSums(series.group, interval, series.Label, sums)
		}
	}
	return nil
}

// addExceptions adds the holes and lists the withheld totals of the intervals from <= t < to, in the order of a scan.
func (r *rollupScan) addExceptions(s *summarizedRange, from, to uint32) error {
	addHole := func(hole *span, row *outcome.Outcome) error {
		err := r.listWithheld(s, summary.Gap{Interval: row.Interval, Neighborhood: row.Neighborhood})
		r.sums.addRow(hole, row)
		return err
	}
	var holes []span
	for _, hole := range s.holes {
		if hole.from < to && from < hole.to {
			holes = append(holes, hole)
		}
	}
	if err := r.scanRows(holes, from, to, addHole); err != nil {
		return err
	}
	return r.listWithheld(s, summary.Gap{Interval: to})
}

// listWithheld adds the gaps of the withheld totals that precede end.
func (r *rollupScan) listWithheld(s *summarizedRange, end summary.Gap) error {
	for ; len(s.withheld) > 0 && s.withheld[0].Compare(end) < 0; s.withheld = s.withheld[1:] {
		gap := s.withheld[0]
		index, found := r.findSpan(gap)
		if !found {
			return fmt.Errorf("a summary has interval %d of neighborhood %d, which is not in its group",
				gap.Interval, gap.Neighborhood)
		}
		r.sums.addGap(&r.sums.memberships[index], gap.Interval, gap.Interval+1,
			&outcome.Outcome{Status: outcome.Withheld, Reason: gap.Reason})
	}
	return nil
}

// findSpan returns the index of the selected span that has gap.
func (r *rollupScan) findSpan(gap summary.Gap) (index int, found bool) {
	if r.lastCells == nil {
		for _, selected := range r.selected.spans {
			r.lastCells = append(r.lastCells, uint64(selected.neighborhood.Number)<<32|uint64(selected.to-1))
		}
	}
	index, _ = slices.BinarySearch(r.lastCells, uint64(gap.Neighborhood)<<32|uint64(gap.Interval))
	return index, index < len(r.lastCells) && uint32(r.lastCells[index]>>32) == gap.Neighborhood &&
		r.selected.spans[index].from <= gap.Interval
}
