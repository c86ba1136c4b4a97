package center

// auditor's interceptors call checkOperator for every call of an operator: before the handler, for each message of a
// stream, and before a response. So a removal also ends the calls of an open connection.

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// removalBarrierTimeout is the time after which a method of localMethods uses the removals that this node knows.
const removalBarrierTimeout = 500 * time.Millisecond

// localMethods also answer without a quorum. A node that lacks a removal then has no state from after it.
var localMethods = []string{
	rpcgrpc.Admin_GetStatus_FullMethodName, rpcgrpc.Segments_ReadSegment_FullMethodName,
	rpcgrpc.Segments_WriteSegment_FullMethodName,
}

// checkOperator returns a gRPC status if this node has applied the removal of the operator with that number.
func (n *node) checkOperator(number uint32) error {
	if err := n.getState().CheckOperator(number); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// admitOperator is checkOperator at the start of a call. serveOperator has the read barrier of the other methods.
func (n *node) admitOperator(ctx context.Context, number uint32, fullMethod string) error {
	if slices.Contains(localMethods, fullMethod) && n.checkCurrent() == nil {
		ctx, cancel := context.WithTimeout(ctx, removalBarrierTimeout)
		defer cancel()
		_ = n.raft.ReadBarrier(ctx)
	}
	return n.checkOperator(number)
}

// selectNewRemovals drops the operators of change that are already removed, so that a retry only awaits the archive.
func (n *node) selectNewRemovals(change *rpc.ApplyRequest) error {
	if len(change.RemovedOperators) == 0 {
		return nil
	}
	state := n.getState()
	change.RemovedOperators = slices.DeleteFunc(change.RemovedOperators,
		func(number uint32) bool { return state.CheckOperator(number) != nil })
	return state.RequireVersion(clusterversion.V6, "the removal of an operator")
}
