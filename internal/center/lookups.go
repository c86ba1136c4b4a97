package center

import (
	"context"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const rosterIndexPeriod = time.Minute

func (s *adminServer) FindMeter(
	ctx context.Context, request *rpc.FindMeterRequest,
) (response *rpc.FindMeterResponse, err error) {
	err = s.serveOperator(ctx, func() (err error) {
		response, err = s.service.FindMeter(ctx, s.getReader(), request.MeterId, s.now())
		return err
	})
	return response, err
}

func (s *apiStore) FindMeter(ctx context.Context, meterID string) (*rpc.FindMeterResponse, error) {
	response, err := s.service.FindMeter(ctx, s.getReader(), meterID, s.now())
	if ledger.AsRejection(err) != nil {
		return nil, nil
	}
	return response, convertHistoryError(err)
}

func (s *apiStore) ReadThresholds(neighborhood, firstInterval uint32) (deployment.Timing, []roster.DatedLimits, error) {
	return s.service.ReadThresholds(s.getReader(), neighborhood, firstInterval)
}

func (s *apiStore) GetDeadline(neighborhood uint32) time.Duration {
	return s.service.GetDeadline(neighborhood)
}

func (s *apiStore) ListCollectors() []*rpc.CollectorStatus {
	return s.service.ListCollectors(s.getReader(), s.now())
}

// indexRosters keeps the indexes of meter lookups and moves current, outside bursts of publication.
func (n *node) indexRosters(ctx context.Context) {
	pause := n.queryGate.newBackgroundPause(ctx)
	for _, group := range n.getState().Groups() {
		if pause(); ctx.Err() != nil {
			return
		}
		if err := n.service.IndexRosters(n.getReader(), group); err != nil {
			n.logger.Error("roster indexing failed", "neighborhood", group.Id, "error", err)
			return
		}
	}
	if err := n.service.IndexMoves(n.raft.Reader(), pause); err != nil && ledger.AsRejection(err) == nil {
		n.logger.Error("move indexing failed", "error", err)
	}
}
