package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"iter"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

const firstInterval = 2_000_000

// newState returns count totals, each equal to its index in the feed. Their commit
// order is the reverse of their neighborhoods' order.
func newState(count int) apitest.State {
	state := apitest.NewState(count, 1, firstInterval)
	for index := range count {
		state.Publish(uint32(count-1-index), firstInterval, int64(index))
	}
	return state
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func readFirstBatch(ctx context.Context, c *client.Client, cursor string) (client.Batch, error) {
	for batch, err := range c.FollowFeed(ctx, client.FeedOptions{Cursor: cursor}) {
		return batch, err
	}
	return client.Batch{}, errors.New("the feed ended without an error")
}

func TestFeedHasNoGapOrDuplicateAcrossFailovers(t *testing.T) {
	state := newState(9)
	cluster := apitest.StartCluster(t, 3, state)
	setAppliedCount := func(node, count int) {
		cluster.Stores[node].Update(func(s *apitest.State) { s.Outcomes = state.Outcomes[:count] })
	}
	readBatch, stop := iter.Pull2(cluster.Client.FollowFeed(newContext(t), client.FeedOptions{}))
	defer stop()
	checkBatch := func(expected ...int64) {
		t.Helper()
		batch, err, _ := readBatch()
		apitest.RequireNoError(t, err)
		if !slices.EqualFunc(batch.Totals, expected, func(total client.Total, totalWh int64) bool {
			return *total.TotalWh == totalWh
		}) {
			t.Fatalf("batch is %+v, expected the totals %v", batch, expected)
		}
	}
	for node := range 3 {
		setAppliedCount(node, 3)
	}
	checkBatch(0, 1, 2)

	// Node 0 stops. Node 1 is behind the cursor until its next barrier.
	cluster.StopNode(0)
	cluster.Stores[1].Update(func(s *apitest.State) {
		s.Outcomes, s.CatchUp = nil, func(s *apitest.State) { s.Outcomes = state.Outcomes[:5] }
	})
	checkBatch(3, 4)

	// Node 1 is partitioned, and node 2 gets outcomes while the client waits.
	cluster.Stores[1].Update(func(s *apitest.State) { s.HasNoQuorum = true })
	setAppliedCount(2, 5)
	time.AfterFunc(1200*time.Millisecond, func() { setAppliedCount(2, 9) })
	checkBatch(5, 6, 7, 8)
}

func TestFeedCursorExpiresWithRestore(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newState(2))
	info, err := cluster.Client.GetInfo(t.Context())
	apitest.RequireNoError(t, err)
	cluster.Stores[0].Update(func(s *apitest.State) { s.Publish(0, firstInterval+1, 77) })
	if batch, err := readFirstBatch(newContext(t), cluster.Client, info.FeedCursor); err != nil ||
		len(batch.Totals) != 1 || *batch.Totals[0].TotalWh != 77 {
		t.Errorf("batch is %+v with error %v, expected only the new total", batch, err)
	}
	cluster.Stores[0].Update(func(s *apitest.State) { s.History++ })
	_, err = readFirstBatch(newContext(t), cluster.Client, info.FeedCursor)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "cursor_expired" {
		t.Errorf("error is %v, expected cursor_expired", err)
	}
}

func TestGetIncludedReturnsExactlyTheBatch(t *testing.T) {
	state := newState(1100) // More than two pages of included lists.
	cluster := apitest.StartCluster(t, 1, state)
	batch, err := readFirstBatch(newContext(t), cluster.Client, "")
	apitest.RequireNoError(t, err)
	cluster.Stores[0].Update(func(s *apitest.State) { s.Publish(0, firstInterval+1, 0) })
	totals, err := cluster.Client.GetIncluded(newContext(t), batch)
	if err != nil || len(totals) != len(state.Outcomes) {
		t.Fatalf("%d totals with error %v, expected %d", len(totals), err, len(state.Outcomes))
	}
	for index, total := range totals {
		if batch.Totals[index].Included != nil || batch.Totals[index].IncludedSalt != "" {
			t.Fatalf("total %d has an included list or its salt without a request", index)
		}
		if expected := apitest.ListMeterIDs(&state.Outcomes[index]); !slices.Equal(total.Included, expected) {
			t.Fatalf("total %d includes %v, expected %v", index, total.Included, expected)
		}
	}
}

