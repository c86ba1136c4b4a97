package api

import (
	"math"
	"time"
)

// selection is the part of some spans that lies in a range of intervals.
type selection struct {
	// spans are in order of neighborhood number, then of time.
	spans []span
	// The intervals are from <= t < to. Only the last can be open.
	from, to uint32
	// firstNeighborhood is the number at which a page resumes interval from.
	firstNeighborhood uint32
	// earliestChange is the first interval whose site may differ from that in spans, now or later.
	earliestChange uint32
}

// pageCursor is the first row of a page. It contains the end of the range, which
// would otherwise move with the clock from one page to the next.
type pageCursor struct{ Interval, Neighborhood, To uint32 }

// getOpenInterval returns the first interval that has not closed. A settled
// interval has closed even if this node's clock is behind.
func (s *server) getOpenInterval() uint32 {
	return max(s.timing.IntervalAt(s.Now()), s.Store.GetFeedHead().LatestInterval+1)
}

// readSpans returns the result of selectSpans, and its earliestChange.
func (s *server) readSpans(c *call, withAllSites bool) (spans []span, earliestChange uint32, err error) {
	// The head is read first, so that the directory has every site change up to its latest interval.
	earliestChange = s.Store.GetFeedHead().LatestInterval + 1
	spans, err = selectSpans(s.Store.ListNeighborhoods(), s.Store.GetFeeders(), c.parameters, withAllSites)
	return spans, earliestChange, err
}

// parseSelection passes withAllSites to selectSpans.
func (s *server) parseSelection(c *call, withAllSites bool) (selected selection, err error) {
	if selected.spans, selected.earliestChange, err = s.readSpans(c, withAllSites); err != nil {
		return selected, err
	}
	provisional, err := c.parseChoice("provisional", "false", "true")
	if err != nil {
		return selected, err
	}
	c.withProvisional = provisional == "true"
	openInterval := s.getOpenInterval()
	if selected.from, selected.to, err = s.parseRange(c, openInterval); err != nil {
		return selected, err
	}
	var cursor pageCursor
	if hasCursor, err := c.parseCursor(pageCursorPrefix, &cursor); err != nil {
		return selected, err
	} else if hasCursor {
		selected.from, selected.firstNeighborhood, selected.to = cursor.Interval, cursor.Neighborhood, cursor.To
	}
	firstInterval := uint32(math.MaxUint32)
	for _, selectedSpan := range selected.spans {
		firstInterval = min(firstInterval, selectedSpan.from)
	}
	selected.from, selected.to = max(selected.from, firstInterval), min(selected.to, openInterval+1)
	return selected, nil
}

func (s *server) parseRange(c *call, openInterval uint32) (from, to uint32, err error) {
	fromTime, err := c.parseTime("from")
	if err != nil {
		return 0, 0, err
	}
	toTime, err := c.parseTime("to")
	if err != nil {
		return 0, 0, err
	}
	if to = openInterval; toTime != nil {
		to = min(s.timing.IntervalAt(toTime.Add(-time.Nanosecond)), math.MaxUint32-1) + 1
	}
	if fromTime == nil {
		return to - 1, to, nil
	}
	if toTime != nil && !fromTime.Before(*toTime) {
		return 0, 0, newParameterError("from is %s, expected a time before to (%s)",
			c.parameters.Get("from"), c.parameters.Get("to"))
	}
	return s.timing.IntervalAt(*fromTime), to, nil
}
