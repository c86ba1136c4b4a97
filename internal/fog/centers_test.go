package fog

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// scriptedCenter answers a registration with its own incarnation value.
type scriptedCenter struct {
	rpc.UnimplementedCenterServer
	requestDelay, pollDelay time.Duration
	err                     error

	incarnation uint64
	// nonces receives the nonce of each request that is not a poll.
	nonces chan uint64
}

func (c *scriptedCenter) Exchange(ctx context.Context, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	delay := c.pollDelay
	if request.Incarnation != math.MaxUint64 {
		delay = c.requestDelay
		c.nonces <- request.RegistrationNonce
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
		return &rpc.ExchangeResponse{Incarnation: c.incarnation}, c.err
	}
}

// startCenterPool returns a pool that prefers centers[0]. centers[i] answers with
// incarnation i+1.
func startCenterPool(t *testing.T, centers ...*scriptedCenter) *centerPool {
	t.Helper()
	ca := pkitest.NewCA(t)
	nodeConfig := &config.Fog{
		Deployment: &deployment.Deployment{Timing: deployment.DefaultTiming()},
		TLS:        pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleFog}),
	}
	for index, center := range centers {
		center.incarnation, center.nonces = uint64(index+1), make(chan uint64, 8)
		nodeConfig.Centers = append(nodeConfig.Centers,
			startService(t, ca, pki.RoleCenter, &rpc.Center_ServiceDesc, center))
	}
	pool, err := newCenterPool(nodeConfig, host.System(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.close)
	return pool
}

func newFailedCenter() *scriptedCenter {
	return &scriptedCenter{err: status.Error(codes.Unavailable, "no quorum")}
}

func newSilentCenter() *scriptedCenter {
	return &scriptedCenter{requestDelay: time.Hour, pollDelay: time.Hour}
}

func TestPoolFailsOverFromAFailedOrSilentCenterNode(t *testing.T) {
	for name, faulty := range map[string]*scriptedCenter{"failed": newFailedCenter(), "silent": newSilentCenter()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			healthy := &scriptedCenter{}
			pool := startCenterPool(t, faulty, healthy)
			for range 2 {
				if response := pool.exchange(t.Context(),
					&rpc.ExchangeRequest{}); response.GetIncarnation() != healthy.incarnation {
					t.Fatalf("response is %v, expected that of the healthy node", response)
				}
			}
			if count := len(faulty.nonces); count != 1 {
				t.Fatalf("the faulty node got %d requests, expected only the first", count)
			}
			if original, copied, next := <-faulty.nonces, <-healthy.nonces, <-healthy.nonces; copied != original ||
				next == original {
				t.Errorf("nonces are %d, %d for its copy and %d for the next registration, expected only the "+
					"first two equal", original, copied, next)
			}
		})
	}
}

func TestPoolDoesNotCopyARequestWhileABusyNodeAnswersPolls(t *testing.T) {
	t.Parallel()
	busy, idle := &scriptedCenter{requestDelay: 3 * time.Second}, &scriptedCenter{}
	response := startCenterPool(t, busy, idle).exchange(t.Context(), &rpc.ExchangeRequest{})
	if response.GetIncarnation() != busy.incarnation || len(busy.nonces) != 1 || len(idle.nonces) != 0 {
		t.Errorf("response is %v after %d requests to the busy node and %d to the idle one, expected 1 and 0",
			response, len(busy.nonces), len(idle.nonces))
	}
}

func TestPoolFailsAfterOneRequestToEachFaultyNode(t *testing.T) {
	t.Parallel()
	silent, failed := newSilentCenter(), newFailedCenter()
	response := startCenterPool(t, silent, failed).exchange(t.Context(), &rpc.ExchangeRequest{})
	if response != nil || len(silent.nonces) != 1 || len(failed.nonces) != 1 {
		t.Errorf("response is %v after %d and %d requests, expected nil after 1 and 1",
			response, len(silent.nonces), len(failed.nonces))
	}
}
