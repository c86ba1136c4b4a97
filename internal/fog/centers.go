package fog

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/config"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/host"
	"fogsum.example/fogsum/internal/pki"
	"fogsum.example/fogsum/internal/rpc"
	"fogsum.example/fogsum/internal/transport"
)

// centerPool sends each exchange to the center node that answered last.
type centerPool struct {
	conns     []*grpc.ClientConn
	preferred atomic.Int32
	// hedgeDelay is the wait for one center node before the next is asked too. A
	// request is never abandoned for that, so a slow center still makes progress.
	hedgeDelay time.Duration
	logger     *slog.Logger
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
	hedgeDelay := p.hedgeDelay
	if request.Incarnation == 0 {
		// A duplicate registration makes the first one stale.
		hedgeDelay *= 3
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay*time.Duration(len(p.conns)+5))
	defer cancel()
	type reply struct {
		index    int
		response *rpc.ExchangeResponse
	}
	replies := make(chan reply, len(p.conns))
	first := int(p.preferred.Load())
	for askedCount, failedCount := 0, 0; failedCount < len(p.conns); {
		if askedCount < len(p.conns) {
			index := (first + askedCount) % len(p.conns)
			askedCount++
			go func() {
				response, err := rpc.NewCenterClient(p.conns[index]).Exchange(ctx, request)
				if err != nil {
					p.logger.Debug("exchange failed", "center", p.conns[index].Target(), "error", err)
				}
				replies <- reply{index: index, response: response}
			}()
		}
		select {
		case reply := <-replies:
			if reply.response != nil {
				p.preferred.Store(int32(reply.index))
				return reply.response
			}
			failedCount++
		case <-time.After(hedgeDelay):
			// Once others have refused, as they do during an election, waiting on a
			// silent node would only postpone the retry.
			if askedCount == len(p.conns) && failedCount > 0 {
				p.preferred.CompareAndSwap(int32(first), int32((first+1)%len(p.conns)))
				if failedCount*2 > len(p.conns) {
					return nil
				}
			}
		}
	}
	return nil
}

func (p *centerPool) close() {
	for _, conn := range p.conns {
		_ = conn.Close()
	}
}
