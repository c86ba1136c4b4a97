package centertest

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// FogClient sends the requests of all fog nodes. Its methods panic if an exchange
// fails as a whole.
type FogClient struct {
	*Fleet
	Exchange     func(node uint32, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error)
	Incarnations map[uint32]uint64
}

// NewOperation wraps kind, such as an *rpc.Freeze, in an operation.
func NewOperation(neighborhood uint32, kind proto.Message) *rpc.Operation {
	operation := &rpc.Operation{Neighborhood: neighborhood}
	fields := operation.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == kind.ProtoReflect().Descriptor() {
			operation.ProtoReflect().Set(field, protoreflect.ValueOfMessage(kind.ProtoReflect()))
		}
	}
	return operation
}

// RequireOK returns result, and panics unless it succeeded.
func RequireOK(result *rpc.Result) *rpc.Result {
	if result.Code != rpc.Code_CODE_OK {
		panic(fmt.Sprintf("operation failed with %s: %s", result.Code, result.Detail))
	}
	return result
}

// RegisterNodes starts or restarts nodes.
func (c *FogClient) RegisterNodes(nodes ...uint32) {
	for _, node := range nodes {
		c.Incarnations[node] = schemetest.Must(c.Exchange(node, &rpc.ExchangeRequest{Version: FogVersion})).Incarnation
	}
}

// NewRequest returns a request of node with one operation.
func (c *FogClient) NewRequest(node, neighborhood uint32, kind proto.Message) *rpc.ExchangeRequest {
	return &rpc.ExchangeRequest{
		Incarnation: c.Incarnations[node], Operations: []*rpc.Operation{NewOperation(neighborhood, kind)},
	}
}

// RunOperation sends one operation of node, and returns its result.
func (c *FogClient) RunOperation(node, neighborhood uint32, kind proto.Message) *rpc.Result {
	return schemetest.Must(c.Exchange(node, c.NewRequest(node, neighborhood, kind))).Results[0]
}

// ListMembers returns nodes at their current incarnations.
func (c *FogClient) ListMembers(nodes ...uint32) []*rpc.Member {
	var members []*rpc.Member
	for _, node := range nodes {
		members = append(members, &rpc.Member{Node: node, Incarnation: c.Incarnations[node]})
	}
	return members
}

// fetchMesh returns the mesh of a neighborhood, from the assignment of node. The request
// has a write that fails, because the response to a read may be stale.
func (c *FogClient) fetchMesh(node, neighborhood uint32) *rpc.MeshState {
	assignment := schemetest.Must(c.Exchange(node, c.NewRequest(node, neighborhood, &rpc.Lead{}))).Assignment
	index := slices.IndexFunc(assignment.Neighborhoods, func(n *rpc.AssignedNeighborhood) bool {
		return n.Neighborhood == neighborhood
	})
	return assignment.Meshes[slices.IndexFunc(assignment.Meshes, func(state *rpc.MeshState) bool {
		return state.Mesh.Number == assignment.Neighborhoods[index].Mesh
	})]
}

// LeadMesh makes nodes[0] the leader of a neighborhood's mesh, with nodes as its members.
func (c *FogClient) LeadMesh(neighborhood uint32, nodes ...uint32) {
	state := c.fetchMesh(nodes[0], neighborhood)
	RequireOK(c.RunOperation(nodes[0], neighborhood, &rpc.Lead{
		Mesh: state.Mesh.Number, Fence: state.Fence, Members: c.ListMembers(nodes...),
	}))
}

// BuildInterval returns the operations with which leader publishes the readings
// of included.
func (c *FogClient) BuildInterval(
	leader, neighborhood, interval uint32, included slotset.Set,
) (*rpc.Freeze, *rpc.Publish) {
	result := RequireOK(c.RunOperation(leader, neighborhood, &rpc.GetConfig{}))
	freeze, publish := &rpc.Freeze{
		Fence: c.fetchMesh(leader, neighborhood).Fence, Interval: interval, Included: included,
	}, &rpc.Publish{Interval: interval}
	var inForce *rpc.EpochConfig
	for _, epoch := range result.Config.Epochs {
		if r := schemetest.Must(roster.Parse(epoch.Roster)); r.FirstInterval <= interval {
			inForce, freeze.Epoch = epoch, uint32(r.Epoch)
		}
	}
	freeze.Aggregate, publish.Unmasked = c.RunInterval(inForce, interval, included)
	return freeze, publish
}

// PublishInterval sends the operations of BuildInterval.
func (c *FogClient) PublishInterval(leader, neighborhood, interval uint32, included slotset.Set) {
	freeze, publish := c.BuildInterval(leader, neighborhood, interval, included)
	RequireOK(c.RunOperation(leader, neighborhood, freeze))
	RequireOK(c.RunOperation(leader, neighborhood, publish))
}
