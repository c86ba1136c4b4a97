package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const meshKeyLabel = "fogsum/v3/mesh-key"

// BuildRoute returns the unsigned route of group, and the private half of its mesh key.
// centerKey is the agreement key with the serial group.GetCenterKeySerial.
func (s *State) BuildRoute(group *Group, centerKey *keys.Private) (*roster.Route, *keys.Private, error) {
	mesh := s.GetMesh(group.Mesh)
	route := &roster.Route{
		Neighborhood: group.Number, KeySerial: group.GetCenterKeySerial(),
		Version: group.RouteVersion, Link: buildLink(mesh),
	}
	var err error
	if route.Replicas, err = s.listEndpoints(mesh.Definition.Replicas); err != nil {
		return nil, nil, err
	}
	home, err := s.listEndpoints(s.SelectFogNodes(s.listKeyedReplicas(mesh.Definition)))
	if err != nil {
		return nil, nil, err
	}
	meshKey, err := deriveMeshKey(centerKey, mesh, home)
	if err != nil {
		return nil, nil, err
	}
	route.MeshKey = meshKey.Public()
	return route, meshKey, nil
}

func (s *State) listEndpoints(nodes []uint32) (endpoints []roster.Endpoint, _ error) {
	for _, node := range nodes {
		endpoint, err := ParseEndpoint(s.GetFogNode(node).Definition)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

// listKeyedReplicas returns the nodes from which the mesh key derives. A move by the center keeps them, because
// the fog would refuse every relayed report of the next interval, in which the meters only learn of the new route.
func (s *State) listKeyedReplicas(mesh *rpc.Mesh) []uint32 {
	if s.HasVersion(clusterversion.V5) && len(mesh.GetHomeReplicas()) > 0 {
		return mesh.HomeReplicas
	}
	return mesh.GetReplicas()
}

// deriveMeshKey returns a key that is a function of the set of replicas and of mesh.KeyGeneration, so only
// a member of that set or one of mesh.KeyHolders has ever received it.
func deriveMeshKey(centerKey *keys.Private, mesh *ledgerpb.Mesh, replicas []roster.Endpoint) (*keys.Private, error) {
	context := binary.BigEndian.AppendUint32(nil, mesh.Definition.Number)
	for _, replica := range slices.SortedFunc(slices.Values(replicas), func(a, b roster.Endpoint) int {
		return cmp.Compare(a.Node, b.Node)
	}) {
		context = append(binary.BigEndian.AppendUint32(context, replica.Node), replica.Key[:]...)
	}
	if mesh.KeyGeneration > 0 { // Generation 0 has the key of cluster version 4.
		context = binary.BigEndian.AppendUint32(context, mesh.KeyGeneration)
	}
	return keys.NewPrivate(keys.Secret(centerKey.Bytes()).DeriveBytes(meshKeyLabel, context, keys.Size))
}
