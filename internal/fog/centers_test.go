package fog

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/transport/transporttest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// scriptedCenter answers a registration with its own incarnation value.
type scriptedCenter struct {
	rpcgrpc.UnimplementedCenterServer
	requestDelay, pollDelay time.Duration
	err                     error
	members, standby        []string
	results                 []*rpc.Result
	history                 uint64
	busyMs, clusterVersion  uint32

	pollCount atomic.Int32
	// skewMs is the time in the last request that is not a poll, minus that of its arrival.
	skewMs      atomic.Int64
	incarnation uint64
	// readSize is the number of bytes that the connection of that request had read.
	readSize atomic.Int64
	// nonces receives the nonce of each request that is not a poll.
	nonces chan uint64
}

func (c *scriptedCenter) Exchange(ctx context.Context, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	delay := c.pollDelay
	if request.Incarnation != math.MaxUint64 {
		delay = c.requestDelay
		c.skewMs.Store(request.NowUnixMs - time.Now().UnixMilli())
		c.readSize.Store(transport.GetTraffic(ctx).GetReadSize())
		c.nonces <- request.RegistrationNonce
	} else {
		c.pollCount.Add(1)
	}
	if request.History > c.history {
		return nil, status.Error(codes.FailedPrecondition, "superseded")
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
		return &rpc.ExchangeResponse{
			Incarnation: c.incarnation, CenterAddresses: c.members, Results: c.results, History: c.history,
			StandbyAddresses: c.standby, BusyMs: c.busyMs, ClusterVersion: c.clusterVersion,
		}, c.err
	}
}

// poolFixture is a pool on an in-memory network, for use in a synctest bubble.
type poolFixture struct {
	*CenterPool
	network *transporttest.Network
	links   centerLinks
	log     bytes.Buffer
}

// startCenterPool returns a pool that prefers centers[0]. centers[i] answers with
// incarnation i+1.
func startCenterPool(t *testing.T, centers ...*scriptedCenter) *poolFixture {
	t.Helper()
	ca, fixture := pkitest.NewCA(t), &poolFixture{network: transporttest.NewNetwork(t)}
	nodeConfig := &config.Fog{
		Deployment: &deployment.Deployment{Timing: deployment.DefaultTiming()},
		TLS:        pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleFog}), DataDirectory: t.TempDir(),
	}
	for index, center := range centers {
		center.incarnation, center.nonces = uint64(index+1), make(chan uint64, 100)
		server, err := transport.NewServer(pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleCenter}))
		if err != nil {
			t.Fatal(err)
		}
		rpcgrpc.RegisterCenterServer(server, center)
		nodeConfig.Centers = append(nodeConfig.Centers, fmt.Sprintf("center-%d:1", index))
		fixture.network.Serve(nodeConfig.Centers[index], server)
	}
	fixture.startPool(t, *nodeConfig, nodeConfig.Centers...)
	return fixture
}

