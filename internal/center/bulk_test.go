package center

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func newBulkRequest(mayDefer bool) *rpc.ExchangeRequest {
	return &rpc.ExchangeRequest{
		MayDefer: mayDefer, Operations: []*rpc.Operation{{Kind: &rpc.Operation_StoreEpochKey{}}},
	}
}

func TestFullWindowDefersARequestOrHoldsItUntilItsCallerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, servedCount := newBulkGate(prometheus.NewRegistry()), 0
		serve := func(request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
			servedCount += len(request.Operations)
			return &rpc.ExchangeResponse{}, nil
		}
		release := schemetest.Must(gate.window.Acquire(t.Context(), gate.window.GetSize()))
		if response, err := gate.serveRequest(t.Context(), newBulkRequest(true), serve); !response.GetIsDeferred() {
			t.Errorf("the result is %v and %v, expected a deferral", response, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := gate.serveRequest(ctx, newBulkRequest(false), serve); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("without may_defer the error is %v, expected the caller's timeout", err)
		}
		time.AfterFunc(time.Minute, release)
		response, err := gate.serveRequest(t.Context(), newBulkRequest(false), serve)
		if err != nil || response.IsDeferred || servedCount != 1 {
			t.Errorf("the result is %v and %v after %d operations, expected only the last", response, err, servedCount)
		}
	})
}

func TestFullProposalQueueDefersABulkRequest(t *testing.T) {
	response, err := newBulkGate(prometheus.NewRegistry()).serveRequest(t.Context(), newBulkRequest(true),
		func(request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
			if len(request.Operations) > 0 {
				return nil, consensus.ErrOverloaded
			}
			return &rpc.ExchangeResponse{}, nil
		})
	if !response.GetIsDeferred() {
		t.Errorf("the result is %v and %v, expected a deferral", response, err)
	}
}
