package audit

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
)

const (
	queryPeriod = 150 * time.Millisecond
	// longTimeout exceeds a pause, to record what the node answers on resuming.
	longTimeout  = time.Minute
	shortTimeout = 700 * time.Millisecond
)

type recorder struct {
	client *http.Client
	urls   []string
	token  string
	// runRange selects every total of the run.
	runRange url.Values

	mutex      sync.Mutex
	history    History
	rowIndexes map[string]int
}

// RecordHistory acts as API clients of the simulation that is running in
// directory, until ctx ends. Each center node has one client that queries all
// totals and one that follows the feed. One more follows the feed in small
// pages, and takes its cursor to the next node after every request.
func RecordHistory(ctx context.Context, directory string) (*History, error) {
	r, err := newRecorder(directory)
	if err != nil {
		return nil, err
	}
	defer r.client.CloseIdleConnections()
	clients, ctx := errgroup.WithContext(ctx)
	for center := range r.urls {
		clients.Go(func() error { return r.pollTotals(ctx, center) })
		clients.Go(func() error {
			return r.followFeed(ctx, fmt.Sprintf("center-%d", center), longTimeout,
				url.Values{"wait": {"500ms"}, "included": {"true"}}, func(int) int { return center })
		})
	}
	clients.Go(func() error {
		return r.followFeed(ctx, "rotating", shortTimeout,
			url.Values{"wait": {"100ms"}, "limit": {"2"}}, func(requestIndex int) int {
				return requestIndex % len(r.urls)
			})
	})
	return &r.history, clients.Wait()
}

func newRecorder(directory string) (*recorder, error) {
	var problems []error
	readClusterFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, "cluster", name))
		problems = append(problems, err)
		return content
	}
	var operator struct {
		URLs []string `yaml:"api_urls"`
	}
	var deployment struct {
		ID         string
		SigningKey string `yaml:"center_signing_key"`
		Timing     struct{ Interval time.Duration }
	}
	var t topology
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(readClusterFile("ca.pem")) {
		problems = append(problems, errors.New("ca.pem has no certificate"))
	}
	token := strings.TrimSpace(string(readClusterFile("token")))
	decodeErr := errors.Join(
		yaml.Unmarshal(readClusterFile("operator-0/config.yaml"), &operator),
		yaml.Unmarshal(readClusterFile("deployment.yaml"), &deployment),
		readObject(filepath.Join(directory, "topology.json"), &t))
	formatStart := func(interval int) []string {
		return []string{
			time.Unix(0, (t.FirstInterval+
				int64(interval))*int64(deployment.Timing.Interval)).UTC().Format(time.RFC3339Nano),
		}
	}
	return &recorder{
		client: &http.Client{
			Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, MaxIdleConnsPerHost: 8},
		},
		urls:       operator.URLs,
		token:      token,
		runRange:   url.Values{"from": formatStart(0), "to": formatStart(len(t.IntervalCloseMs)), "limit": {"50000"}},
		history:    History{DeploymentID: deployment.ID, SigningKey: deployment.SigningKey},
		rowIndexes: map[string]int{},
	}, errors.Join(append(problems, decodeErr)...)
}

// pollTotals uses the short timeout, so that a paused node resumes with a query
// that began after the other nodes had committed further outcomes. Every second
// query asks for provisional outcomes.
func (r *recorder) pollTotals(ctx context.Context, center int) error {
	for isProvisional := false; ctx.Err() == nil; isProvisional = !isProvisional {
		path, entry := "/v1/totals?"+r.runRange.Encode(), response{Center: center, IsProvisional: isProvisional}
		if isProvisional {
			path += "&provisional=true"
		}
		if _, err := r.recordRequest(ctx, entry, path, shortTimeout); err != nil {
			return err
		}
		time.Sleep(queryPeriod)
	}
	return nil
}

func (r *recorder) followFeed(
	ctx context.Context, name string, timeout time.Duration, parameters url.Values,
	selectCenter func(requestIndex int) int,
) error {
	for requestIndex := 0; ctx.Err() == nil; requestIndex++ {
		nextCursor, err := r.recordRequest(ctx, response{
			Feed: name, Center: selectCenter(requestIndex),
		}, "/v1/feed?"+parameters.Encode(), timeout)
		switch {
		case err != nil:
			return err
		case nextCursor == "":
			time.Sleep(queryPeriod)
		default:
			parameters.Set("cursor", nextCursor)
		}
	}
	return nil
}

// recordRequest completes entry and appends it to the history. A failed request
// is part of the history, and only a malformed page is an error.
func (r *recorder) recordRequest(
	ctx context.Context, entry response, path string, timeout time.Duration,
) (nextCursor string, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	entry.StartMs = time.Now().UnixMilli()
	statusCode, body := r.sendRequest(ctx, r.urls[entry.Center]+path)
	entry.StatusCode, entry.EndMs = statusCode, time.Now().UnixMilli()
	var page struct {
		Rows       []json.RawMessage `json:"rows"`
		NextCursor string            `json:"next_cursor"`
	}
	if statusCode == http.StatusOK {
		if err := json.Unmarshal(body, &page); err != nil {
			return "", fmt.Errorf("center %d, %s: %w", entry.Center, path, err)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, encoded := range page.Rows {
		if _, exists := r.rowIndexes[string(encoded)]; !exists {
			var decoded row
			if err := json.Unmarshal(encoded, &decoded); err != nil {
				return "", fmt.Errorf("center %d, a row of %s: %w", entry.Center, path, err)
			}
			r.rowIndexes[string(encoded)] = len(r.history.Rows)
			r.history.Rows = append(r.history.Rows, decoded)
		}
		entry.RowIndexes = append(entry.RowIndexes, r.rowIndexes[string(encoded)])
	}
	r.history.Responses = append(r.history.Responses, entry)
	return page.NextCursor, nil
}

// sendRequest returns statusCode 0 if no complete response arrives.
func (r *recorder) sendRequest(ctx context.Context, requestURL string) (statusCode int, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, requestURL, nil)
	if err != nil {
		return 0, nil
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	reply, err := r.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer reply.Body.Close()
	if body, err = io.ReadAll(reply.Body); err != nil {
		return 0, nil
	}
	return reply.StatusCode, body
}
