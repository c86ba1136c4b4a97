package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
	"fogsum.example/fogsum/internal/sim/coordination"
)

const (
	neighborhoodsPerFeeder = 6
	statusTimeout          = 5 * time.Second
)

// operator plays the utility's operator and the enrollment authority, through
// the center's admin service.
type operator struct {
	run    *run
	config *config.Operator
	client *admin.Client
	// centers reads the status of each node separately.
	centers []rpcgrpc.AdminClient

	// changeMutex serializes the changes that follow setup.
	changeMutex sync.Mutex
	// rosters holds the latest of each of this host's neighborhoods, by number.
	rosters map[int]*roster.Roster
	// meshes holds those of this host's neighborhoods.
	meshes []*rpc.Mesh
}

func newOperator(r *run) (*operator, error) {
	operatorConfig, err := config.LoadOperator(r.cluster.GetOperatorConfigPath())
	if err != nil {
		return nil, err
	}
	o := &operator{
		run: r, config: operatorConfig, client: admin.NewClient(operatorConfig, stallTimeout),
		rosters: map[int]*roster.Roster{}, meshes: listMeshes(r.neighborhoods),
	}
	r.addCleanup(func() { _ = o.client.Close() })
	for _, center := range r.plan.Centers {
		connection, err := transport.Dial(host.System(), operatorConfig.TLS, center.RPCAddress,
			pki.Identity{Role: pki.RoleCenter, Node: center.Node})
		if err != nil {
			return nil, err
		}
		r.addCleanup(func() { _ = connection.Close() })
		o.centers = append(o.centers, rpcgrpc.NewAdminClient(connection))
	}
	return o, nil
}

// applyChange commits request while no other host applies a change.
func (o *operator) applyChange(ctx context.Context, request *rpc.ApplyRequest) error {
	if _, err := o.run.callCoordinator(ctx, coordination.Request{Kind: coordination.Lock}); err != nil {
		return err
	}
	err := o.client.Apply(ctx, request)
	_, unlockErr := o.run.callCoordinator(ctx, coordination.Request{Kind: coordination.Unlock})
	return errors.Join(err, unlockErr)
}

// fetchRoutes returns the signed routes, and the first interval that a roster may change.
func (o *operator) fetchRoutes(ctx context.Context) (routes map[uint32][]byte, earliestChange uint32, err error) {
	neighborhoods, err := o.client.FetchRoutes(ctx)
	routes = map[uint32][]byte{}
	for _, n := range neighborhoods {
		routes[n.GetNeighborhood().GetNumber()] = n.GetRoute()
		earliestChange = max(earliestChange, n.GetEarliestChange())
	}
	return routes, earliestChange, err
}

// placeNeighborhoods registers all fog nodes, meshes and neighborhoods, and the API token.
func (o *operator) placeNeighborhoods(ctx context.Context) error {
	request := buildPlacement(o.run.Scenario.ListNeighborhoods())
	request.Tokens = []*rpc.Token{{Name: "simulator", Hash: api.HashToken(o.run.plan.Token), Scopes: api.ListScopes()}}
	for _, fog := range o.run.plan.Fogs {
		key, err := o.run.cluster.LoadFogPublicKey(fog.Node)
		if err != nil {
			return err
		}
		request.FogNodes = append(request.FogNodes, &rpc.FogNode{
			Node: fog.Node, Name: fmt.Sprintf("fog-%d", fog.Node),
			FailureDomain: fmt.Sprintf("substation-%d", fog.Node),
			MeterAddress:  fog.MeterAddress.String(), RpcAddress: fog.RPCAddress, Key: key[:],
		})
	}
	if err := o.applyChange(ctx, request); err != nil {
		return fmt.Errorf("register fog nodes and neighborhoods: %w", err)
	}
	return nil
}

// checkServing returns nil if every center node is ready, and every fog node has
// registered and is in the views of all its groups.
func (o *operator) checkServing(ctx context.Context, needsMeterKeys bool) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if o.run.saved != nil {
		incarnations, err := o.listIncarnations(ctx)
		if err != nil {
			return err
		}
		for node, incarnation := range incarnations {
			if incarnation <= o.run.saved.Incarnations[node] {
				return fmt.Errorf("fog node %d has not registered", node)
			}
		}
	}
	groupCount := uint32(len(o.run.Scenario.ListNeighborhoods()))
	for node, center := range o.centers {
		switch response, err := center.GetStatus(ctx, &rpc.GetStatusRequest{}); {
		case err != nil:
			return fmt.Errorf("center node %d does not answer: %s", node, status.Code(err))
		case !response.Ready:
			return fmt.Errorf("center node %d is not ready", node)
		case response.CompleteGroupCount < groupCount:
			return fmt.Errorf("%d of %d replica groups are complete", response.CompleteGroupCount, groupCount)
		case needsMeterKeys && response.UnpreparedEpochCount > 0:
			return fmt.Errorf("center node %d has yet to derive the keys of %d neighborhoods",
				node, response.UnpreparedEpochCount)
		}
	}
	return nil
}

func (o *operator) listIncarnations(ctx context.Context) ([]uint64, error) {
	incarnations := make([]uint64, len(o.run.plan.Fogs))
	topology, err := o.client.FetchTopology(ctx)
	for _, node := range topology.FogNodes {
		incarnations[node.GetNode().GetNode()] = node.GetIncarnation()
	}
	return incarnations, err
}

// findLeader returns the center node that a majority names as leader. Without
// such a majority, it returns the node that most of them name.
func (o *operator) findLeader(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	votes := make(chan int, len(o.centers))
	for _, center := range o.centers {
		go func() {
			for isActive := true; isActive; isActive = sleepUntil(ctx, time.Now().Add(pollPeriod/4)) {
				if response, err := center.GetStatus(ctx, &rpc.GetStatusRequest{}); err == nil &&
					response.Leader != nil {
					votes <- int(response.GetLeader())
					return
				}
			}
		}()
	}
	voteCounts := make([]int, len(o.centers))
	for ctx.Err() == nil && 2*slices.Max(voteCounts) <= len(o.centers) {
		select {
		case node := <-votes:
			voteCounts[node]++
		case <-ctx.Done():
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return 0, context.Cause(ctx)
	}
	return slices.Index(voteCounts, slices.Max(voteCounts)), nil
}
