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
	"strings"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// feedCursor is the position after the outcome with number Sequence.
type feedCursor struct{ History, Sequence uint64 }

// copyCursor is the position of a reader that began without a cursor, until it reaches the head. That reader misses
// nothing when it passes a late total that the retention had deleted before it began.
type copyCursor struct {
	Position feedCursor
	// OutcomesFrom is that of the Retention at which the reader began. It is 0 for any other reader.
	OutcomesFrom uint32
}

func (c copyCursor) format(head FeedHead) string {
	if c.OutcomesFrom == 0 || c.Position.Sequence == head.Sequence {
		return formatCursor(feedCursorPrefix, c.Position)
	}
	return formatCursor(copyCursorPrefix, c)
}

var errOutcomesDeleted = newError(http.StatusGone, "cursor_expired",
	"the retention has deleted outcomes that follow cursor: read the feed without a cursor")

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
	reader, err := s.parseFeedCursor(c)
	if err != nil {
		return err
	}
	cursor := &reader.Position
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
	through := min(cursor.Sequence+pageLength, head.Sequence)
	if rows, err := s.readCachedFeed(c, head, directory, cursor.Sequence, through); err != nil {
		return err
	} else if len(rows) > 0 {
		cursor.Sequence = through
		return sendEncodedPage(c, rows, reader.format(head))
	}
	var outcomes []outcome.Outcome
	// A late total is deleted with its interval, before the entries around it. A client expects an empty page
	// only at the head.
	for len(outcomes) == 0 && cursor.Sequence < head.Sequence {
		if outcomes, err = s.readFeed(cursor.Sequence, min(pageLength, head.Sequence-cursor.Sequence)); err != nil {
			return err
		}
		entryCount := len(outcomes)
		cursor.Sequence += uint64(entryCount)
		outcomes = slices.DeleteFunc(outcomes, func(o outcome.Outcome) bool { return o.Status == outcome.Pending })
		if len(outcomes) < entryCount {
			if retention := s.Store.GetFeedHead().Retention; retention.ExpiresCursors &&
				(reader.OutcomesFrom == 0 || retention.OutcomesFrom > reader.OutcomesFrom) {
				return errOutcomesDeleted
			}
		}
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
		return reader.format(head), visitFeed(directory, outcomes, s.newTotalVisitor(c, emit))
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
func (s *server) parseFeedCursor(c *call) (reader copyCursor, err error) {
	prefix, target := feedCursorPrefix, any(&reader.Position)
	if strings.HasPrefix(c.parameters.Get("cursor"), copyCursorPrefix) {
		prefix, target = copyCursorPrefix, &reader
	}
	hasCursor, err := c.parseCursor(prefix, target)
	cursor, head := reader.Position, s.Store.GetFeedHead()
	switch {
	case err != nil:
		return reader, err
	case !hasCursor:
		if reader.Position = (feedCursor{head.History, head.Retention.FeedAfter}); head.Retention.ExpiresCursors {
			reader.OutcomesFrom = head.Retention.OutcomesFrom
		}
	case cursor.History != head.History || cursor.Sequence > head.Sequence:
		return reader, newError(http.StatusGone, "cursor_expired",
			"cursor is from another deployment, or from before the center was restored: take feed_cursor from "+
				"/v1/info, then reread the recent range from /v1/totals")
	case cursor.Sequence < head.Retention.FeedAfter:
		return reader, errOutcomesDeleted
	}
	return reader, nil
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
