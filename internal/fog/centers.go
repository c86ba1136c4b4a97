package fog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// An exchange fails after this many hedge delays.
const exchangeTimeoutFactor = 15

// centerPool sends each exchange to one center node, and moves on when that one fails.
type centerPool struct {
	conns     []*grpc.ClientConn
	preferred atomic.Int32
	// hedgeDelay is the silence of one center node after which the next is asked too.
	hedgeDelay time.Duration
	// polls lets concurrent slow exchanges share one poll of a center node.
	polls  singleflight.Group
	logger *slog.Logger
}

func newCenterPool(c *config.Fog, h host.Host, logger *slog.Logger) (*centerPool, error) {
	pool := &centerPool{hedgeDelay: replica.GetFailureTimeout(c.Deployment.Timing), logger: logger}
	for _, address := range c.Centers {
		conn, err := transport.Dial(h, c.TLS, address, pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode})
		if err != nil {
			pool.close()
			return nil, fmt.Errorf("centers: %q: %w", address, err)
		}
		pool.conns = append(pool.conns, conn)
	}
	pool.preferred.Store(int32(c.Node % uint32(len(pool.conns))))
	return pool, nil
}

// exchange returns the first response of any center node, or nil if all fail.
func (p *centerPool) exchange(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
	if request.Incarnation == 0 {
		request.RegistrationNonce = rand.Uint64()
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeoutFactor*p.hedgeDelay)
	defer cancel()
	// A node yields its response, or nil when it fails or falls silent.
	responses := make(chan *rpc.ExchangeResponse, 2*len(p.conns))
	first := int(p.preferred.Load())
	for offset := range p.conns {
		index := (first + offset) % len(p.conns)
		reportFailure := sync.OnceFunc(func() {
			if !errors.Is(ctx.Err(), context.Canceled) {
				p.preferred.CompareAndSwap(int32(index), int32((index+1)%len(p.conns)))
			}
			responses <- nil
		})
		go func() {
			if response, err := rpc.NewCenterClient(p.conns[index]).Exchange(ctx, request); err != nil {
				p.logger.Debug("exchange failed", "center", p.conns[index].Target(), "error", err)
				reportFailure()
			} else {
				responses <- response
			}
		}()
		defer time.AfterFunc(p.hedgeDelay/3, func() {
			p.waitForSilence(ctx, p.conns[index])
			reportFailure()
		}).Stop()
		if response := <-responses; response != nil {
			return response
		}
	}
	return nil
}

// waitForSilence returns once the node stops answering polls. A node that answers
// them is only busy, and a copy of the request sent to another would add to the load.
func (p *centerPool) waitForSilence(ctx context.Context, conn *grpc.ClientConn) {
	for err := ctx.Err(); err == nil; err = cmp.Or(err, ctx.Err()) {
		_, err, _ = p.polls.Do(conn.Target(), func() (any, error) {
			pollContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*p.hedgeDelay/3)
			defer cancel()
			// A poll must not register the node, and no incarnation or assignment is newer than these.
			poll := &rpc.ExchangeRequest{Incarnation: math.MaxUint64, AssignmentVersion: math.MaxUint64}
			response, err := rpc.NewCenterClient(conn).Exchange(pollContext, poll)
			if err == nil {
				<-pollContext.Done()
			}
			return response, err
		})
	}
}

func (p *centerPool) close() {
	for _, conn := range p.conns {
		_ = conn.Close()
	}
}
