package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	retryDelay   = 20 * time.Millisecond
	retryTimeout = 10 * time.Minute
)

// cluster is the processes of the center and the fog nodes, and their common clock.
type cluster struct {
	directory string
	ca        *pki.CA
	operator  pki.Files
	token     string
	layout    layout
	nodes     []*nodeProcess
	drivers   []*child
	now       time.Time
}

// newCluster takes three ports for each node.
func newCluster(directory string, l layout, ports []uint16) *cluster {
	c := &cluster{directory: directory, layout: l, ca: schemetest.Must(pki.NewCA()), token: api.GenerateToken()}
	var addresses []string
	for _, port := range ports {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
	}
	c.operator = c.issueFiles(pki.Identity{Role: pki.RoleOperator})
	peers := map[uint32]string{}
	for node := range uint32(*nodeCount) {
		peers[node] = addresses[3*node]
		n := &nodeProcess{config: config.Center{
			Node: node, Peers: peers, RPCListen: peers[node], APIListen: addresses[3*node+1],
			MetricsListen: addresses[3*node+2],
			DataDirectory: filepath.Join(directory, fmt.Sprint("center", node)),
			TLS:           c.issueFiles(pki.Identity{Role: pki.RoleCenter, Node: node}),
		}}
		n.api = schemetest.Must(client.New(client.Config{
			URLs: []string{"https://" + n.config.APIListen}, Token: c.token, CAFile: c.operator.CA,
		}))
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (c *cluster) issueFiles(identity pki.Identity) pki.Files {
	pair := schemetest.Must(c.ca.Issue(identity, []string{"127.0.0.1"}, pki.DefaultValidity))
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(c.directory, fmt.Sprintf("tls-%v-%d-%s.pem", identity.Role, identity.Node, name))
		requireNoError(os.WriteFile(path, content, 0o600))
		return path
	}
	return pki.Files{
		CA: writeFile("ca", c.ca.Certificate), Certificate: writeFile("certificate", pair.Certificate),
		Key: writeFile("key", pair.Key),
	}
}

func dialNode(n *nodeProcess, caller pki.Files) *grpc.ClientConn {
	return schemetest.Must(transport.Dial(host.System(), caller, n.config.RPCListen,
		pki.Identity{Role: pki.RoleCenter, Node: n.config.Node}))
}

// callUntilAvailable panics on any other error.
func callUntilAvailable[T any](call func() (T, error)) T {
	// The delay grows, so that polling a slow node does not slow it further.
	for start := time.Now(); ; time.Sleep(max(retryDelay, time.Since(start)/25)) {
		if result, err := call(); status.Code(err) != codes.Unavailable || time.Since(start) > retryTimeout {
			return schemetest.Must(result, err)
		}
	}
}

func (n *nodeProcess) waitForStatus(
	ctx context.Context, condition func(*rpc.GetStatusResponse) bool,
) *rpc.GetStatusResponse {
	return callUntilAvailable(func() (*rpc.GetStatusResponse, error) {
		if n.child != nil && n.readStatusBytes("VmRSS") == 0 {
			return nil, fmt.Errorf("node %d has exited, see %s", n.config.Node, n.logPath)
		}
		response, err := n.admin.GetStatus(ctx, &rpc.GetStatusRequest{})
		if err == nil && !condition(response) {
			err = status.Errorf(codes.Unavailable, "node %d has not reached the expected status", n.config.Node)
		}
		return response, err
	})
}

func (n *nodeProcess) waitUntilReady(ctx context.Context) *rpc.GetStatusResponse {
	return n.waitForStatus(ctx, (*rpc.GetStatusResponse).GetReady)
}

func (n *nodeProcess) waitForKeys(ctx context.Context) {
	n.waitForStatus(ctx, func(s *rpc.GetStatusResponse) bool {
		return s.Ready && s.UnpreparedEpochCount == 0 && s.CenterNodes[s.Node].Voter
	})
}

func (c *cluster) setClock(now time.Time) {
	c.now = now
	for _, n := range c.nodes {
		n.setClock(now)
	}
	c.runFogStep(driverRequest{Step: stepSetClock})
}

// waitForClock returns once each running node has read the new clocks of its peers.
func (c *cluster) waitForClock(ctx context.Context) {
	for _, n := range c.nodes {
		for n.admin != nil {
			status, err := n.admin.GetStatus(ctx, &rpc.GetStatusRequest{})
			if err != nil || status.NowUnixMs >= c.now.UnixMilli() {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (c *cluster) startNode(ctx context.Context, n *nodeProcess) {
	n.start(ctx, c.layout, c.now)
	// The backoff of an old connection would count as start-up time.
	n.admin = rpcgrpc.NewAdminClient(dialNode(n, c.operator))
}

func (c *cluster) killNodes() {
	for _, n := range c.nodes {
		n.kill()
	}
}

func (c *cluster) killProcesses() {
	c.killNodes()
	for _, d := range c.drivers {
		d.kill()
	}
}

func (c *cluster) applyChange(ctx context.Context, parts ...*rpc.ApplyRequest) {
	callUntilAvailable(func() (*rpc.ApplyResponse, error) {
		return rpcgrpc.ApplyParts(ctx, c.nodes[0].admin, parts...)
	})
}

// bootstrapFirstNode starts a center of one node, so that the history is written once.
func (c *cluster) bootstrapFirstNode(ctx context.Context) {
	founder := c.nodes[0].config
	founder.Peers = map[uint32]string{0: founder.RPCListen}
	requireNoError(center.Bootstrap(&founder, host.System()))
	c.startNode(ctx, c.nodes[0])
	c.applyChange(ctx, &rpc.ApplyRequest{
		Tokens: []*rpc.Token{{Name: "benchmark", Hash: api.HashToken(c.token), Scopes: api.ListScopes()}},
	})
}

func (c *cluster) addOtherNodes(ctx context.Context) {
	for _, n := range c.nodes[1:] {
		callUntilAvailable(func() (*rpc.AddCenterNodeResponse, error) {
			return c.nodes[0].admin.AddCenterNode(ctx, &rpc.AddCenterNodeRequest{
				Node: n.config.Node, RpcAddress: n.config.RPCListen,
			})
		})
		c.startNode(ctx, n)
	}
	for _, n := range c.nodes {
		n.waitForKeys(ctx)
		n.waitForSegments(ctx)
	}
}

// findRoles returns the leader and one follower. All nodes must be running.
func (c *cluster) findRoles(ctx context.Context) (leader, follower *nodeProcess) {
	index := int(c.nodes[0].waitUntilReady(ctx).GetLeader())
	return c.nodes[index], c.nodes[(index+1)%len(c.nodes)]
}
