package center

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// maxExchangesPerFogNode bounds the memory and the share of the workers that a
	// faulty fog node can take. A correct one has at most 6 requests in progress,
	// and one poll for each. A refused poll would make it copy a request to another node.
	maxExchangesPerFogNode = 16
	// maxProposalCount allows for the broken connection to a leader, the loss of that leader, and the next term.
	maxProposalCount = 4
	proposalTimeout  = 10 * time.Second
	// busyTimePerRequest limits the polls of waiting fog nodes to about 2,000 a second. Otherwise their number grows
	// with the delay that they add to. See journal/bursts-at-full-size.md.
	busyTimePerRequest = 500 * time.Microsecond
)

// exchangeServer serves fog nodes.
type exchangeServer struct {
	rpcgrpc.UnimplementedCenterServer
	*node
	stages *stageMetrics
	bulk   *bulkGate
	// requestCounts maps a fog node to its requests in progress, as an *atomic.Int32.
	requestCounts sync.Map
	// totalRequestCount is the sum of requestCounts.
	totalRequestCount atomic.Int64
}

func (s *exchangeServer) Exchange(ctx context.Context, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	fogNode, err := transport.RequireRole(ctx, pki.RoleFog)
	if err != nil {
		return nil, err
	}
	s.service.RecordRequest(fogNode, request)
	s.service.RecordMeasurements(fogNode, request.Measurements, s.now())
	s.service.RecordClockNotices(fogNode, request.ClockNotices, s.now())
	start := time.Now()
	s.totalRequestCount.Add(1)
	response, err := s.serveExchange(ctx, fogNode, request)
	requestCount := int(s.totalRequestCount.Add(-1))
	if err != nil {
		err = s.convertError(err)
		s.metrics.exchangeErrors.WithLabelValues(status.Code(err).String()).Inc()
		return nil, err
	}
	response.NowUnixMs, response.History = s.now().UnixMilli(), s.getState().Metadata.History
	response.BootstrapId = s.getState().Metadata.BootstrapId
	s.service.LeaderReports.HandleExchange(fogNode, request, response, time.Since(start))
	response.StandbyAddresses = s.getState().Metadata.Recovery.GetStandbyAddresses()
	for _, member := range s.raft.Status().Members {
		response.CenterAddresses = append(response.CenterAddresses, member.Address)
	}
	// At a cutoff, all fog nodes of this center node may send a request before any response can warn them.
	requestCount = max(requestCount, s.getState().CountFogNodes()/max(len(response.CenterAddresses), 1))
	response.BusyMs = uint32((time.Duration(requestCount) * busyTimePerRequest).Milliseconds())
	s.metrics.observeExchange(request, response, time.Since(start))
	return response, nil
}

func (s *exchangeServer) serveExchange(
	ctx context.Context, fogNode uint32, request *rpc.ExchangeRequest,
) (*rpc.ExchangeResponse, error) {
	entry, _ := s.requestCounts.LoadOrStore(fogNode, new(atomic.Int32))
	requestCount := entry.(*atomic.Int32)
	defer requestCount.Add(-1)
	if requestCount.Add(1) > maxExchangesPerFogNode {
		return nil, status.Errorf(codes.Unavailable, "fog node %d already has %d requests in progress",
			fogNode, maxExchangesPerFogNode)
	}
	serve := func(request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
		return s.serveAdmitted(ctx, fogNode, request)
	}
	if request.IsBulk() {
		return s.bulk.serveRequest(ctx, request, serve)
	}
	s.queryGate.recordOperations(len(request.Operations))
	defer s.queryGate.recordOperations(len(request.Operations))
	return serve(request)
}

func (s *exchangeServer) serveAdmitted(
	ctx context.Context, fogNode uint32, request *rpc.ExchangeRequest,
) (*rpc.ExchangeResponse, error) {
	timer := s.stages.startTimer(request)
	s.awaitElection(ctx)
	if err := cmp.Or(s.checkCurrent(), s.checkNotDrill()); err != nil {
		return nil, err
	}
	if err := s.keys.admitFogNode(); err != nil {
		return nil, err
	}
	if err := s.checkFogNode(ctx, fogNode, request.BootstrapId); err != nil {
		return nil, err
	}
	if err := s.checkHistory(ctx, fogNode, request.History); err != nil {
		return nil, err
	}
	if request.ReturnedCopies != nil {
		return s.importCopies(ctx, fogNode, request.ReturnedCopies.Copies)
	}
	if err := cmp.Or(s.awaitLedger(ctx, fogNode, request), ctx.Err()); err != nil {
		return nil, err
	}
	timer.finishStage(stageAwait)
	command, err := s.service.Prepare(s.getReader(), fogNode, request, s.now)
	if err != nil {
		return nil, err
	}
	timer.finishStage(stagePrepare)
	var applied any
	if command != nil {
		commit := s.commitExchange
		if len(request.Operations) == 0 && request.Incarnation != 0 {
			commit = s.commitPoll
		}
		if applied, err = commit(ctx, command); err != nil {
			return nil, err
		}
		timer.finishStage(stageCommit)
	}
	defer timer.finishStage(stageRespond)
	return s.service.Respond(ctx, s.getReader(), fogNode, request, applied)
}

// awaitElection waits for the successor of a leader that was lost just now. A refusal would send the caller
// to each other node, which knows no leader either. Without a prompt election the barrier fails.
func (s *exchangeServer) awaitElection(ctx context.Context) {
	for {
		_, superseded := s.service.Ledger().WatchState()
		if raftStatus := s.raft.Status(); raftStatus.HasLeader || !raftStatus.CaughtUp || raftStatus.Gated ||
			awaitProgress(ctx, s.raft.ReadBarrier, superseded) != nil { // checkCurrent follows.
			return
		}
	}
}