// startPool replaces the pool, as a restart with the given value of centers does.
func (f *poolFixture) startPool(t *testing.T, nodeConfig config.Fog, centers ...string) {
	t.Helper()
	nodeConfig.Centers = centers
	pool, err := NewCenterPool(&nodeConfig, host.Host{Dial: f.dialCenter}, slog.New(slog.NewTextHandler(&f.log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	f.CenterPool = pool
	t.Cleanup(pool.Close)
}

// measureExchange returns the duration of an exchange that expected must answer.
func (f *poolFixture) measureExchange(t *testing.T, expected *scriptedCenter) time.Duration {
	t.Helper()
	start := time.Now()
	if response := f.Exchange(t.Context(), &rpc.ExchangeRequest{}); response.GetIncarnation() != expected.incarnation {
		t.Fatalf("response is %v, expected incarnation %d; log: %s", response, expected.incarnation, &f.log)
	}
	return time.Since(start)
}

func newFailedCenter() *scriptedCenter {
	return &scriptedCenter{err: status.Error(codes.Unavailable, "no quorum")}
}

func newSilentCenter() *scriptedCenter {
	return &scriptedCenter{requestDelay: time.Hour, pollDelay: time.Hour}
}

func TestPoolFailsOverFromAFailedOrSilentCenterNode(t *testing.T) {
	for maxDelay, faulty := range map[time.Duration]*scriptedCenter{
		0: newFailedCenter(), time.Second: newSilentCenter(),
	} {
		synctest.Test(t, func(t *testing.T) {
			healthy := &scriptedCenter{}
			pool := startCenterPool(t, faulty, healthy)
			if delay := pool.measureExchange(t, healthy) + pool.measureExchange(t, healthy); delay > maxDelay {
				t.Errorf("failover took %s, expected at most %s", delay, maxDelay)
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
	synctest.Test(t, func(t *testing.T) {
		busy, idle := &scriptedCenter{requestDelay: 3 * time.Second}, &scriptedCenter{}
		startCenterPool(t, busy, idle).measureExchange(t, busy)
		if len(busy.nonces) != 1 || len(idle.nonces) != 0 {
			t.Errorf("%d requests to the busy node and %d to the idle one, expected 1 and 0",
				len(busy.nonces), len(idle.nonces))
		}
	})
}

func TestPoolPollsABusyNodeLessOftenAndStillLeavesItWhenItFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, idle := &scriptedCenter{requestDelay: 3 * time.Second, busyMs: math.MaxUint32}, &scriptedCenter{}
		pool := startCenterPool(t, busy, idle)
		if pool.measureExchange(t, busy); busy.pollCount.Load() != 2 {
			t.Errorf("%d polls in 3 s, expected those after 0.33 and 2 s", busy.pollCount.Load())
		}
		busy.requestDelay, busy.pollDelay = time.Hour, time.Hour
		if delay := pool.measureExchange(t, idle); delay > 2500*time.Millisecond {
			t.Errorf("failover took %s, expected at most 2.5s", delay)
		}
	})
}

func TestPoolWaitsLongerForTheSuccessorOfABusyNodeThatHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 2 * time.Second
		busy, successor := &scriptedCenter{busyMs: 1000}, &scriptedCenter{requestDelay: delay, pollDelay: delay}
		pool := startCenterPool(t, busy, successor, &scriptedCenter{})
		pool.measureExchange(t, busy)
		_ = pool.listInOrder()[0].Close()
		pool.measureExchange(t, successor)
	})
}

// 300 kB take 18.75 s at 128 kbit/s, and a poll waits behind them.
func TestPoolTransfersALargeMessageOnceOnASlowBackhaul(t *testing.T) {
	for name, sizes := range map[string]struct{ request, response int }{
		"request": {request: 300_000}, "response": {response: 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				results := []*rpc.Result{{Route: make([]byte, sizes.response)}}
				first, second := &scriptedCenter{results: results}, &scriptedCenter{results: results}
				pool := startCenterPool(t, first, second)
				pool.network.SetRate(16_000)
				freeze := &rpc.Operation_Freeze{Freeze: &rpc.Freeze{Aggregate: make([]byte, sizes.request)}}
				request := &rpc.ExchangeRequest{Operations: []*rpc.Operation{{Kind: freeze}}}
				response := pool.Exchange(t.Context(), request)
				if response == nil || len(second.nonces) != 0 {
					t.Errorf("has a response: %t, with %d copies, expected true and 0",
						response != nil, len(second.nonces))
				}
			})
		})
	}
}

func TestPoolGivesUpARequestThatABusyNodeNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := startCenterPool(t, &scriptedCenter{requestDelay: time.Hour}), time.Now()
		response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{})
		if response != nil || time.Since(start) > 15*time.Second {
			t.Errorf("response is %v after %s, expected nil within 15s", response, time.Since(start))
		}
	})
}

