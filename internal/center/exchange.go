package center

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/pki"
	"fogsum.example/fogsum/internal/rpc"
	"fogsum.example/fogsum/internal/transport"
)

// exchangeServer serves fog nodes.
type exchangeServer struct {
	rpc.UnimplementedCenterServer
	*node
}

func (s *exchangeServer) Exchange(ctx context.Context, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	fogNode, err := transport.RequireRole(ctx, pki.RoleFog)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	response, err := s.serveExchange(ctx, fogNode, request)
	if err != nil {
		err = s.convertError(err)
		s.metrics.exchangeErrors.WithLabelValues(status.Code(err).String()).Inc()
		return nil, err
	}
	s.metrics.observeExchange(request, response, time.Since(start))
	return response, nil
}

func (s *exchangeServer) serveExchange(ctx context.Context, fogNode uint32, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	if err := s.checkReady(); err != nil {
		return nil, err
	}
	if s.service.IsBehind(fogNode, request) {
		if err := s.raft.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	entry, err := s.service.Prepare(s.raft.Reader(), fogNode, request, s.now())
	if err != nil {
		return nil, err
	}
	var applied any
	if entry != nil {
		if applied, err = s.raft.Propose(ctx, entry); err != nil {
			return nil, err
		}
	}
	return s.service.Respond(s.raft.Reader(), fogNode, request, applied)
}
