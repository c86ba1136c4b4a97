package centerclient_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// enqueueUploads numbers each upload in its neighborhood field.
func (h *harness) enqueueUploads(first, end uint32) {
	for number := first; number < end; number++ {
		h.Enqueue(&rpc.Operation{Neighborhood: number, Kind: &rpc.Operation_StoreEpochKey{}}, func(result *rpc.Result) {
			h.results = append(h.results, result.GetCode())
		})
	}
}

func (h *harness) takeOnlyExchange(t *testing.T, operationCount int) centerclient.Exchange {
	t.Helper()
	exchanges := h.TakeExchanges()
	if len(exchanges) != 1 || len(exchanges[0].Request.Operations) != operationCount {
		t.Fatalf("the exchanges are %v, expected one with %d operations", exchanges, operationCount)
	}
	return exchanges[0]
}

func TestFreezeDoesNotWaitBehindUploads(t *testing.T) {
	h := newHarness()
	h.enqueueUploads(0, 5000)
	h.takeOnlyExchange(t, 256)
	if h.request(centerclient.Key{Kind: centerclient.Freeze}); h.takeOnlyExchange(t, 1).Request.MayDefer {
		t.Error("the freeze has may_defer")
	}
}

func TestUploadsWaitForTheCentersDelayUnlessTheyFillARequest(t *testing.T) {
	h := newHarness()
	h.enqueueUploads(0, 1)
	h.Finish(h.HandleResponse(h.takeOnlyExchange(t, 1).ID,
		&rpc.ExchangeResponse{Results: []*rpc.Result{{}}, BulkDelayMs: 500}))
	h.Timer.Now += 499 * time.Millisecond
	if h.enqueueUploads(1, 256); len(h.TakeExchanges()) > 0 {
		t.Fatal("255 uploads were sent before bulk_delay_ms")
	}
	h.enqueueUploads(256, 257)
	h.takeOnlyExchange(t, 256)
}

func TestDeferredUploadsAreRepeatedInOrderAndAreNoFailure(t *testing.T) {
	h := newHarness()
	h.enqueueUploads(0, 300)
	for range 10 {
		exchange := h.takeOnlyExchange(t, 256)
		h.Finish(h.HandleResponse(exchange.ID, &rpc.ExchangeResponse{
			IsDeferred: true, BulkDelayMs: 2000, NowUnixMs: h.GetWallOrigin().Add(h.Timer.Now).UnixMilli(),
		}))
		h.Timer.Now += 2 * time.Second
		if !exchange.Request.MayDefer || exchange.Request.Operations[0].Neighborhood != 0 ||
			len(h.TakeExchanges()) > 0 || len(h.results) > 0 || h.IsUnreachable() {
			t.Fatalf("after a deferral of %v, expected no exchange, no result and a reachable center", exchange)
		}
		h.Timer.Now += h.Delays.CenterRetry
	}
	h.answer(h.takeOnlyExchange(t, 256), rpc.Code_CODE_OK)
	if h.answer(h.takeOnlyExchange(t, 44), rpc.Code_CODE_OK); len(h.results) != 300 {
		t.Errorf("%d uploads have a result, expected 300", len(h.results))
	}
}

func TestUploadsDoNotCountTowardsTheLimitsOfTotals(t *testing.T) {
	h := newHarness()
	h.request(centerclient.Key{Kind: centerclient.Freeze})
	if h.request(centerclient.Key{Kind: centerclient.StoreEpochKey}); h.operations.Count() != 1 {
		t.Errorf("the count is %d, expected 1", h.operations.Count())
	}
	h.answer(h.takeOnlyExchange(t, 2), rpc.Code_CODE_OK)
	h.Timer.Now += h.Delays.CenterRetry
	if h.operations.ExpireRetries(); h.operations.Count() != 0 {
		t.Errorf("after the retry delay the count is %d, expected 0", h.operations.Count())
	}
}
