package main

import (
	"context"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	fogNodeCount = 1200
	// batchLength bounds the rosters or operations in one request.
	batchLength = 64
)

// fleet stands in for everything outside the center.
type fleet struct {
	*centertest.Fleet
	cluster       *cluster
	neighborhoods []neighborhood
	fogNodes      [fogNodeCount]fogNode
	nextInterval  uint32
}

// fogNode is one client of the center. After a failure it moves to the next center node.
type fogNode struct {
	clients                        []rpcgrpc.CenterClient
	clientIndex                    int
	incarnation, assignmentVersion uint64
	// mesh, which has the neighborhoods in led, is 0 if there are none.
	mesh uint32
	led  []uint32
	// fence is that of mesh before this node led it. All meshes have the same.
	fence uint64
}

func newFleet(c *cluster) *fleet {
	f := &fleet{
		Fleet: centertest.NewFleet(), cluster: c, neighborhoods: make([]neighborhood, *neighborhoodCount),
		nextInterval: centertest.FirstInterval,
	}
	for number := range uint32(*neighborhoodCount) {
		leader := &f.fogNodes[chooseLeader(number)]
		leader.led = append(leader.led, number)
	}
	c.setClock(f.Deployment.Timing.StartTime(f.nextInterval))
	return f
}

// chooseLeader is skewed: fog node 0 leads ten times the mean.
func chooseLeader(number uint32) uint32 {
	return uint32(fogNodeCount * math.Pow(float64(number)/float64(*neighborhoodCount), 1.5))
}

func listReplicas(leader uint32) []uint32 {
	return []uint32{leader, (leader + 1) % fogNodeCount, (leader + 2) % fogNodeCount}
}

// runInParallel calls run for each index below count, on up to limit goroutines.
func runInParallel(count, limit int, run func(index uint32)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range uint32(count) {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	requireNoError(group.Wait())
}

// enrollNeighborhoods reuses 500 meter keys, which saves the center no work.
func (f *fleet) enrollNeighborhoods(ctx context.Context) {
	f.cluster.applyChange(ctx, &rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(fogNodeCount)})
	template := centertest.NewSpec(0, meterCount)
	var secrets []keys.Secret
	for _, member := range template.Members {
		secrets = append(secrets, schemetest.Must(f.Secrets.Agreement.Agree(member.EpochKey)))
	}
	const concurrentRequests = 8
	runInParallel((*neighborhoodCount+batchLength-1)/batchLength, min(concurrentRequests, runtime.NumCPU()),
		func(batch uint32) {
			change, spec := &rpc.ApplyRequest{}, template
			for number := batch * batchLength; number < min((batch+1)*batchLength,
				uint32(*neighborhoodCount)); number++ {
				definition := centertest.NewNeighborhood(number, listReplicas(chooseLeader(number))...)
				spec.Neighborhood, spec.NeighborhoodID = number, definition.Id
				signed := f.SignRoster(spec)
				f.neighborhoods[number] = newNeighborhood(f.Fleet, schemetest.Must(roster.Parse(signed)), secrets)
				change.Neighborhoods, change.Rosters = append(change.Neighborhoods, definition),
					append(change.Rosters, signed)
			}
			f.cluster.applyChange(ctx, change)
		})
}

func (f *fleet) leadMeshes(ctx context.Context) {
	runInParallel(fogNodeCount, batchLength, func(node uint32) {
		fog, files := &f.fogNodes[node], f.cluster.issueFiles(pki.Identity{Role: pki.RoleFog, Node: node})
		fog.clients, fog.incarnation = nil, 0
		for _, n := range f.cluster.nodes {
			fog.clients = append(fog.clients, rpcgrpc.NewCenterClient(dialNode(n, files)))
		}
		fog.clientIndex = int(node)
		response := fog.sendRequest(ctx, nil)
		fog.incarnation = response.Incarnation
		for _, state := range response.Assignment.Meshes {
			if state.Mesh.Replicas[0] == node {
				fog.mesh, fog.fence = state.Mesh.Number, state.Fence
			}
		}
	})
	runInParallel(fogNodeCount, fogNodeCount, func(node uint32) {
		lead := &rpc.Lead{Mesh: f.fogNodes[node].mesh, Fence: f.fogNodes[node].fence}
		for _, replica := range listReplicas(node) {
			lead.Members = append(lead.Members, &rpc.Member{
				Node: replica, Incarnation: f.fogNodes[replica].incarnation,
			})
		}
		if lead.Mesh != 0 {
			operations := []*rpc.Operation{centertest.NewOperation(0, lead)}
			centertest.RequireOK(f.fogNodes[node].sendRequest(ctx, operations).Results[0])
		}
	})
}

func (fog *fogNode) sendRequest(ctx context.Context, operations []*rpc.Operation) *rpc.ExchangeResponse {
	request := &rpc.ExchangeRequest{
		Incarnation: fog.incarnation, AssignmentVersion: fog.assignmentVersion, Operations: operations,
		Version: centertest.FogVersion,
	}
	response := callUntilAvailable(func() (*rpc.ExchangeResponse, error) {
		response, err := fog.clients[fog.clientIndex%len(fog.clients)].Exchange(ctx, request)
		if err != nil {
			fog.clientIndex++
		}
		return response, err
	})
	fog.assignmentVersion = max(fog.assignmentVersion, response.Assignment.GetVersion())
	return response
}

// runSteps runs steps in order for each neighborhood that fog leads.
func (fog *fogNode) runSteps(ctx context.Context, steps ...func(number uint32) proto.Message) {
	for numbers := range slices.Chunk(fog.led, batchLength) {
		for _, step := range steps {
			var operations []*rpc.Operation
			for _, number := range numbers {
				operations = append(operations, centertest.NewOperation(number, step(number)))
			}
			for _, result := range fog.sendRequest(ctx, operations).Results {
				centertest.RequireOK(result)
			}
		}
	}
}
