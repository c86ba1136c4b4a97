package api

import (
	"errors"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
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
	sums := newAccumulator(selected.spans, groupBy, periods)
	sums.omitMissing, sums.earliestChange = withMissing == "false", selected.earliestChange
	sums.heldFrom, sums.heldBefore, sums.openInterval = heldFrom, heldBefore, openInterval
	emitRollups := func(emit func(*client.Rollup) error) (string, error) {
		return s.scanRollups(c, selected, sums, limit, emit)
	}
	if format == nil {
		return sendPage(c, emitRollups)
	}
	return sendFile(c, format, "rollups", format.NewRollupWriter, emitRollups)
}

// scanRollups emits every period that overlaps the selection. A page ends with
// the first period that brings it to limit rows, so no period is read twice.
func (s *server) scanRollups(
	c *call, selected selection, sums *accumulator, limit int, emit func(*client.Rollup) error,
) (nextCursor string, err error) {
	_, periodEnd := sums.periods.findPeriod(selected.to - 1)
	if selected.to == 0 || selected.from >= periodEnd {
		return "", nil
	}
	sums.beginPeriod(selected.from)
	scanned := selection{
		spans: selected.spans, from: sums.from, earliestChange: selected.earliestChange,
		to: min(periodEnd, max(selected.to, s.getOpenInterval())),
	}
	err = s.scanByInterval(c, scanned, func(rowSpan *span, row *outcome.Outcome) error {
		if row.Interval >= sums.to {
			if err := sums.emitPeriod(emit); err != nil {
				return err
			}
			if sums.emittedCount >= limit {
				return errPageFull
			}
			sums.beginPeriod(row.Interval)
		}
		sums.addRow(rowSpan, row)
		return nil
	})
	if errors.Is(err, errPageFull) {
		return formatCursor(pageCursorPrefix, pageCursor{Interval: sums.to, To: selected.to}), nil
	} else if err != nil {
		return "", err
	}
	if err := sums.addFuture(scanned.to, s.Store); err != nil {
		return "", err
	}
	return "", sums.emitPeriod(emit)
}
