package center

import (
	"context"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *adminServer) FindMeter(
	ctx context.Context, request *rpc.FindMeterRequest,
) (response *rpc.FindMeterResponse, err error) {
	err = s.serveOperator(ctx, func() (err error) {
		response, err = s.service.FindMeter(ctx, s.raft.Reader(), request.MeterId)
		return err
	})
	return response, err
}
