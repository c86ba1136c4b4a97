package api_test

import (
	"io"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStalledExportsBlockOnlyTheirOwnToken(t *testing.T) {
	const perTokenLimit = 16
	// An export has 15 MB, which exceeds the client's flow-control window.
	state := newLargeState(500, 100)
	state.Tokens = append(state.Tokens, newToken("other", api.ScopeTotals))
	cluster := apitest.StartCluster(t, 1, state)
	var exports errgroup.Group
	var readers []io.Reader
	for range perTokenLimit {
		reader, writer := io.Pipe()
		exports.Go(func() error {
			defer writer.Close()
			return cluster.Client.ExportTotals(t.Context(), client.Query{From: firstStart}, "csv", writer)
		})
		_, err := reader.Read(make([]byte, 1))
		apitest.RequireNoError(t, err)
		readers = append(readers, reader)
	}
	checkResponse(t, cluster, apitest.Token, "/v1/totals?limit=1", http.StatusTooManyRequests, "16 for one token")
	checkResponse(t, cluster, apitest.Token, "/v1/feed?limit=1", http.StatusOK, "published")
	checkResponse(t, cluster, "other", "/v1/totals?limit=1", http.StatusOK, "published")

	_, err := io.Copy(io.Discard, io.MultiReader(readers...))
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, exports.Wait())
	checkResponse(t, cluster, apitest.Token, "/v1/totals?limit=1", http.StatusOK, "published")
}

func TestQueriesYieldToPublicationAndTheFeedDoesNot(t *testing.T) {
	var hasYielded atomic.Bool
	state := newLargeState(1, 1)
	state.OnYield = func() { hasYielded.Store(true) }
	cluster := apitest.StartCluster(t, 1, state)
	for path, expected := range map[string]bool{
		"/v1/feed": false, "/v1/feed?included=true": true, "/v1/totals": true, "/v1/rollups": true,
	} {
		checkResponse(t, cluster, apitest.Token, path, http.StatusOK, "published")
		if actual := hasYielded.Swap(false); actual != expected {
			t.Errorf("%s: yielded is %t, expected %t", path, actual, expected)
		}
	}
}

// heapSampler discards its input, and records the peak size of the live heap.
type heapSampler struct{ byteCount, nextSample, peakHeap uint64 }

func (s *heapSampler) Write(data []byte) (int, error) {
	if s.byteCount += uint64(len(data)); s.byteCount > s.nextSample {
		s.nextSample, s.peakHeap = 2*s.byteCount, max(s.peakHeap, measureLiveHeap())
	}
	return len(data), nil
}

func measureLiveHeap() uint64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestExportsStreamInBoundedMemory(t *testing.T) {
	// These 460,800 rows would take 63 MB as outcomes, and 140 MB as CSV.
	const maxHeapGrowth = 48 << 20
	cluster := apitest.StartCluster(t, 1, newLargeState(48, 9600))
	for _, format := range export.ListFormatNames() {
		initialHeap := measureLiveHeap()
		sampler := heapSampler{peakHeap: initialHeap}
		apitest.RequireNoError(t,
			cluster.Client.ExportTotals(t.Context(), client.Query{From: firstStart}, format, &sampler))
		t.Logf("%s: %d bytes, heap grew by %d", format, sampler.byteCount, sampler.peakHeap-initialHeap)
		if sampler.peakHeap-initialHeap > maxHeapGrowth {
			t.Errorf("%s: heap grew by more than %d bytes", format, maxHeapGrowth)
		}
	}
}

// A status waits for other callers for up to a second, in which its request must hold no worker.
func TestFindingsAreComputedBeforeTheWaitForAWorker(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, newLargeState(1, 1))
	setFinding := func(state *apitest.State, kind string) { state.Findings = []*rpc.Finding{{Kind: kind}} }
	store := cluster.Stores[0]
	store.Update(func(state *apitest.State) {
		setFinding(state, "without_worker")
		state.OnYield = func() { store.Update(func(state *apitest.State) { setFinding(state, "with_worker") }) }
	})
	checkResponse(t, cluster, apitest.Token, "/v1/findings", http.StatusOK, "without_worker")
}
