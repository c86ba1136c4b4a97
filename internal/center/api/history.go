package api

// A row that the node cannot read, or that the retention has deleted, is never shown as pending. The request fails,
// if possible before its status is sent.

import (
	"errors"
	"net/http"
	"time"
)

// ErrHistoryUnavailable is wrapped by the error of a Store that has yet to fetch a part of the history.
var ErrHistoryUnavailable = errors.New("try another center node")

// Retention says what has been deleted. Its numbers are zero until something is.
type Retention struct {
	// The intervals below these have no outcomes, and no meter lists.
	OutcomesFrom, MeterListsFrom uint32
	// FeedAfter is the sequence of the last deleted feed entry.
	FeedAfter uint64
	// ExpiresCursors means that a deleted late total expires the cursors before it. It needs cluster version 6,
	// because a node of the previous release refuses a copyCursor.
	ExpiresCursors bool
}

// checkHistory fails unless the node can answer c for the intervals from <= t < to.
func (s *server) checkHistory(c *call, from, to uint32) (err error) {
	if from >= to {
		return nil
	}
	retention := s.Store.GetFeedHead().Retention
	formatStart := func(interval uint32) string { return s.timing.StartTime(interval).Format(time.RFC3339) }
	if from < retention.OutcomesFrom {
		return newError(http.StatusGone, "history_deleted",
			"the retention has deleted the totals before %s, and the request needs those from %s on",
			formatStart(retention.OutcomesFrom), formatStart(from))
	} else if c.withIncluded && from < retention.MeterListsFrom {
		return newError(http.StatusGone, "history_deleted",
			"the retention has deleted the meter lists before %s, and the request needs them from %s: omit included",
			formatStart(retention.MeterListsFrom), formatStart(from))
	}
	c.readsDamagedSegment, err = s.Store.CheckHistory(from, to, c.withIncluded)
	return err
}
