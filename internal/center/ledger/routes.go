package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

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
	context, err := s.buildMeshKeyContext(mesh)
	if err != nil {
		return nil, nil, err
	}
	meshKey, err := deriveMeshKey(centerKey, context)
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

// buildMeshKeyContext makes the key a function of the set of replicas and of mesh.KeyGeneration, so only
// a member of that set or one of mesh.KeyHolders has received it while it was current.
func (s *State) buildMeshKeyContext(mesh *ledgerpb.Mesh) ([]byte, error) {
	replicas, err := s.listEndpoints(s.SelectFogNodes(s.listKeyedReplicas(mesh.Definition)))
	if err != nil {
		return nil, err
	}
	context := binary.BigEndian.AppendUint32(nil, mesh.Definition.Number)
	for _, replica := range slices.SortedFunc(slices.Values(replicas), func(a, b roster.Endpoint) int {
		return cmp.Compare(a.Node, b.Node)
	}) {
		context = append(binary.BigEndian.AppendUint32(context, replica.Node), replica.Key[:]...)
	}
	if mesh.KeyGeneration > 0 { // Generation 0 has the key of cluster version 4.
		context = binary.BigEndian.AppendUint32(context, mesh.KeyGeneration)
	}
	return context, nil
}

func deriveMeshKey(centerKey *keys.Private, context []byte) (*keys.Private, error) {
	return keys.NewPrivate(keys.Secret(centerKey.Bytes()).DeriveBytes(meshKeyLabel, context, keys.Size))
}

// DeriveFormerMeshKey returns the key of the mesh of group before its last change, or nil, and the time of that change.
// centerKey is as for BuildRoute, so no key from before a rotation of the center's keys is returned.
func (s *State) DeriveFormerMeshKey(
	group *Group, centerKey *keys.Private,
) (_ *keys.Private, changedUnixMs int64, _ error) {
	mesh := s.GetMesh(group.Mesh)
	if len(mesh.FormerKeyContext) == 0 {
		return nil, 0, nil
	}
	key, err := deriveMeshKey(centerKey, mesh.FormerKeyContext)
	return key, mesh.KeyChangedUnixMs, err
}

// recordFormerMeshKey sets the former key of mesh, which the command stores. The meters use that key until they have
// the new route, and a replica that restarts or joins meanwhile has no other source of it.
func (u *update) recordFormerMeshKey(mesh *ledgerpb.Mesh) {
	original := u.original.GetMesh(mesh.Definition.Number)
	if original == nil || !u.HasVersion(clusterversion.V6) {
		return
	}
	mesh.FormerKeyContext, mesh.KeyChangedUnixMs = original.FormerKeyContext, original.KeyChangedUnixMs
	if proto.Equal(original.Definition, mesh.Definition) && original.KeyGeneration == mesh.KeyGeneration {
		return
	}
	former, formerErr := u.original.buildMeshKeyContext(original)
	current, currentErr := u.buildMeshKeyContext(mesh)
	if formerErr == nil && currentErr == nil && !bytes.Equal(former, current) {
		mesh.FormerKeyContext, mesh.KeyChangedUnixMs = former, u.now.UnixMilli()
	}
}
