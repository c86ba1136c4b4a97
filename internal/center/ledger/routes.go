package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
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
	for _, node := range mesh.Definition.Replicas {
		endpoint, err := ParseEndpoint(s.GetFogNode(node).Definition)
		if err != nil {
			return nil, nil, err
		}
		route.Replicas = append(route.Replicas, endpoint)
	}
	meshKey, err := deriveMeshKey(centerKey, group.Mesh, route.Replicas)
	if err != nil {
		return nil, nil, err
	}
	route.MeshKey = meshKey.Public()
	return route, meshKey, nil
}

// deriveMeshKey returns a key that is a function of the set of replicas, so only a member
// of that set has ever received it. It is not stored, and thus needs no care in a restore.
func deriveMeshKey(centerKey *keys.Private, mesh uint32, replicas []roster.Endpoint) (*keys.Private, error) {
	context := binary.BigEndian.AppendUint32(nil, mesh)
	for _, replica := range slices.SortedFunc(slices.Values(replicas), func(a, b roster.Endpoint) int {
		return cmp.Compare(a.Node, b.Node)
	}) {
		context = append(binary.BigEndian.AppendUint32(context, replica.Node), replica.Key[:]...)
	}
	return keys.NewPrivate(keys.Secret(centerKey.Bytes()).DeriveBytes(meshKeyLabel, context, keys.Size))
}
