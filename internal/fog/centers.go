package fog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// An exchange fails after this many hedge delays, plus two network delays, in which fewer than minProgressSize
	// bytes have arrived from the center. After maxExchangeTime it fails regardless.
	exchangeTimeoutFactor = 15
	minProgressSize       = 16 << 10
	maxExchangeTime       = 5 * time.Minute
	// A poll that follows minDownloadSize bytes waits behind a large response. TCP can stall that for several timeouts.
	minDownloadSize, maxDownloadStallCount = 1 << 10, 3
	// The socket's buffer hides the progress of a request, so each uploadSizePerSecond bytes of it add
	// a second to the timeouts.
	uploadSizePerSecond = 16_000
	// responseRoundTripCount covers a new connection (TCP, TLS, HTTP/2 settings and
	// the call), or a retransmission on an established one.
	responseRoundTripCount = 4
	// One poll raises the round trip to at most twice its value plus roundTripStep,
	// so that the late response of a paused node does not delay the next failover.
	roundTripStep = 100 * time.Millisecond
	// pollTimeout is long, because a late response still measures the round trip.
	pollTimeout        = 30 * time.Second
	failureLogInterval = time.Minute
)

// CenterPool sends each exchange to one center node, and moves on when that one fails.
type CenterPool struct {
	*centerList
	bootstrap *bootstrapRecord
	// hedgeDelay is the silence of one center node, beyond the network delay, after
	// which the next is asked too.
	hedgeDelay time.Duration
	// roundTrip is the latency of the latest poll, or of any faster response since.
	roundTrip atomic.Int64
	// polls keeps at most one poll of a center node in progress.
	polls      singleflight.Group
	failureLog rate.Sometimes
	// isFailureLogged is true from a logged failure until the next response.
	isFailureLogged atomic.Bool
	// mayCompress means that a response has shown that every center node reads transport.Compressor.
	mayCompress atomic.Bool
}

// NewCenterPool returns a pool that connects to a center node when it needs that node, or would need it next.
func NewCenterPool(c *config.Fog, h host.Host, logger *slog.Logger) (*CenterPool, error) {
	list, err := newCenterList(c, h, logger)
	if err != nil {
		return nil, err
	}
	return &CenterPool{
		centerList: list, failureLog: rate.Sometimes{Interval: failureLogInterval},
		hedgeDelay: tuning.GetFailureTimeout(c.Deployment.Timing),
		bootstrap:  loadBootstrapRecord(c.DataDirectory, logger),
	}, nil
}

// Exchange returns the first response of any center node, or nil if all fail.
func (p *CenterPool) Exchange(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
	if request.Incarnation == 0 {
		request.RegistrationNonce = rand.Uint64()
	}
	request.History, request.BootstrapId = p.getHistory(), p.bootstrap.id.Load()
	if conn, isDue := p.findReturn(); isDue {
		go p.probeReturn(conn)
	}
	conns, uploadTime := p.listInOrder(), time.Duration(proto.Size(request)/uploadSizePerSecond)*time.Second
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go cancelWithoutProgress(ctx, cancel, conns, exchangeTimeoutFactor*p.hedgeDelay+2*p.getNetworkDelay()+uploadTime)
	isAbandoned := func() bool { return ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.DeadlineExceeded) }
	// A node that has failed by its silence may still respond.
	responses, failures := make(chan *rpc.ExchangeResponse, len(conns)), make(chan error, len(conns))
	var causes []error
	firstAttemptTime := time.Now()
	for index, conn := range conns {
		request := request
		if index > 0 && request.NowUnixMs != 0 { // The center would take the earlier attempts' time for clock skew.
			request = proto.CloneOf(request)
			request.NowUnixMs += time.Since(firstAttemptTime).Milliseconds()
		}
		if index > 0 && conns[index-1].GetState() != connectivity.Ready {
			// The other fog nodes of a node that has stopped turn to this one at the same time.
			conn.busyTime.Store(max(conn.busyTime.Load(), conns[index-1].busyTime.Load()))
		}
		reportFailure := func(cause error) {
			if cause = cmp.Or(context.Cause(ctx), cause); !isAbandoned() {
				p.recordFailure(conn.address)
			}
			failures <- fmt.Errorf("%s: %s", conn.address, status.Convert(cause).Message())
		}
		var failure sync.Once
		go func() {
			start := time.Now()
			response, err := p.sendRequest(ctx, conn, request)
			if err == nil && !p.updateHistory(request.History, response.History) {
				err = errors.New("a restore has superseded this center")
			}
			if err != nil {
				failure.Do(func() { reportFailure(err) })
				return
			}
			p.roundTrip.Store(min(p.roundTrip.Load(), int64(time.Since(start))))
			p.updateAddresses(conn.address, response.CenterAddresses, response.StandbyAddresses)
			responses <- response
		}()
		defer time.AfterFunc(p.hedgeDelay/3+time.Duration(p.roundTrip.Load())+conn.getBusyTime(), func() {
			err := p.pollUntilFailure(ctx, conn, uploadTime)
			failure.Do(func() { reportFailure(err) })
		}).Stop()
		select {
		case response := <-responses:
			p.pacer.recordExchange(true)
			p.scheduleUpkeep()
			if p.isFailureLogged.Swap(false) {
				p.logger.Info("the center is reachable again")
			}
			return response
		case cause := <-failures:
			causes = append(causes, cause)
		}
	}
	if !isAbandoned() {
		p.pacer.recordExchange(false)
		p.failureLog.Do(func() {
			p.isFailureLogged.Store(true)
			p.logger.Warn("cannot reach the center", "error", errors.Join(causes...))
		})
	}
	return nil
}

