package api

import (
	"cmp"
	"errors"
	"slices"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

func (s *server) serveRollups(c *call) error {
	format, limit, err := c.parseOutput()
	if err != nil {
		return err
	}
	if format != nil && format.NewRollupWriter == nil {
		return newParameterError("format %s cannot say what a roll-up lacks: export totals instead", format.Name)
	}
	groupBy, err := c.parseChoice("group_by", "neighborhood", "feeder", "substation", "fleet")
	if err != nil {
		return err
	}
	withMissing, err := c.parseChoice("missing", "true", "false")
	if err != nil {
		return err
	}
	splitName, err := c.parseChoice("subtotals", "none", "phase", "tariff_class")
	if err != nil {
		return err
	}
	periods, err := s.parseCalendar(c)
	if err != nil {
		return err
	}
	// The range is read first, so that the directory has the site changes of a completed import.
	heldFrom, heldBefore := s.Store.FindHeldRange()
	openInterval := s.getOpenInterval()
	selected, err := s.parseSelection(c, groupBy == "neighborhood")
	if err != nil {
		return err
	}
	// A row that is labelled with a group must cover all of it.
	for _, name := range filterParameters {
		if groupBy != "neighborhood" && groupBy != name && c.parameters.Has(name) {
			return newParameterError("group_by %s sums the whole %[1]s, so the request cannot select a part of it",
				groupBy)
		}
	}
	sums := newAccumulator(selected.spans, groupBy, periods, s.Store.GetFeeders())
	sums.omitMissing, sums.earliestChange = withMissing == "false", selected.earliestChange
	sums.heldFrom, sums.heldBefore, sums.openInterval = heldFrom, heldBefore, openInterval
	if sums.splitBy, err = partition.ParseKind(splitName); err != nil {
		return err
	}
	if format != nil {
		sums.maxGapCount = format.MaxGapCount
	}
	scan, err := s.newRollupScan(c, selected, sums, limit)
	if err != nil {
		return err
	} else if format == nil {
		return sendPage(c, scan.emitRollups)
	}
	return sendFile(c, format, "rollups", format.NewRollupWriter, scan.emitRollups)
}

// newRollupScan extends the selected range to whole periods.
func (s *server) newRollupScan(c *call, selected selection, sums *accumulator, limit int) (*rollupScan, error) {
	scan := &rollupScan{server: s, call: c, selected: selected, sums: sums, limit: limit}
	scan.groupsByKey = slices.SortedFunc(slices.Values(sums.groups),
		func(a, b *group) int { return cmp.Compare(a.key, b.key) })
	if _, periodEnd := sums.periods.findPeriod(selected.to - 1); selected.to > 0 && selected.from < periodEnd {
		scan.from, _ = sums.periods.findPeriod(selected.from)
		scan.to = min(periodEnd, max(selected.to, s.getOpenInterval()))
	}
	return scan, s.checkHistory(c, scan.from, scan.to)
}

// rollupScan is the execution of one request for roll-ups.
type rollupScan struct {
	*server
	call     *call
	selected selection
	sums     *accumulator
	// groupsByKey has the groups of sums, sorted.
	groupsByKey []*group
	// lastCells has the neighborhood and the last interval of each span, in little enough memory for the processor's
	// cache. findSpan builds it.
	lastCells []uint64
	// The intervals from <= t < to are read. Both are zero if no period overlaps the selection.
	from, to uint32
	limit    int
	emit     func(*client.Rollup) error
}

// emitRollups is a rowSource. A page ends with the first period that brings it to limit rows, so no period is
// read twice.
func (r *rollupScan) emitRollups(emit func(*client.Rollup) error) (nextCursor string, err error) {
	if r.to == 0 {
		return "", nil
	}
	r.emit = emit
	r.sums.beginPeriod(r.from)
	if err := r.addRange(r.from, r.to); errors.Is(err, errPageFull) {
		return formatCursor(pageCursorPrefix, pageCursor{Interval: r.sums.to, To: r.selected.to}), nil
	} else if err != nil {
		return "", err
	}
	if err := r.sums.addFuture(r.to, r.Store); err != nil {
		return "", err
	}
	return "", r.sums.emitPeriod(emit)
}

// visitWindows passes all intervals to visit, in order and a few at a time, while the groups' windows have their loads.
func (r *rollupScan) visitWindows(visit func(from, to uint32)) error {
	r.sums.from, r.sums.to, r.sums.loads.visit = r.from, r.to, visit // One period has them all, and is not emitted.
	err := r.addRange(r.from, r.to)
	r.sums.loads.moveTo(0, 0)
	return err
}

// enterPeriod emits the current period, unless it has interval, and begins the one that does.
func (r *rollupScan) enterPeriod(interval uint32) error {
	if interval < r.sums.to {
		return nil
	} else if err := r.sums.emitPeriod(r.emit); err != nil {
		return err
	} else if r.sums.emittedCount >= r.limit {
		return errPageFull
	}
	r.sums.beginPeriod(interval)
	return nil
}

func (r *rollupScan) addRow(rowSpan *span, row *outcome.Outcome) error {
	if err := r.enterPeriod(row.Interval); err != nil {
		return err
	}
	r.sums.loads.moveTo(row.Interval, row.Interval+1)
	r.sums.addRow(rowSpan, row)
	return nil
}

func (r *rollupScan) scanRows(spans []span, from, to uint32, visit visitor) error {
	part := selection{spans: spans, from: from, to: to, earliestChange: r.selected.earliestChange}
	return r.scanByInterval(r.call, part, visit)
}
