package main

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"sync"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/failover"
)

// startFollowers starts the -feed-followers readers of n's feed. They parse no row, because real ones would not
// share processors with the center.
func (c *cluster) startFollowers(ctx context.Context, n *nodeProcess) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var followers sync.WaitGroup
	cursor := schemetest.Must(n.api.GetInfo(ctx)).FeedCursor
	for range *feedFollowerCount {
		pool := schemetest.Must(failover.NewPool([]string{"https://" + n.config.APIListen}, nil, c.operator.CA))
		followers.Go(func() {
			defer pool.Close()
			if err := c.discardFeed(ctx, pool, cursor); ctx.Err() == nil {
				requireNoError(err)
			}
		})
	}
	return func() {
		cancel()
		followers.Wait()
	}
}

func (c *cluster) discardFeed(ctx context.Context, pool *failover.Pool, cursor string) error {
	var page bytes.Buffer
	for header := (http.Header{"Authorization": {"Bearer " + c.token}}); ; page.Reset() {
		response, err := pool.Get(ctx, "/v1/feed?wait=500ms&cursor="+url.QueryEscape(cursor), header, 0)
		if err != nil {
			return err
		}
		_, err = page.ReadFrom(response.Body)
		if _ = response.Body.Close(); err != nil {
			return err
		}
		quoted := bytes.TrimRight(page.Bytes(), "\"}\n") // The page ends with the value of next_cursor.
		cursor = string(quoted[bytes.LastIndexByte(quoted, '"')+1:])
	}
}