func TestPoolFailsAfterOneRequestToEachFaultyNodeAndLogsTheCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, failed := newSilentCenter(), newFailedCenter()
		pool := startCenterPool(t, silent, failed)
		response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{})
		if response != nil || len(silent.nonces) != 1 || len(failed.nonces) != 1 {
			t.Errorf("response is %v after %d and %d requests, expected nil after 1 and 1",
				response, len(silent.nonces), len(failed.nonces))
		}
		pool.Exchange(t.Context(), &rpc.ExchangeRequest{})
		for _, cause := range []string{"center-0:1: no response", "no quorum"} {
			if strings.Count(pool.log.String(), cause) != 1 {
				t.Errorf("log is %q, expected %q once", &pool.log, cause)
			}
		}
	})
}

func TestPoolStatesTheTimeOfEachAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded, next := newFailedCenter(), &scriptedCenter{}
		overloaded.requestDelay = 10 * time.Second
		pool := startCenterPool(t, overloaded, next)
		response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{NowUnixMs: time.Now().UnixMilli()})
		if skewMs := next.skewMs.Load(); response == nil || max(skewMs, -skewMs) > 100 {
			t.Errorf("response is %v, and the second node saw a skew of %d ms, expected none", response, skewMs)
		}
	})
}

func TestPoolLogsAnExpiredCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := startCenterPool(t, &scriptedCenter{})
		time.Sleep(pki.DefaultValidity + time.Hour)
		response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{})
		if response != nil || !strings.Contains(pool.log.String(), "the local certificate expired") {
			t.Errorf("response is %v and log is %q, expected nil and the expiry", response, &pool.log)
		}
	})
}

func TestPoolFollowsTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		centers := []*scriptedCenter{{}, {}, {}}
		pool := startCenterPool(t, centers...)
		pool.network.SetRoundTrip(transport.MaxRoundTrip)
		for start := time.Now(); time.Since(start) < 10*time.Second; {
			pool.Exchange(t.Context(), &rpc.ExchangeRequest{})
		}
		preferred, next := centers[pool.preferredIndex], centers[(pool.preferredIndex+1)%3]
		copyCount := len(next.nonces)
		for range 20 {
			if latency := pool.measureExchange(t, preferred); latency != transport.MaxRoundTrip {
				t.Fatalf("an exchange took %s, expected one round trip", latency)
			}
		}
		if len(next.nonces) != copyCount {
			t.Errorf("%d requests were copied on a healthy slow network, expected 0", len(next.nonces)-copyCount)
		}

		pool.network.SetRoundTrip(0)
		pool.measureExchange(t, preferred)
		preferred.requestDelay, preferred.pollDelay = time.Hour, time.Hour
		if delay := pool.measureExchange(t, next); delay > time.Second {
			t.Errorf("failover took %s once the network was fast, expected at most 1s", delay)
		}
	})
}

func TestPoolFollowsAndStoresTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		centers := []*scriptedCenter{{}, {}, {}, {}}
		pool := startCenterPool(t, centers...)
		addresses := pool.config.Centers
		pool.startPool(t, *pool.config, addresses[0])
		for index, old := range centers[:2] {
			old.members = addresses[index : index+2]
			pool.measureExchange(t, old)
			old.err = status.Error(codes.Unavailable, "removed")
		}
		centers[2].members = addresses[2:3]
		pool.measureExchange(t, centers[2])
		pool.startPool(t, *pool.config, addresses[0])
		pool.measureExchange(t, centers[2])
		// A new configuration replaces the stored members.
		pool.startPool(t, *pool.config, addresses[3])
		pool.measureExchange(t, centers[3])
	})
}

func TestPoolKeepsAddressesThatTheCenterDoesNotUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		center := &scriptedCenter{members: []string{"private:1"}}
		pool := startCenterPool(t, center)
		pool.measureExchange(t, center)
		if conns := pool.listInOrder(); len(conns) != 1 {
			t.Errorf("the pool has %d addresses, expected only the configured one", len(conns))
		}
	})
}

func TestPoolNeverReturnsToASupersededCenter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		superseded, restored := newFailedCenter(), &scriptedCenter{history: 1}
		pool := startCenterPool(t, superseded, restored)
		pool.measureExchange(t, restored)
		superseded.err = nil
		pool.startPool(t, *pool.config, pool.config.Centers...)
		pool.measureExchange(t, restored)
		request := rpc.NewPollRequest()
		if pool.Exchange(t.Context(), request); request.History != restored.history {
			t.Errorf("the request has history %d, expected %d", request.History, restored.history)
		}
		if pool.updateHistory(0, 0) {
			t.Error("accepted the superseded center's response to a request from before the restore")
		}
	})
}

