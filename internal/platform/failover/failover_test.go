package failover

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func startPool(t *testing.T, handlers ...http.HandlerFunc) *Pool {
	t.Helper()
	var urls []string
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	for _, handler := range handlers {
		server := httptest.NewTLSServer(handler)
		t.Cleanup(server.Close)
		config.RootCAs.AddCert(server.Certificate())
		urls = append(urls, server.URL)
	}
	pool, err := NewPool(urls, config, "")
	if err != nil {
		t.Fatal(err)
	}
	return pool
}

func readBody(t *testing.T, pool *Pool) error {
	ctx, cancel := context.WithTimeout(t.Context(), responseTimeout/2)
	defer cancel()
	response, err := pool.Get(ctx, "/", http.Header{}, 0)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	return err
}

func TestFailedNodeIsAskedAgainWhileAnotherIsSilent(t *testing.T) {
	var requestCount atomic.Int32
	pool := startPool(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		func(response http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
		})
	if start, err := time.Now(), readBody(t, pool); err != nil {
		t.Errorf("error after %s: %v", time.Since(start), err)
	}
}

func TestNodeThatAbortsABodyIsNoLongerPreferred(t *testing.T) {
	pool := startPool(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", "10")
	}, func(http.ResponseWriter, *http.Request) {})
	// The first request reaches the second node too if the first is slow.
	if first, second := readBody(t, pool), readBody(t, pool); first != nil && second != nil {
		t.Errorf("errors are %v and %v, expected the other node to answer", first, second)
	}
}
