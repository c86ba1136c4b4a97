package enrollment

import (
	"slices"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// BuildRestoreRequest is BuildRequest for the topology of a backup, which may
// predate the fog nodes that a new neighborhood of signed has as replicas.
func BuildRestoreRequest(topology admin.Topology, signed *enrollmentpb.SignedRosters) (*rpc.ApplyRequest, error) {
	_, placement, err := decodeSigned(signed)
	if err != nil {
		return nil, err
	}
	// A lower number is that of a node which the backup has, or which was removed before it.
	laterNodes := slices.DeleteFunc(slices.Clone(placement.FogNodes), func(planned *rpc.FogNode) bool {
		return slices.ContainsFunc(topology.FogNodes, func(known *rpc.FogNodeStatus) bool {
			return known.Node.Node >= planned.Node
		})
	})
	for _, definition := range laterNodes {
		topology.FogNodes = append(topology.FogNodes, &rpc.FogNodeStatus{Node: definition})
	}
	request, err := BuildRequest(topology, signed)
	if err != nil {
		return nil, err
	}
	request.FogNodes = laterNodes
	return request, nil
}