func TestPoolFindsARestoredCenterAtAStandbyAddress(t *testing.T) {
	for name, members := range map[string][]string{"listed": {"center-1:1"}, "under another name": {"private:1"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lost := &scriptedCenter{members: []string{"center-0:1"}, standby: []string{"center-1:1"}}
				restored := &scriptedCenter{members: members, history: 1}
				pool := startCenterPool(t, lost, restored)
				pool.startPool(t, *pool.config, "center-0:1")
				pool.measureExchange(t, lost)
				lost.requestDelay, lost.pollDelay = time.Hour, time.Hour
				pool.startPool(t, *pool.config, "center-0:1")
				pool.measureExchange(t, restored)
				pool.startPool(t, *pool.config, "center-0:1")
				if latency := pool.measureExchange(t, restored); latency >= pool.hedgeDelay {
					t.Errorf("an exchange took %s, expected no wait for the lost center", latency)
				}
			})
		})
	}
}

func TestPoolReturnsToItsCenterNodeOnceThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newSilentCenter(), &scriptedCenter{}
		pool := startCenterPool(t, first, second)
		pool.measureExchange(t, second)
		for range 2 {
			time.Sleep(returnDelay)
			if delay := pool.measureExchange(t, second); delay > 0 {
				t.Errorf("an exchange waited %s for the silent node, expected no delay", delay)
			}
		}
		time.Sleep(returnDelay)
		synctest.Wait()
		first.requestDelay, first.pollDelay = 0, time.Millisecond
		pool.measureExchange(t, second)
		time.Sleep(time.Second)
		pool.measureExchange(t, first)
	})
}

func TestFogNodesOfAFailedCenterNodeSpreadEvenly(t *testing.T) {
	members, counts := []string{"a", "b", "c", "d"}, map[string]int{}
	for node := range uint32(120) {
		order := orderMembers(members, node)
		if counts[order[0]+order[1]]++; !slices.Equal(slices.Sorted(slices.Values(order)), members) {
			t.Fatalf("node %d has the order %v, expected each member once", node, order)
		}
	}
	for pair, count := range counts {
		if count != 10 {
			t.Errorf("%d fog nodes try %s first, expected 10", count, pair)
		}
	}
	if order := orderMembers(members[:1], 7); !slices.Equal(order, members[:1]) {
		t.Errorf("the order of one member is %v", order)
	}
}

func TestPoolCompressesAddressesOnlyFromClusterVersion5(t *testing.T) {
	const addressSize = 18
	backup := &rpc.AddressBackup{}
	for slot := range rpc.AddressBackupLength {
		address := netip.AddrFrom16([16]byte{0: 0xfd, 8: 2, 13: byte(slot * 7), 14: byte(slot * 59), 15: byte(slot)})
		encoded, _ := netip.AddrPortFrom(address, 4000).MarshalBinary()
		backup.Addresses = append(backup.Addresses, encoded)
	}
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5} {
		synctest.Test(t, func(t *testing.T) {
			center := &scriptedCenter{clusterVersion: uint32(version)}
			pool := startCenterPool(t, center)
			pool.measureExchange(t, center)
			sizeBefore := center.readSize.Load()
			operation := &rpc.Operation{Kind: &rpc.Operation_StoreAddresses{StoreAddresses: backup}}
			response := pool.Exchange(t.Context(), &rpc.ExchangeRequest{Operations: []*rpc.Operation{operation}})
			size := center.readSize.Load() - sizeBefore
			isCompressed := size < rpc.AddressBackupLength*addressSize/2
			if response == nil || isCompressed != (version == clusterversion.V5) {
				t.Errorf("under cluster version %d the request has %d bytes, and the response is %v",
					version, size, response)
			}
		})
	}
}
