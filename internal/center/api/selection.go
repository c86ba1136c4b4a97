package api

import (
	"math"
	"net/http"
	"time"
)

// selection is a rectangle of neighborhoods and intervals.
type selection struct {
	// neighborhoods ascend by number, and each has a roster.
	neighborhoods []Neighborhood
	// The intervals are from <= t < to. Only the last can be open.
	from, to uint32
	// firstNeighborhood is the number at which a page resumes interval from.
	firstNeighborhood uint32
}

// pageCursor is the first row of a page. It contains the end of the range, which
// would otherwise move with the clock from one page to the next.
type pageCursor struct{ Interval, Neighborhood, To uint32 }

// getOpenInterval returns the first interval that has not closed. A settled
// interval has closed even if this node's clock is behind.
func (s *server) getOpenInterval() uint32 {
	return max(s.timing.IntervalAt(s.Now()), s.Store.GetFeedHead().LatestInterval+1)
}

func (s *server) parseSelection(c *call) (selected selection, err error) {
	if selected.neighborhoods, err = selectNeighborhoods(s.Store.ListNeighborhoods(), c.parameters["neighborhood"],
		c.parameters["feeder"]); err != nil {
		return selected, err
	}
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
	for _, neighborhood := range selected.neighborhoods {
		firstInterval = min(firstInterval, neighborhood.FirstInterval)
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

// selectNeighborhoods returns the union of the named neighborhoods and feeders,
// or the whole directory if none is named.
func selectNeighborhoods(directory []Neighborhood, ids, feeders []string) ([]Neighborhood, error) {
	idFilter, feederFilter := newNameFilter(ids), newNameFilter(feeders)
	var selected []Neighborhood
	for _, neighborhood := range directory {
		hasID, hasFeeder := idFilter.match(neighborhood.ID), feederFilter.match(neighborhood.Feeder)
		if (hasID || hasFeeder || len(ids)+len(feeders) == 0) && neighborhood.FirstInterval != 0 {
			selected = append(selected, neighborhood)
		}
	}
	if err := idFilter.requireMatches("neighborhood"); err != nil {
		return nil, err
	}
	return selected, feederFilter.requireMatches("feeder")
}

// nameFilter maps each requested name to whether it has matched.
type nameFilter map[string]bool

func newNameFilter(names []string) nameFilter {
	filter := nameFilter{}
	for _, name := range names {
		filter[name] = false
	}
	return filter
}

func (f nameFilter) match(name string) bool {
	_, isRequested := f[name]
	if isRequested {
		f[name] = true
	}
	return isRequested
}

func (f nameFilter) requireMatches(parameter string) error {
	for name, hasMatched := range f {
		if !hasMatched {
			return newError(http.StatusNotFound, "not_found", "%s %.100q does not exist", parameter, name)
		}
	}
	return nil
}
