package center

import (
	"context"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
	"fogsum.example/fogsum/internal/sim/loopback"
)

const clusterSize = 3

// cluster is a center of real nodes in this process, on loopback and with a clock
// that the test sets.
type cluster struct {
	centertest.FogClient
	tb       testing.TB
	ca       *pki.CA
	token    string
	configs  []*config.Center
	stops    [clusterSize]func()
	admins   []rpcgrpc.AdminClient
	unixNano atomic.Int64
	// clockOffsets holds the error of each node's wall clock, in nanoseconds.
	clockOffsets [clusterSize]atomic.Int64
	// The nodes share workers, because they share the processors.
	workers  *admission.Pool
	newEpoch func(scheme.Params) (scheme.Epoch, error)
}

func newCluster(tb testing.TB) *cluster {
	c := &cluster{
		tb: tb, ca: pkitest.NewCA(tb), token: api.GenerateToken(), workers: admission.NewPool(admission.CountWorkers()),
	}
	c.FogClient = centertest.FogClient{
		Fleet: centertest.NewFleet(), Exchange: c.newRotatingExchange(), Incarnations: make(map[uint32]uint64),
	}
	c.setClock(centertest.FirstInterval-1, 0)
	reservation := schemetest.Must(loopback.ReservePorts(3*clusterSize, nil))
	tb.Cleanup(reservation.Release)
	var addresses []string
	for _, port := range reservation.Ports {
		addresses = append(addresses, netip.AddrPortFrom(loopback.Address, port).String())
	}
	peers := make(map[uint32]string)
	for node := range uint32(clusterSize) {
		peers[node] = addresses[3*node]
		c.configs = append(c.configs, &config.Center{
			Node: node, Deployment: c.Deployment, Secrets: c.Secrets, Peers: peers, DataDirectory: tb.TempDir(),
			TLS:       pkitest.IssueFiles(tb, c.ca, pki.Identity{Role: pki.RoleCenter, Node: node}),
			RPCListen: peers[node], APIListen: addresses[3*node+1], MetricsListen: addresses[3*node+2],
		})
		c.admins = append(c.admins, rpcgrpc.NewAdminClient(c.dialNode(node, pki.Identity{Role: pki.RoleOperator})))
	}
	tb.Cleanup(c.stopNodes)
	return c
}

// occupyWorkers makes all requests other than polls wait until release is called.
func (c *cluster) occupyWorkers() (release func()) {
	var releases []func()
	for range admission.CountWorkers() {
		releases = append(releases, c.workers.Acquire(admission.Total))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// setClock steps every wall clock, and waits until each running node has followed.
func (c *cluster) setClock(interval uint32, offset time.Duration) {
	c.unixNano.Store(c.Deployment.Timing.CloseTime(interval).Add(offset).UnixNano())
	for node, stop := range c.stops {
		if stop != nil {
			c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
				return time.UnixMilli(s.NowUnixMs).Sub(c.newHost().Now()).Abs() < c.Deployment.Timing.SkewTolerance()
			})
		}
	}
}

func (c *cluster) newHost() host.Host {
	h := host.System()
	h.Now = func() time.Time { return time.Unix(0, c.unixNano.Load()) }
	return h
}

// bootstrap founds and starts the center, and gives it the token of newAPIClient.
func (c *cluster) bootstrap() {
	for _, nodeConfig := range c.configs {
		schemetest.Must(nodeConfig, Bootstrap(nodeConfig, c.newHost()))
	}
	c.startNodes(0, 1, 2)
	c.applyToken()
}

func (c *cluster) applyToken() {
	c.applyChange(&rpc.ApplyRequest{
		Tokens: []*rpc.Token{{Name: "test", Hash: api.HashToken(c.token), Scopes: api.ListScopes()}},
	})
}

