package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	// encoding/json took over half of a range query's time: see journal/api-queries.md.
	"github.com/go-json-experiment/json"

	"fogsum.example/fogsum/internal/platform/failover"
)

const (
	// retryDelay is the mean delay after every node has failed.
	retryDelay = 200 * time.Millisecond
	// retryTimeout is how long a query retries. It outlasts a leader election.
	retryTimeout = 5 * time.Second
)

type request struct {
	path       string
	parameters url.Values
	// wait is the time for which a healthy node may hold the request.
	wait time.Duration
}

// retry calls attempt until it succeeds, fails permanently or timeout has elapsed since its first failure.
func retry[T any](ctx context.Context, timeout time.Duration, attempt func() (T, error)) (T, error) {
	for start := (time.Time{}); ; {
		result, err := attempt()
		if start.IsZero() {
			start = time.Now()
		}
		if err == nil || !failover.IsRetryable(err) || time.Since(start) >= timeout {
			return result, err
		}
		select {
		case <-time.After(retryDelay/2 + rand.N(retryDelay)):
		case <-ctx.Done():
			return result, errors.Join(ctx.Err(), err)
		}
	}
}

// getJSON returns the decoded response to r, retrying for up to timeout.
func getJSON[T any](ctx context.Context, c *Client, r request, timeout time.Duration) (T, error) {
	return retry(ctx, timeout, func() (result T, err error) {
		response, err := c.sendRequest(ctx, r)
		if err != nil {
			return result, err
		}
		defer response.Body.Close()
		err = json.UnmarshalRead(response.Body, &result)
		return result, err
	})
}

func (c *Client) sendRequest(ctx context.Context, r request) (*http.Response, error) {
	return c.nodes.Get(ctx, r.path+"?"+r.parameters.Encode(), http.Header{"Authorization": {"Bearer " + c.token}},
		r.wait)
}
