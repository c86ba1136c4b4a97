package api

// The feed is the ledger's outcomes in commit order. Every node holds a prefix of
// the same sequence, so a cursor is valid on all of them. A request passes a barrier
// before it waits, and another before it claims that the wait brought nothing.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// feedCursor is the position after the outcome with number Sequence.
type feedCursor struct{ History, Sequence uint64 }

func (s *server) serveFeed(c *call) error {
	limit, err := c.parseLimit()
	if err != nil {
		return err
	}
	wait, err := time.ParseDuration(cmp.Or(c.parameters.Get("wait"), "0s"))
	if err != nil || wait < 0 || wait > maxFeedWait {
		return newParameterError("wait is %.100q, expected a duration from 0s to %s",
			c.parameters.Get("wait"), maxFeedWait)
	}
	cursor, err := s.parseFeedCursor(c)
	if err != nil {
		return err
	}
	if s.Store.GetFeedHead().Sequence == cursor.Sequence {
		s.caughtUpTimes.WithLabelValues(c.token.Name).Set(float64(s.Now().Unix()))
		waitContext, cancel := context.WithTimeout(c.ctx, wait)
		defer cancel()
		if s.Store.WaitForFeed(waitContext, cursor.Sequence) != nil {
			if err := s.waitForReadBarrier(c.ctx); err != nil {
				return err
			}
		}
	}
	// The token may have been revoked during the wait.
	if _, err := s.authenticate(c.request); err != nil {
		return err
	}
	// Stored outcomes can be ahead of the head, and so of the directory, while a snapshot is loaded.
	head, directory := s.Store.GetFeedHead(), s.Store.ListNeighborhoods()
	pageLength := uint64(min(limit, maxFeedPageRows))
	next := feedCursor{cursor.History, min(cursor.Sequence+pageLength, head.Sequence)}
	if rows, err := s.readCachedFeed(c, head, directory, cursor.Sequence, next.Sequence); err != nil {
		return err
	} else if len(rows) > 0 {
		return sendEncodedPage(c, rows, formatCursor(feedCursorPrefix, next))
	}
	var outcomes []outcome.Outcome
	// A late total is deleted with its interval, before the entries around it. A client expects an empty page
	// only at the head.
	for len(outcomes) == 0 && cursor.Sequence < head.Sequence {
		if outcomes, err = s.readFeed(cursor.Sequence, min(pageLength, head.Sequence-cursor.Sequence)); err != nil {
			return err
		}
		cursor.Sequence += uint64(len(outcomes))
		outcomes = slices.DeleteFunc(outcomes, func(o outcome.Outcome) bool { return o.Status == outcome.Pending })
	}
	c.listsFrom = head.Retention.MeterListsFrom // A reader cannot skip these rows, so it must get them.
	if c.withIncluded && len(outcomes) > 0 {
		// A late total widens the range beyond what the page needs, so a missing segment is no reason to refuse.
		compareIntervals := func(a, b outcome.Outcome) int { return cmp.Compare(a.Interval, b.Interval) }
		isDamaged, err := s.Store.CheckHistory(slices.MinFunc(outcomes, compareIntervals).Interval,
			slices.MaxFunc(outcomes, compareIntervals).Interval+1, true)
		c.readsDamagedSegment = isDamaged || err != nil
	}
	return sendPage(c, func(emit func(*client.Total) error) (string, error) {
		return formatCursor(feedCursorPrefix, cursor), visitFeed(directory, outcomes, s.newTotalVisitor(c, emit))
	})
}

// readFeed returns one to limit outcomes. after is below the head.
func (s *server) readFeed(after, limit uint64) ([]outcome.Outcome, error) {
	outcomes, err := s.Store.ReadFeed(after, int(limit))
	if err == nil && len(outcomes) == 0 {
		err = fmt.Errorf("the feed has no entry %d, although its head is %d", after+1, s.Store.GetFeedHead().Sequence)
	}
	return outcomes, err
}

// parseFeedCursor returns a position that this node's copy of the feed contains.
func (s *server) parseFeedCursor(c *call) (cursor feedCursor, err error) {
	hasCursor, err := c.parseCursor(feedCursorPrefix, &cursor)
	head := s.Store.GetFeedHead()
	switch {
	case err != nil:
		return cursor, err
	case !hasCursor:
		return feedCursor{head.History, head.Retention.FeedAfter}, nil
	case cursor.History != head.History || cursor.Sequence > head.Sequence:
		return cursor, newError(http.StatusGone, "cursor_expired",
			"cursor is from another deployment, or from before the center was restored: take feed_cursor from "+
				"/v1/info, then reread the recent range from /v1/totals")
	case cursor.Sequence < head.Retention.FeedAfter:
		return cursor, newError(http.StatusGone, "cursor_expired",
			"the retention has deleted the outcomes that follow cursor: read the feed without a cursor")
	}
	return cursor, nil
}

func visitFeed(directory []Neighborhood, outcomes []outcome.Outcome, visit visitor) error {
	for index := range outcomes {
		directoryIndex, exists := findNeighborhood(directory, outcomes[index].Neighborhood)
		if !exists {
			return fmt.Errorf("neighborhood %d has an outcome but is not in the directory",
				outcomes[index].Neighborhood)
		}
		neighborhood := &directory[directoryIndex]
		rowSpan := span{neighborhood: neighborhood, site: neighborhood.Sites.FindSite(outcomes[index].Interval)}
		if err := visit(&rowSpan, &outcomes[index]); err != nil {
			return err
		}
	}
	return nil
}

func findNeighborhood(neighborhoods []Neighborhood, number uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(neighborhoods, number, func(n Neighborhood, number uint32) int {
		return cmp.Compare(n.Number, number)
	})
}
