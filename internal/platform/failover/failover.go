// Package failover sends requests to the HTTPS API of whichever center node answers.
package failover

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// responseTimeout bounds the time until a node's response header.
	responseTimeout = time.Minute
	// dialTimeout includes name resolution, which waits 5 s for each silent name server.
	dialTimeout = 20 * time.Second
	// pingTimeout is the silence after which a connection is probed, and then the
	// time after which it is closed. It ends a response body that has stalled.
	pingTimeout = 5 * time.Second
	// hedgeDelay is how long a node may be silent, beyond the request's own wait,
	// before the next node is asked too. A paused node refuses nothing, so errors
	// alone do not suffice to fail over.
	hedgeDelay = 500 * time.Millisecond
	// maxErrorSize bounds the body of an error response.
	maxErrorSize = 64 << 10
)

// Error is a response with a status other than 200.
type Error struct {
	StatusCode int `json:"-"`
	// Code is a stable name, such as invalid_parameter or cursor_expired.
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Error implements the error interface.
func (e *Error) Error() string { return e.Message + " (" + e.Code + ")" }

var errUntrusted = errors.New("no center node has a trusted certificate: check the CA certificate and the URLs")

// IsRetryable reports whether another node, or a later attempt, may succeed.
func IsRetryable(err error) bool {
	if errors.Is(err, errUntrusted) {
		return false
	}
	refusal, ok := errors.AsType[*Error](err)
	return !ok || refusal.StatusCode == http.StatusTooManyRequests ||
		refusal.StatusCode >= http.StatusInternalServerError
}

// Pool holds the connections to the center nodes. It is safe for concurrent use.
type Pool struct {
	urls []string
	http *http.Client
	// preferredIndex is the index in urls of the node that answered last.
	preferredIndex atomic.Int32
}

// NewPool returns a Pool, and does not connect. tlsConfig may be nil. caFile, unless
// empty, replaces its roots.
func NewPool(urls []string, tlsConfig *tls.Config, caFile string) (*Pool, error) {
	if len(urls) == 0 {
		return nil, errors.New("no URL of a center node is configured")
	}
	p := &Pool{}
	for _, address := range urls {
		if parsed, err := url.Parse(address); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("URL is %q, expected https://HOST:PORT", address)
		}
		p.urls = append(p.urls, strings.TrimSuffix(address, "/"))
	}
	transport := &reloadingTransport{
		tlsConfig: cmp.Or(tlsConfig.Clone(), &tls.Config{MinVersion: tls.VersionTLS12}), caFile: caFile,
	}
	if _, err := transport.reloadRoots(); err != nil {
		return nil, err
	}
	p.http = &http.Client{Transport: transport}
	return p, nil
}

// Close closes the idle connections.
func (p *Pool) Close() { p.http.CloseIdleConnections() }

// Get returns the first response that has status 200 or a permanent error, and fails once every node has. It
// starts with the preferred node, and asks those that have failed again while another is silent. target is a
// path and query, and wait is the time for which a healthy node may hold the request.
func (p *Pool) Get(ctx context.Context, target string, header http.Header, wait time.Duration) (*http.Response, error) {
	type result struct {
		index    int
		response *http.Response
		err      error
	}
	// Cancelling an attempt also releases a response that nobody receives.
	results := make(chan result, len(p.urls))
	cancels := map[int]context.CancelFunc{}
	defer func() {
		for _, cancel := range cancels {
			cancel()
		}
	}()
	// idle lists the nodes without an outstanding attempt, in the order in which they are asked.
	var idle []int
	for offset, first := 0, int(p.preferredIndex.Load()); offset < len(p.urls); offset++ {
		idle = append(idle, (first+offset)%len(p.urls))
	}
	failures := make([]error, len(p.urls))
	for isDue := true; slices.Contains(failures, nil); {
		if len(idle) > 0 && (isDue || failures[idle[0]] == nil) {
			index := idle[0]
			attemptContext, cancel := context.WithCancel(ctx)
			cancels[index], idle = cancel, idle[1:]
			go func() {
				response, err := p.send(attemptContext, p.urls[index]+target, header)
				results <- result{index, response, err}
			}()
		}
		select {
		case <-time.After(wait + hedgeDelay):
			isDue = true
		case <-ctx.Done():
			return nil, ctx.Err()
		case first := <-results:
			if first.err == nil {
				p.preferredIndex.Store(int32(first.index))
				first.response.Body = nodeBody{first.response.Body, p, first.index, cancels[first.index]}
				delete(cancels, first.index)
				return first.response, nil
			}
			if cancels[first.index](); !IsRetryable(first.err) {
				return nil, first.err
			}
			failures[first.index] = fmt.Errorf("%s: %w", p.urls[first.index], first.err)
			idle, isDue = append(idle, first.index), false
		}
	}
	if !slices.ContainsFunc(failures, func(err error) bool {
		return !errors.As(err, new(*tls.CertificateVerificationError))
	}) {
		failures = append(failures, errUntrusted)
	}
	return nil, errors.Join(failures...)
}

func (p *Pool) send(ctx context.Context, address string, header http.Header) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.Header = header
	response, err := p.http.Do(httpRequest)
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

// nodeBody is the body of a response from node index of pool.
type nodeBody struct {
	io.ReadCloser
	pool   *Pool
	index  int
	cancel context.CancelFunc
}

// Read makes the next node the preferred one after an error.
func (b nodeBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		b.pool.preferredIndex.CompareAndSwap(int32(b.index), int32((b.index+1)%len(b.pool.urls)))
	}
	return count, err
}

// Close also releases the request's context.
func (b nodeBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