// awaitLedger returns once the ledger has what request refers to.
func (s *exchangeServer) awaitLedger(ctx context.Context, fogNode uint32, request *rpc.ExchangeRequest) error {
	switch {
	case !request.MayConfirmRosters() && request.CopyCursor == nil && request.CopyInventory == nil:
		_, superseded := s.service.Ledger().WatchState()
		return awaitProgress(ctx, s.raft.ReadBarrier, superseded)
	case s.service.IsBehind(fogNode, request):
		return s.raft.ReadBarrier(ctx)
	}
	return nil
}

// awaitProgress is readBarrier, but also succeeds once superseded is closed. It answers the poll with which a waiting
// fog node asks whether this node still works. In a burst the barrier alone would wait for a second of
// unapplied entries, and the fog node would send its request to the other nodes too.
func awaitProgress(ctx context.Context, readBarrier func(context.Context) error, superseded <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- readBarrier(ctx) }()
	select {
	case err := <-result:
		return err
	case <-superseded:
		return nil
	}
}

// commitExchange proposes command again after a change of leader, as its caller would. Every operation is
// idempotent, and the caller's attempt would repeat the decryptions on another node.
func (s *exchangeServer) commitExchange(ctx context.Context, command []byte) (applied any, err error) {
	// The decryptions are committed even if the caller has timed out meanwhile.
	// Otherwise an overloaded node would repeat them forever.
	proposalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proposalTimeout)
	defer cancel()
	for range maxProposalCount {
		applied, err = s.raft.Propose(proposalCtx, command)
		if !errors.Is(err, consensus.ErrOutcomeUnknown) || ctx.Err() != nil {
			break
		}
	}
	return applied, err
}

// commitPoll proposes the command of a poll, which only adds the present interval to the ledger. Any exchange does
// that, so the poll does not wait behind a burst for its own entry, and applied may be nil.
func (s *exchangeServer) commitPoll(ctx context.Context, command []byte) (applied any, err error) {
	watchInterval := func() (bool, <-chan struct{}) {
		state, superseded := s.service.Ledger().WatchState()
		return state.HasOpenInterval(s.config.Deployment.Timing, s.now()), superseded
	}
	return commitUnlessRedundant(func() (any, error) { return s.commitExchange(ctx, command) }, watchInterval)
}

// commitUnlessRedundant returns the result of commit, or nil as soon as watch reports that it is redundant.
func commitUnlessRedundant(
	commit func() (any, error), watch func() (isRedundant bool, changed <-chan struct{}),
) (any, error) {
	var applied any
	result := make(chan error, 1)
	go func() {
		var err error
		applied, err = commit()
		result <- err
	}()
	for {
		isRedundant, changed := watch()
		if isRedundant {
			return nil, nil
		}
		select {
		case err := <-result:
			return applied, err
		case <-changed:
		}
	}
}

// checkFogNode refuses a fog node that the ledger lacks, or that has used another bootstrap. Its retries would
// otherwise fill the log.
func (s *exchangeServer) checkFogNode(ctx context.Context, fogNode uint32, bootstrapID *uint64) error {
	if s.getState().GetFogNode(fogNode) == nil {
		if err := s.raft.ReadBarrier(ctx); err != nil {
			return err
		}
	}
	switch state := s.getState(); {
	case service.IsOtherBootstrap(state, bootstrapID):
		return status.Errorf(codes.FailedPrecondition, "fog node %d has used another center of this deployment, so "+
			"this one was bootstrapped again; restore the center, or empty the fog node's data directory to start "+
			"without any total", fogNode)
	case state.GetFogNode(fogNode) == nil:
		return ledger.NewUnknownNodeError(fogNode)
	}
	return nil
}

// checkHistory refuses a fog node that knows a later restore: the nodes that it left out may have formed this
// center again, whose outcomes would be lost. A fog node is not trusted, so its claim alone does not stop this center.
func (s *exchangeServer) checkHistory(ctx context.Context, fogNode uint32, history uint64) error {
	if history <= s.getState().Metadata.History {
		return nil
	}
	if err := s.raft.ReadBarrier(ctx); err != nil {
		return err
	}
	if history <= s.getState().Metadata.History {
		return nil
	}
	s.startGate.recordClaim(fogNode, history)
	return status.Errorf(codes.FailedPrecondition, "fog node %d has used a center that was restored later than this "+
		"one; stop this center or, if it is the current one, repeat its restore with --after-history %d",
		fogNode, history)
}

func (s *exchangeServer) importCopies(
	ctx context.Context, fogNode uint32, copies []*rpc.OutcomeCopy,
) (*rpc.ExchangeResponse, error) {
	// A fog node returns each copy once, so this node must know the whole hold.
	if err := s.raft.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	result, err := s.service.ImportCopies(ctx, s.proposeCommand, s.getReader(), copies)
	if err != nil {
		return nil, err
	}
	if result.NewCount > 0 {
		s.logger.Info("imported outcome copies", "fog_node", fogNode, "outcome_count", result.NewCount)
	}
	if len(result.Failures) > 0 {
		s.logger.Warn("skipped invalid outcome copies", "fog_node", fogNode, "copy_count", len(result.Failures),
			"first_error", result.Failures[0])
	}
	return &rpc.ExchangeResponse{HeldRange: s.getState().FindImportableRange(fogNode, s.now())}, nil
}