func (c *cluster) startNodes(nodes ...int) {
	for _, node := range nodes {
		ctx, cancel := context.WithCancel(context.Background())
		done, nodeConfig := make(chan error), *c.configs[node]
		serviceConfig := service.Config{Deployment: c.Deployment, Secrets: c.Secrets, NewEpoch: c.newEpoch}
		h := host.System()
		h.Now = func() time.Time { return time.Unix(0, c.unixNano.Load()+c.clockOffsets[node].Load()) }
		go func() {
			done <- runService(ctx, &nodeConfig, h, slog.New(slog.DiscardHandler), serviceConfig, c.workers)
		}()
		c.stops[node] = func() {
			cancel()
			if err := <-done; err != nil {
				c.tb.Errorf("center node %d: %v", node, err)
			}
			c.stops[node] = nil
		}
	}
}

func (c *cluster) stopNodes() {
	for _, stop := range c.stops {
		if stop != nil {
			stop()
		}
	}
}

func (c *cluster) dialNode(node uint32, caller pki.Identity) *grpc.ClientConn {
	files := pkitest.IssueFiles(c.tb, c.ca, caller)
	connection := schemetest.Must(transport.Dial(host.System(), files, c.configs[node].RPCListen,
		pki.Identity{Role: pki.RoleCenter, Node: node}))
	c.tb.Cleanup(func() { _ = connection.Close() })
	return connection
}

// newRotatingExchange sends each request to the next center node, so that no node
// sees two consecutive steps of an interval.
func (c *cluster) newRotatingExchange() func(uint32, *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	clients, centerNode := make(map[[2]uint32]rpcgrpc.CenterClient), uint32(0)
	return func(fogNode uint32, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
		if operations := request.Operations; len(operations) > 0 &&
			(operations[0].GetGetState() != nil || operations[0].GetGetConfig() != nil) {
			// These reads may be stale, and FogClient does not retry as a fog node does.
			// An assignment version ahead of the node's makes it wait for a read barrier.
			request.AssignmentVersion = math.MaxUint64
		}
		return retryUnavailable(c.tb, func() (*rpc.ExchangeResponse, error) {
			centerNode = (centerNode + 1) % clusterSize
			key := [2]uint32{fogNode, centerNode}
			if clients[key] == nil {
				clients[key] = rpcgrpc.NewCenterClient(c.dialNode(centerNode,
					pki.Identity{Role: pki.RoleFog, Node: fogNode}))
			}
			return clients[key].Exchange(c.tb.Context(), request)
		})
	}
}

// applyChange sends parts as one atomic change.
func (c *cluster) applyChange(parts ...*rpc.ApplyRequest) {
	schemetest.Must(retryUnavailable(c.tb, func() (*rpc.ApplyResponse, error) {
		return rpcgrpc.ApplyParts(c.tb.Context(), c.admins[0], parts...)
	}))
}

func (c *cluster) newAPIClient(node int) *client.Client {
	apiClient := schemetest.Must(client.New(client.Config{
		URLs: []string{"https://" + c.configs[node].APIListen}, Token: c.token, CAFile: c.configs[node].TLS.CA,
	}))
	c.tb.Cleanup(apiClient.Close)
	return apiClient
}

// waitForStatus returns the first status of node that satisfies condition.
func (c *cluster) waitForStatus(node int, condition func(*rpc.GetStatusResponse) bool) *rpc.GetStatusResponse {
	return schemetest.Must(retryUnavailable(c.tb, func() (*rpc.GetStatusResponse, error) {
		response, err := c.admins[node].GetStatus(c.tb.Context(), &rpc.GetStatusRequest{})
		if err == nil && !condition(response) {
			err = status.Errorf(codes.Unavailable, "center node %d has the unexpected status %v", node, response)
		}
		return response, err
	}))
}

func retryUnavailable[T any](tb testing.TB, call func() (T, error)) (T, error) {
	timeout := time.Minute
	if _, isBenchmark := tb.(*testing.B); isBenchmark {
		timeout = 10 * time.Minute
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(20 * time.Millisecond) {
		if result, err := call(); status.Code(err) != codes.Unavailable || time.Now().After(deadline) {
			return result, err
		}
	}
}

// restoreBackup restores node from a backup file with the given content.
func (c *cluster) restoreBackup(node int, content []byte) (*restore.Result, error) {
	path := filepath.Join(c.tb.TempDir(), "center.backup")
	schemetest.Must(0, os.WriteFile(path, content, 0o600))
	return restore.Run(c.configs[node], c.newHost(), path, restore.Options{Stopped: c.newHost().Now()})
}
