package client

import (
	"context"
	"iter"
	"math"
	"time"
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
}

// Batch is a non-empty run of consecutive outcomes of the feed.
type Batch struct {
	Totals []Total
	// Cursor resumes the feed after this batch. To process each outcome exactly
	// once, store it in the same transaction as the totals.
	Cursor string

	previousCursor string
}

// FollowFeed iterates over every published and withheld total in commit order,
// without a gap or a duplicate, and waits for new ones. It retries through any
// outage. It ends with an error when ctx is done, no node has a trusted certificate,
// or the center refuses the request, as it does (cursor_expired) after a restore.
func (c *Client) FollowFeed(ctx context.Context, options FeedOptions) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for cursor := options.Cursor; ; {
			batch, err := c.readBatch(ctx, cursor, Query{Included: options.Included})
			if !yield(batch, err) || err != nil {
				return
			}
			cursor = batch.Cursor
		}
	}
}

// GetIncluded reads the totals of batch again, with their included meter lists.
// Called from another goroutine, it keeps the lists from delaying the feed. It
// retries as FollowFeed does.
func (c *Client) GetIncluded(ctx context.Context, batch Batch) ([]Total, error) {
	totals := make([]Total, 0, len(batch.Totals))
	for cursor := batch.previousCursor; len(totals) < len(batch.Totals); {
		part, err := c.readBatch(ctx, cursor, Query{Included: true, PageSize: len(batch.Totals) - len(totals)})
		if err != nil {
			return nil, err
		}
		totals, cursor = append(totals, part.Totals...), part.Cursor
	}
	return totals, nil
}

func (c *Client) readBatch(ctx context.Context, cursor string, query Query) (Batch, error) {
	parameters := query.encode()
	parameters.Set("cursor", cursor)
	parameters.Set("wait", feedWait.String())
	for {
		result, err := getJSON[page[Total]](ctx, c, request{"/v1/feed", parameters, feedWait}, math.MaxInt64)
		if err != nil {
			return Batch{}, err
		}
		if len(result.Rows) > 0 {
			return Batch{Totals: result.Rows, Cursor: result.NextCursor, previousCursor: cursor}, nil
		}
	}
}