func TestRangeContinuesAfterPausedAndStoppedNodes(t *testing.T) {
	cluster := apitest.StartCluster(t, 2, newState(4))
	// Like a paused process, this listener completes connections and never answers.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	apitest.RequireNoError(t, err)
	defer paused.Close()
	config := cluster.Config
	config.URLs = append([]string{"https://" + paused.Addr().String()}, config.URLs...)
	// The context ends before the TLS handshake would time out.
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
	defer cancel()
	var ids []string
	for total, err := range apitest.NewClient(t, config).ListTotals(ctx, client.Query{PageSize: 2}) {
		apitest.RequireNoError(t, err)
		ids = append(ids, total.Neighborhood)
		cluster.StopNode(0)
	}
	if expected := []string{"n0", "n1", "n2", "n3"}; !slices.Equal(ids, expected) {
		t.Errorf("rows are %v, expected %v", ids, expected)
	}
}

func TestClientRequiresTrustedTLS(t *testing.T) {
	if _, err := client.New(client.Config{URLs: []string{"http://127.0.0.1"}}); err == nil {
		t.Error("New accepted a URL without TLS")
	}
	config := apitest.StartCluster(t, 1, newState(1)).Config
	config.CAFile = apitest.StartCluster(t, 1, newState(1)).Config.CAFile
	ctx := newContext(t)
	if _, err := readFirstBatch(ctx, apitest.NewClient(t, config), ""); err == nil || ctx.Err() != nil ||
		!strings.Contains(err.Error(), "certificate") {
		t.Errorf("error with another deployment's CA is %v, expected a certificate error", err)
	}
}

func TestGetIncludedFollowsFilteredAndSortedTotals(t *testing.T) {
	state := newState(9)
	cluster := apitest.StartCluster(t, 1, state)
	batch, err := readFirstBatch(newContext(t), cluster.Client, "")
	apitest.RequireNoError(t, err)
	batch.Totals = []client.Total{batch.Totals[7], batch.Totals[2]}
	totals, err := cluster.Client.GetIncluded(newContext(t), batch)
	if err != nil || !slices.EqualFunc(totals, []int{7, 2}, func(total client.Total, index int) bool {
		return slices.Equal(total.Included, apitest.ListMeterIDs(&state.Outcomes[index]))
	}) {
		t.Errorf("totals are %+v with error %v, expected the lists of rows 7 and 2", totals, err)
	}
	batch.Totals[1].Interval++
	for _, foreign := range []client.Batch{batch, {Totals: batch.Totals[:1], Cursor: batch.Cursor}} {
		if _, err := cluster.Client.GetIncluded(newContext(t), foreign); err == nil {
			t.Error("GetIncluded accepted a total that is not from the batch")
		}
	}
}

func TestClientUsesTheRootsOfATLSConfig(t *testing.T) {
	config := apitest.StartCluster(t, 1, newState(1)).Config
	certificate, err := os.ReadFile(config.CAFile)
	apitest.RequireNoError(t, err)
	config.CAFile, config.TLS = "", &tls.Config{RootCAs: x509.NewCertPool()}
	config.TLS.RootCAs.AppendCertsFromPEM(certificate)
	_, err = apitest.NewClient(t, config).GetInfo(newContext(t))
	if err != nil || config.TLS.NextProtos != nil {
		t.Errorf("error is %v and the caller's NextProtos is %v, expected neither", err, config.TLS.NextProtos)
	}
}

func TestClientWithADeploymentRejectsAnAlteredTotal(t *testing.T) {
	for offsetWh, expected := range []error{nil, client.ErrSignature} {
		state := newState(2)
		state.Outcomes[1].TotalWh += int64(offsetWh)
		config := apitest.StartCluster(t, 1, state).Config
		config.Deployment = apitest.Signer.Deployment
		c := apitest.NewClient(t, config)
		_, feedErr := readFirstBatch(newContext(t), c, "")
		var listErr error
		for _, err := range c.ListTotals(newContext(t), client.Query{}) {
			listErr = err
		}
		if !errors.Is(feedErr, expected) || !errors.Is(listErr, expected) {
			t.Errorf("errors are %v and %v, expected %v", feedErr, listErr, expected)
		}
	}
}
