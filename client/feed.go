package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/platform/failover"
)

// feedWait is how long a node holds a feed request that has no outcome to
// return. It is short because it also delays the detection of a paused node.
const feedWait = 500 * time.Millisecond

// FeedOptions holds the parameters of FollowFeed.
type FeedOptions struct {
	// Cursor is a Batch.Cursor, or Info.FeedCursor to skip the past. The empty
	// cursor precedes the deployment's first outcome.
	Cursor string
	// Included requests Total.Included, which needs the scope "meters". It makes
	// rows about 15 times larger: see also Client.GetIncluded.
	Included bool
	// OnRetry, unless nil, repeatedly gets the cause of an outage longer than 5 s.
	OnRetry func(error)
}

// Batch is a non-empty run of consecutive outcomes of the feed.
type Batch struct {
	Totals []Total
	// Cursor resumes the feed after this batch. To process each outcome exactly
	// once, store it in the same transaction as the totals.
	Cursor string

	// These locate the batch in the feed, whatever the caller does to Totals.
	previousCursor string
	keys           []totalKey

	onRetry func(error)
}

type totalKey struct {
	neighborhood string
	interval     uint32
}

// FollowFeed iterates over every final total in commit order,
// without a gap or a duplicate, and waits for new ones. It retries through any
// outage. It ends with an error when ctx is done, no node has a trusted certificate,
// or the center refuses the request, as it does (cursor_expired) after a restore, or once
// its retention has deleted a total that follows the cursor.
func (c *Client) FollowFeed(ctx context.Context, options FeedOptions) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for cursor := options.Cursor; ; {
			batch, err := c.readBatch(ctx, cursor, Query{Included: options.Included}, options.OnRetry)
			if !yield(batch, err) || err != nil {
				return
			}
			cursor = batch.Cursor
		}
	}
}

// GetIncluded returns batch.Totals with their included meter lists. The caller may
// have filtered or sorted them. Called from another goroutine, it keeps the lists
// from delaying the feed. It retries and fails as FollowFeed does.
func (c *Client) GetIncluded(ctx context.Context, batch Batch) ([]Total, error) {
	rows := make(map[totalKey]Total, len(batch.keys))
	for cursor := batch.previousCursor; len(rows) < len(batch.keys) && len(batch.Totals) > 0; {
		part, err := c.readBatch(ctx, cursor, Query{
			Included: true, PageSize: len(batch.keys) - len(rows),
		}, batch.onRetry)
		if err != nil {
			return nil, err
		}
		for _, total := range part.Totals {
			rows[totalKey{total.Neighborhood, total.Interval}] = total
		}
		cursor = part.Cursor
	}
	totals := make([]Total, len(batch.Totals))
	for index, total := range batch.Totals {
		var found bool
		key := totalKey{total.Neighborhood, total.Interval}
		if totals[index], found = rows[key]; !found && slices.Contains(batch.keys, key) {
			return nil, &Error{
				StatusCode: http.StatusGone, Code: "cursor_expired",
				Message: "the retention has deleted a total of the batch: read the feed without a cursor",
			}
		} else if !found {
			return nil, fmt.Errorf("batch.Totals[%d] (neighborhood %q, interval %d) is not from this batch of the feed",
				index, total.Neighborhood, total.Interval)
		}
	}
	return totals, nil
}

func (c *Client) readBatch(ctx context.Context, cursor string, query Query, onRetry func(error)) (Batch, error) {
	parameters := query.encode()
	parameters.Set("cursor", cursor)
	parameters.Set("wait", feedWait.String())
	for {
		result, err := getJSON[page[Total]](ctx, c, request{"/v1/feed", parameters, feedWait}, retryTimeout)
		if err == nil {
			err = c.verifyTotals(result.Rows...)
		} else if failover.IsRetryable(err) && ctx.Err() == nil {
			if onRetry != nil {
				onRetry(err)
			}
			continue
		}
		if err != nil {
			return Batch{}, err
		}
		if len(result.Rows) > 0 {
			batch := Batch{Totals: result.Rows, Cursor: result.NextCursor, previousCursor: cursor, onRetry: onRetry}
			for _, total := range batch.Totals {
				batch.keys = append(batch.keys, totalKey{total.Neighborhood, total.Interval})
			}
			return batch, nil
		}
	}
}
