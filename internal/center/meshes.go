package center

import (
	"context"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *adminServer) ListMeshes(ctx context.Context, _ *rpc.ListMeshesRequest) (*rpc.ListMeshesResponse, error) {
	response := &rpc.ListMeshesResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Meshes = s.service.ListMeshes()
		return nil
	})
}