func (p *CenterPool) sendRequest(
	ctx context.Context, conn centerConn, request *rpc.ExchangeRequest,
) (*rpc.ExchangeResponse, error) {
	var options []grpc.CallOption
	if p.mayCompress.Load() && slices.ContainsFunc(request.Operations, hasAddresses) {
		options = append(options, grpc.UseCompressor(transport.Compressor))
	}
	response, err := rpcgrpc.NewCenterClient(conn).Exchange(ctx, request, options...)
	if err == nil {
		err = p.bootstrap.acceptID(response.BootstrapId)
	}
	if err == nil {
		p.mayCompress.CompareAndSwap(false, clusterversion.Decode(response.ClusterVersion) >= clusterversion.V5)
		conn.busyTime.Store(int64(min(time.Duration(response.BusyMs)*time.Millisecond, p.hedgeDelay)))
	}
	return response, err
}

// hasAddresses selects the only large operation that repeats itself: a mesh's addresses share all but a few bytes.
func hasAddresses(operation *rpc.Operation) bool { return operation.GetStoreAddresses() != nil }

// probeReturn returns to a center node that answers a poll, so that no exchange waits for one that is still down.
func (p *CenterPool) probeReturn(conn centerConn) {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	request := rpc.NewPollRequest()
	request.History, request.BootstrapId = p.getHistory(), p.bootstrap.id.Load()
	if _, err := p.sendRequest(ctx, conn, request); err == nil {
		p.recordReturn(conn.address)
	}
}

// cancelWithoutProgress cancels ctx after a timeout in which too little has arrived on conns.
func cancelWithoutProgress(
	ctx context.Context, cancel context.CancelCauseFunc, conns []centerConn, timeout time.Duration,
) {
	defer cancel(context.DeadlineExceeded)
	for start, requiredSize := time.Now(), int64(0); time.Since(start) < maxExchangeTime; {
		var size int64
		for _, conn := range conns {
			size += conn.traffic.GetReadSize()
		}
		if size < requiredSize {
			return
		}
		requiredSize = size + minProgressSize
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeout):
		}
	}
}

// getNetworkDelay returns the time that the network may add to a response.
func (p *CenterPool) getNetworkDelay() time.Duration {
	return responseRoundTripCount * time.Duration(p.roundTrip.Load())
}

// pollUntilFailure returns once the node stops answering polls. A node that answers
// them is only busy, and a copy of the request sent to another would add to the load.
func (p *CenterPool) pollUntilFailure(ctx context.Context, conn centerConn, uploadTime time.Duration) error {
	for {
		timeout := 2*p.hedgeDelay/3 + p.getNetworkDelay()
		pollAt := time.Now().Add(timeout)
		if err := p.awaitPoll(conn, timeout+uploadTime+conn.getBusyTime()/2); err != nil {
			return err
		}
		select {
		case <-time.After(time.Until(pollAt) + conn.getBusyTime()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitPoll waits beyond timeout while other bytes arrive, because the response may be queued behind them.
func (p *CenterPool) awaitPoll(conn centerConn, timeout time.Duration) error {
	results := p.polls.DoChan(conn.address, func() (any, error) { return nil, p.sendPoll(conn) })
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		requiredSize := conn.traffic.GetReadSize() + minDownloadSize
		select {
		case result := <-results:
			if status.Code(result.Err) == codes.DeadlineExceeded && remainingCount > 1 {
				return nil
			}
			return result.Err
		case <-time.After(timeout):
		}
		if conn.traffic.GetReadSize() >= requiredSize {
			remainingCount = maxDownloadStallCount + 1
		}
	}
	return fmt.Errorf("no response within %s, connection state %s", timeout.Round(time.Millisecond), conn.GetState())
}

// sendPoll measures the round trip with a request that the center answers without work.
func (p *CenterPool) sendPoll(conn centerConn) error {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	start := time.Now()
	if _, err := p.sendRequest(ctx, conn, rpc.NewPollRequest()); err != nil {
		return err
	}
	limit := min(2*time.Duration(p.roundTrip.Load())+roundTripStep, transport.MaxRoundTrip)
	p.roundTrip.Store(int64(min(time.Since(start), limit)))
	return nil
}
