package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// Topology is the center's list of fog nodes, meshes and neighborhoods.
type Topology struct {
	FogNodes      []*rpc.FogNodeStatus
	Neighborhoods []*rpc.NeighborhoodStatus
	// Meshes is in ascending order of number.
	Meshes []*rpc.MeshStatus
	// draining, if not nil, is the element of FogNodes that must receive no replica.
	draining *rpc.FogNodeStatus
}

// FetchTopology reads the topology from the center, without the signed routes.
func (c *Client) FetchTopology(ctx context.Context) (Topology, error) {
	neighborhoods, err := c.fetchNeighborhoods(ctx, true)
	if err != nil {
		return Topology{}, err
	}
	meshes, err := c.FetchMeshes(ctx)
	if err != nil {
		return Topology{}, err
	}
	nodes, err := c.fetchFogNodes(ctx)
	return Topology{FogNodes: nodes, Neighborhoods: neighborhoods, Meshes: meshes.Meshes}, err
}

// FetchRoutes reads every neighborhood's status with its signed route.
func (c *Client) FetchRoutes(ctx context.Context) ([]*rpc.NeighborhoodStatus, error) {
	return c.fetchNeighborhoods(ctx, false)
}

func (c *Client) fetchNeighborhoods(ctx context.Context, omitsRoutes bool) ([]*rpc.NeighborhoodStatus, error) {
	return fetchPages(func(page *rpc.Page) ([]*rpc.NeighborhoodStatus, *rpc.Page, error) {
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListNeighborhoods,
			&rpc.ListNeighborhoodsRequest{Page: page, OmitsRoutes: omitsRoutes})
		return response.GetNeighborhoods(), response.GetNextPage(), err
	})
}

func (c *Client) fetchFogNodes(ctx context.Context) ([]*rpc.FogNodeStatus, error) {
	return fetchPages(func(page *rpc.Page) ([]*rpc.FogNodeStatus, *rpc.Page, error) {
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListFogNodes, &rpc.ListFogNodesRequest{Page: page})
		return response.GetNodes(), response.GetNextPage(), err
	})
}

// findFogNode returns nil if the center does not know node.
func (t Topology) findFogNode(node uint32) *rpc.FogNodeStatus {
	for _, status := range t.FogNodes {
		if status.Node.Node == node {
			return status
		}
	}
	return nil
}

// findMesh returns nil if the center has no mesh with that number.
func (t Topology) findMesh(number uint32) *rpc.MeshStatus {
	index, found := slices.BinarySearchFunc(t.Meshes, number, func(status *rpc.MeshStatus, number uint32) int {
		return cmp.Compare(status.Mesh.Number, number)
	})
	if !found {
		return nil
	}
	return t.Meshes[index]
}

// findNamedMesh returns nil if the substation has no mesh.
func (t Topology) findNamedMesh(substation string) *rpc.MeshStatus {
	for _, status := range t.Meshes {
		if status.Mesh.Name == substation {
			return status
		}
	}
	return nil
}

// MapSubstations returns the fog node of each substation. During a replacement
// that is the new node, which has the higher number.
func (t Topology) MapSubstations() map[string]uint32 {
	nodeByName := map[string]uint32{}
	for _, status := range t.FogNodes {
		nodeByName[status.Node.Name] = max(nodeByName[status.Node.Name], status.Node.Node)
	}
	return nodeByName
}

const fogStateUp = "up"

// describeFogState judges a node by its last contact, and by the leaders of its meshes.
func describeFogState(status *rpc.FogNodeStatus) string {
	switch {
	case status.Incarnation == 0:
		return "not started"
	case status.Silent:
		return "down"
	case status.MemberCount >= status.ReplicaCount:
		return fogStateUp
	case status.MemberCount == 0:
		return "down"
	}
	return "degraded"
}

func newFogIdentity(node uint32) pki.Identity { return pki.Identity{Role: pki.RoleFog, Node: node} }

func newCenterIdentity(node uint32) pki.Identity {
	return pki.Identity{Role: pki.RoleCenter, Node: node}
}

func formatFogNodes(nodes []uint32) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = newFogIdentity(node).String()
	}
	return strings.Join(names, " ")
}
