package center

import (
	"context"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *adminServer) ListFeeders(ctx context.Context, _ *rpc.ListFeedersRequest) (*rpc.ListFeedersResponse, error) {
	response := &rpc.ListFeedersResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Feeders = s.getState().Feeders.List()
		return nil
	})
}

func (s *apiStore) GetFeeders() site.Feeders { return s.getState().Feeders }
