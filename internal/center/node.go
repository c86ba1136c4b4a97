package center

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxApplyLag is the number of unapplied log entries above which a node sends its
// callers to another. It exceeds the entries of one interval of the fleet.
const maxApplyLag = 20_000

var errNotReady = errors.New("this center node has no leader, or is catching up")

// node is the state that the servers of a running center node share.
type node struct {
	config *config.Center
	clock  *clock.Clock
	// now returns the center's time, not this node's wall clock.
	now       func() time.Time
	logger    *slog.Logger
	service   *service.Service
	raft      *consensus.Node
	segments  *segment.Store
	metrics   *metrics
	queryGate *queryGate
	archive   *archiveTracker
	startGate startGate
	// laterHistory is that of the latest restore of which an archive has told this node, or 0.
	laterHistory atomic.Uint64
	keys         *keyPreparer
	status       *statusRunner
	// preparedInterval is the interval that was open when prepareForCutoff last ran.
	preparedInterval uint32
}

func (n *node) getState() *ledger.State { return n.service.Ledger().GetState() }

// isCurrent reports whether the node may use its ledger.
func (n *node) isCurrent(s consensus.Status) bool {
	return s.HasLeader && !s.Gated && s.CaughtUp && s.Committed <= s.Applied+maxApplyLag &&
		n.clock.IsSynchronized() && n.checkNotSuperseded() == nil
}

func (n *node) isReady(s consensus.Status) bool { return n.isCurrent(s) && n.keys.hasKeys.Load() }

func (n *node) checkCurrent() error {
	if !n.isCurrent(n.raft.Status()) {
		return cmp.Or(n.checkNotSuperseded(), errNotReady)
	}
	return nil
}

func (n *node) checkReady() error {
	err := n.checkCurrent()
	if err == nil && !n.keys.hasKeys.Load() {
		return errNoKeys
	}
	return err
}

// proposeCommand is the node's service.ProposeFunc.
func (n *node) proposeCommand(ctx context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
	n.attachRecords(ctx, command)
	if n.getState().AwaitsBootstrapID() { // An empty ledger accepts no exchange, so its first command passes here.
		command.BootstrapId = rand.Uint64() | 1
	}
	applied, err := n.raft.Propose(ctx, n.service.Ledger().EncodeCommand(command, n.now()))
	if err != nil {
		return nil, err
	}
	return ledger.UnwrapResult(applied)
}

// convertError returns the gRPC status of err. Unavailable tells the caller to
// repeat the request, preferably on another node.
func (n *node) convertError(err error) error {
	_, isStatus := status.FromError(err)
	switch rejection := ledger.AsRejection(err); {
	case isStatus:
		return err
	case rejection != nil && !rejection.IsTransient:
		return status.Error(codes.InvalidArgument, err.Error())
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	case rejection != nil, errors.Is(err, errNotReady), errors.Is(err, errNoKeys),
		errors.Is(err, errSuperseded), errors.Is(err, ledger.ErrSegmentUnavailable), consensus.IsUnavailable(err):
		return status.Error(codes.Unavailable, err.Error())
	case errors.Is(err, consensus.ErrInvalidChange), errors.Is(err, consensus.ErrTooLarge),
		errors.Is(err, ledger.ErrDeleted):
		return status.Error(codes.InvalidArgument, err.Error())
	default:
		n.logger.Error("request failed", "error", err)
		return status.Error(codes.Internal, err.Error())
	}
}
