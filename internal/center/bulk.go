package center

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxBulkWait is below the time after which a fog node polls a center node that has not responded.
const maxBulkWait = 250 * time.Millisecond

// bulkGate admits the requests for which rpc.ExchangeRequest.IsBulk holds. See journal/center-overload.md.
type bulkGate struct {
	window    *admission.Window
	pacer     admission.Pacer
	deferrals prometheus.Counter
}

type serveFunc func(*rpc.ExchangeRequest) (*rpc.ExchangeResponse, error)

func newBulkGate(registry prometheus.Registerer) *bulkGate {
	factory, window := promauto.With(registry), admission.NewWindow()
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "bulk_window_bytes", Help: "The limit on the bulk requests in progress.",
	}, func() float64 { return float64(window.GetSize()) })
	return &bulkGate{window: window, deferrals: factory.NewCounter(prometheus.CounterOpts{
		Name: metricPrefix + "bulk_deferrals_total", Help: "Bulk requests that fog nodes were told to repeat later.",
	})}
}

// serveRequest passes request to serve once it is admitted. To defer it, it removes its operations first,
// so that the response still is that of a poll. An error would send the caller to the next node.
func (g *bulkGate) serveRequest(
	ctx context.Context, request *rpc.ExchangeRequest, serve serveFunc,
) (*rpc.ExchangeResponse, error) {
	size, serviceTime := proto.Size(request), time.Duration(0)
	response, err := g.serveInWindow(ctx, request, size, serve)
	isOverloaded := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, consensus.ErrOverloaded)
	if isOverloaded && request.MayDefer && ctx.Err() == nil {
		g.deferrals.Inc()
		// Deferred callers return at the rate at which they can be served.
		request.Operations, serviceTime = nil, g.window.EstimateServiceTime(size)
		if response, err = serve(request); err == nil {
			response.IsDeferred = true
		}
	}
	if err != nil {
		return nil, err
	}
	response.BulkDelayMs = uint32(g.pacer.ReserveDelay(time.Now(), serviceTime).Milliseconds())
	return response, nil
}

// serveInWindow lets a caller that cannot be deferred wait for as long as it stays.
func (g *bulkGate) serveInWindow(
	ctx context.Context, request *rpc.ExchangeRequest, size int, serve serveFunc,
) (*rpc.ExchangeResponse, error) {
	if request.MayDefer {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxBulkWait)
		defer cancel()
	}
	release, err := g.window.Acquire(ctx, size)
	if err != nil {
		return nil, err
	}
	defer release()
	return serve(request)
}
