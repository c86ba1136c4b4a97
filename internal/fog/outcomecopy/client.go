// Package outcomecopy stores the encrypted copies of outcomes that the center sends to a fog node, and returns
// them after a restore. Without them, the loss of every center disk would lose the totals since the last backup.
//
// A copy arrives with the response that reports its interval as settled, upon which the node deletes the reports.
// It is written in the background, so that no total waits for a fog disk.
package outcomecopy

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	maxReturnedCount = 128
	retryDelay       = time.Second
	// unknownHistory is that of no center.
	unknownHistory = math.MaxUint64
)

// ExchangeFunc returns the center's response to request, or nil if the exchange fails.
type ExchangeFunc func(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse

// Client adds the transfer of copies to the exchanges of a fog node. It is safe for concurrent use.
type Client struct {
	exchange ExchangeFunc
	store    *store
	// retainedCount is the number of intervals for which a copy is kept.
	retainedCount uint32
	// Each channel has an element while its goroutine has work.
	writeSignal, syncSignal chan struct{}

	mutex sync.Mutex
	// latestPage is the page with the highest cursor.
	latestPage *rpc.CopyPage
	// neighborhoods are those of the latest assignment. A change of them sets needsBackfill.
	neighborhoods []uint32
	// clusterVersion is the highest in any response.
	clusterVersion uint32
	needsBackfill  atomic.Bool
}

// NewClient returns a client that stores copies in dataDirectory, which the caller has locked.
func NewClient(
	fileSystem vfs.FS, dataDirectory string, timing deployment.Timing, exchange ExchangeFunc, logger *slog.Logger,
) (*Client, error) {
	s, err := openStore(fileSystem, dataDirectory, logger)
	return &Client{
		exchange: exchange, store: s, writeSignal: make(chan struct{}, 1), syncSignal: make(chan struct{}, 1),
		retainedCount: timing.CountRetainedIntervals(),
		latestPage:    &rpc.CopyPage{NextCursor: &rpc.CopyCursor{History: unknownHistory}},
	}, err
}

// Exchange is an ExchangeFunc that also fetches the new copies.
func (c *Client) Exchange(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
	if !c.getLatestPage().HasMore {
		return c.exchangeWithCursor(ctx, request)
	}
	// Only Run fetches a backlog, because concurrent exchanges would each carry the same page.
	response := c.exchange(ctx, request)
	c.observeResponse(response)
	return response
}

func (c *Client) fetchBacklog(ctx context.Context) {
	for ctx.Err() == nil && c.getLatestPage().HasMore {
		if c.exchangeWithCursor(ctx, rpc.NewPollRequest()).GetCopyPage() == nil {
			waitForSignal(ctx, time.After(retryDelay))
		}
	}
}

func (c *Client) exchangeWithCursor(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
	request.CopyCursor = c.getLatestPage().NextCursor
	response := c.exchange(ctx, request)
	if page := response.GetCopyPage(); page.GetNextCursor() != nil && len(page.Sequences) == len(page.Copies) {
		c.addPage(page)
		c.observeResponse(response)
	}
	return response
}

func (c *Client) getLatestPage() *rpc.CopyPage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latestPage
}

// addPage omits the copies that a concurrent exchange has already fetched.
func (c *Client) addPage(page *rpc.CopyPage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cursor, copies := c.latestPage.NextCursor, page.Copies
	if cursor.History == page.NextCursor.History {
		if page.NextCursor.Sequence < cursor.Sequence {
			return
		}
		fetchedCount, _ := slices.BinarySearch(page.Sequences, cursor.Sequence+1)
		copies = copies[fetchedCount:]
	} else if cursor.History != unknownHistory {
		c.needsBackfill.Store(true) // The page starts near the end of the restored feed.
	}
	if len(copies) > 0 {
		c.store.queueCopies(page.LatestInterval, copies)
		sendSignal(c.writeSignal)
	}
	if page.HasMore || cursor.History != page.NextCursor.History || page.LatestInterval != c.latestPage.LatestInterval {
		sendSignal(c.syncSignal)
	}
	c.latestPage = page
}

// Run writes and transfers copies until ctx is done or a write fails.
func (c *Client) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for waitForSignal(ctx, c.writeSignal) {
			if err := c.store.flushQueue(); err != nil {
				return err
			}
		}
		return c.store.flushQueue()
	})
	group.Go(func() error { return c.runTransfers(ctx) })
	return group.Wait()
}

func (c *Client) runTransfers(ctx context.Context) error {
	// returnedHistory starts as the history of a center that was never restored.
	var returnedHistory uint64
	// inventory is nil unless a backfill is in progress.
	var inventory *rpc.CopyInventory
	for ctx.Err() == nil {
		switch page := c.getLatestPage(); {
		case page.NextCursor.History != returnedHistory && page.NextCursor.History != unknownHistory:
			if err := c.store.flushQueue(); err != nil {
				return err
			}
			copies := orderLatestFirst(c.store.readCopies(c.returnCopies(ctx, nil)))
			for batch := range slices.Chunk(copies, maxReturnedCount) {
				c.returnCopies(ctx, batch)
				c.fetchBacklog(ctx)
			}
			returnedHistory = page.NextCursor.History
		case page.HasMore:
			c.fetchBacklog(ctx)
		case c.needsBackfill.Swap(false):
			if err := c.store.flushQueue(); err != nil {
				return err
			}
			inventory = c.readInventory()
		case inventory != nil:
			if waitForSignal(ctx, time.After(retryDelay)) && c.fetchMissing(ctx, inventory) {
				inventory = nil
			}
		default:
			// This follows the return, so that no copy expires during an outage of the center.
			if err := c.store.deleteExpired(page.LatestInterval, c.retainedCount); err != nil {
				return err
			}
			waitForSignal(ctx, c.syncSignal)
		}
	}
	return nil
}

// orderLatestFirst moves the latest copy of each neighborhood to the front. It has the current quarantines, which
// the leader needs before it freezes the next total.
func orderLatestFirst(copies []*rpc.OutcomeCopy) []*rpc.OutcomeCopy {
	latestIntervals := map[uint32]uint32{}
	for _, sealed := range copies {
		latestIntervals[sealed.Neighborhood] = max(latestIntervals[sealed.Neighborhood], sealed.Interval)
	}
	var latest, earlier []*rpc.OutcomeCopy
	for _, sealed := range copies {
		if sealed.Interval == latestIntervals[sealed.Neighborhood] {
			latest = append(latest, sealed)
		} else {
			earlier = append(earlier, sealed)
		}
	}
	return append(latest, earlier...)
}

// returnCopies retries until the center has processed copies, and returns its held range, or nil once ctx is done.
func (c *Client) returnCopies(ctx context.Context, copies []*rpc.OutcomeCopy) *rpc.HeldRange {
	request := rpc.NewPollRequest()
	request.ReturnedCopies = &rpc.OutcomeCopies{Copies: copies}
	for ; ctx.Err() == nil; waitForSignal(ctx, time.After(retryDelay)) {
		if held := c.exchange(ctx, request).GetHeldRange(); held != nil {
			return held
		}
	}
	return nil
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// waitForSignal returns false if ctx is done first.
func waitForSignal[T any](ctx context.Context, signal <-chan T) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}
