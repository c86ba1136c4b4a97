package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	// encoding/json took over half of a range query's time: see journal/api-queries.md.
	"github.com/go-json-experiment/json"
)

const (
	// hedgeDelay is how long a node may be silent, beyond the request's own wait,
	// before the next node is asked too. A paused node refuses nothing, so errors
	// alone do not suffice to fail over.
	hedgeDelay = 500 * time.Millisecond
	// retryDelay is the mean delay after every node has failed.
	retryDelay = 200 * time.Millisecond
	// retryTimeout is how long a query retries. It outlasts a leader election.
	retryTimeout = 5 * time.Second
	// maxErrorSize bounds the body of an error response.
	maxErrorSize = 64 << 10
)

type request struct {
	path       string
	parameters url.Values
	// wait is the time for which a healthy node may hold the request.
	wait time.Duration
}

var errUntrusted = errors.New("no center node has a trusted certificate: check the CA certificate and the URLs")

// isRetryable reports whether another node, or a later attempt, may succeed.
func isRetryable(err error) bool {
	if errors.Is(err, errUntrusted) {
		return false
	}
	refusal, ok := errors.AsType[*Error](err)
	return !ok || refusal.StatusCode == http.StatusTooManyRequests ||
		refusal.StatusCode >= http.StatusInternalServerError
}

// retry calls attempt until it succeeds, fails permanently or timeout elapses.
func retry[T any](ctx context.Context, timeout time.Duration, attempt func() (T, error)) (T, error) {
	for start := time.Now(); ; {
		result, err := attempt()
		if err == nil || !isRetryable(err) || time.Since(start) >= timeout {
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
		response, err := c.sendHedged(ctx, r, c.newHeader())
		if err != nil {
			return result, err
		}
		defer response.Body.Close()
		err = json.UnmarshalRead(response.Body, &result)
		return result, err
	})
}

func (c *Client) newHeader() http.Header {
	return http.Header{"Authorization": {"Bearer " + c.token}}
}

// sendHedged asks each node at most once, starting with the preferred one, and
// returns the first response that has status 200 or a permanent error.
func (c *Client) sendHedged(ctx context.Context, r request, header http.Header) (*http.Response, error) {
	type result struct {
		index    int
		response *http.Response
		err      error
	}
	// Cancelling an attempt also releases a response that nobody receives.
	results := make(chan result, len(c.urls))
	cancels := map[int]context.CancelFunc{}
	defer func() {
		for _, cancel := range cancels {
			cancel()
		}
	}()
	firstIndex := int(c.preferredIndex.Load())
	var failures []error
	for len(failures) < len(c.urls) {
		var hedge <-chan time.Time
		if len(cancels) < len(c.urls) {
			index := (firstIndex + len(cancels)) % len(c.urls)
			attemptContext, cancel := context.WithCancel(ctx)
			cancels[index] = cancel
			go func() {
				response, err := c.send(attemptContext, c.urls[index]+r.path+"?"+r.parameters.Encode(), header)
				results <- result{index, response, err}
			}()
			hedge = time.After(r.wait + hedgeDelay)
		}
		select {
		case <-hedge:
		case <-ctx.Done():
			return nil, ctx.Err()
		case first := <-results:
			if first.err == nil {
				c.preferredIndex.Store(int32(first.index))
				first.response.Body = cancelingBody{first.response.Body, cancels[first.index]}
				delete(cancels, first.index)
				return first.response, nil
			}
			if !isRetryable(first.err) {
				return nil, first.err
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.urls[first.index], first.err))
		}
	}
	if !slices.ContainsFunc(failures, func(err error) bool {
		return !errors.As(err, new(*tls.CertificateVerificationError))
	}) {
		failures = append(failures, errUntrusted)
	}
	return nil, errors.Join(failures...)
}

func (c *Client) send(ctx context.Context, address string, header http.Header) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.Header = header
	response, err := c.http.Do(httpRequest)
	if err != nil {
		return nil, errors.Unwrap(err) // Without the *url.Error, which repeats the whole query.
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	refusal := &Error{StatusCode: response.StatusCode}
	if json.UnmarshalRead(io.LimitReader(response.Body, maxErrorSize), refusal) != nil || refusal.Code == "" {
		refusal.Code, refusal.Message = "unexpected_response", "HTTP status "+response.Status
	}
	return nil, refusal
}

// cancelingBody releases a request's context when its response is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// Forward sends the path, query and Authorization header of a GET request to a
// center node, with failover. It does not add the Client's own token, so a proxy
// that calls it grants nothing. The caller closes the response's body.
func (c *Client) Forward(incoming *http.Request) (*http.Response, error) {
	header := http.Header{"Authorization": incoming.Header.Values("Authorization")}
	return c.sendHedged(incoming.Context(), request{
		path: incoming.URL.EscapedPath(), parameters: incoming.URL.Query(),
	}, header)
}
