package ledger

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Failf returns the result of an operation that changed nothing.
func Failf(code rpc.Code, format string, arguments ...any) *rpc.Result {
	return &rpc.Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewNotAssignedResult returns the result for a nil State.GetAssignedGroup.
func NewNotAssignedResult(node, neighborhood uint32) *rpc.Result {
	return Failf(rpc.Code_CODE_NOT_ASSIGNED, "fog node %d is not a replica of neighborhood %d", node, neighborhood)
}

// NewUnknownNodeError returns the error for a caller that is not a fog node. It
// is transient, because a node may start before an operator adds it.
func NewUnknownNodeError(node uint32) error {
	return &Rejection{Message: fmt.Sprintf("fog node %d has not been added to the center", node), IsTransient: true}
}

// identifyCaller registers the caller if exchange asks for that. It returns nil and no
// error if the caller's incarnation is stale.
func (u *update) identifyCaller(exchange *ledgerpb.Exchange) (*rpc.Member, error) {
	switch record := u.GetFogNode(exchange.Node); {
	case record == nil:
		return nil, NewUnknownNodeError(exchange.Node)
	case exchange.Incarnation == 0:
		u.registerFogNode(exchange)
		u.addFormerReplica(exchange.Node, exchange.FormerNeighborhoods)
	case exchange.Incarnation != record.Incarnation:
		return nil, nil
	}
	return &rpc.Member{Node: exchange.Node, Incarnation: u.GetFogNode(exchange.Node).Incarnation}, nil
}

func (u *update) applyExchange(exchange *ledgerpb.Exchange) error {
	u.updateOpenInterval(exchange.RewoundInterval)
	caller, err := u.identifyCaller(exchange)
	response := &rpc.ExchangeResponse{StaleIncarnation: caller == nil}
	if u.result.Exchange = response; caller == nil {
		return err
	}
	if exchange.Incarnation == 0 {
		response.Incarnation = caller.Incarnation
	}
	response.Results = make([]*rpc.Result, len(exchange.Writes))
	for index, operation := range exchange.Writes {
		if response.Results[index], err = u.applyWrite(caller, operation); err != nil {
			return err
		}
	}
	return nil
}

func (u *update) applyWrite(caller *rpc.Member, operation *ledgerpb.Write) (result *rpc.Result, err error) {
	if lead := operation.GetLead(); lead != nil {
		return cmp.Or(u.leadMesh(caller, lead), &rpc.Result{}), nil
	}
	group := u.GetAssignedGroup(caller.Node, operation.Neighborhood)
	if group == nil {
		return NewNotAssignedResult(caller.Node, operation.Neighborhood), nil
	}
	// Each handler stores the clone if it changes it. Those of a meter's uploads leave group unchanged.
	if operation.GetStoreEpochKey() == nil && operation.GetStoreCapabilities() == nil {
		group = group.clone()
	}
	switch kind := operation.Kind.(type) {
	case *ledgerpb.Write_Freeze:
		if result = checkFence(u.GetMesh(group.Mesh), caller, kind.Freeze.Fence); result == nil {
			result = u.freezeInterval(holdUpdate{u}.shortenHold(group, kind.Freeze.TermStart), kind.Freeze)
		}
	case *ledgerpb.Write_Count:
		if result = checkFence(u.GetMesh(group.Mesh), caller, kind.Count.Fence); result == nil {
			result, err = u.storeCount(holdUpdate{u}.shortenHold(group, kind.Count.TermStart), kind.Count)
		}
	case *ledgerpb.Write_SetDiagnosis:
		result = u.setDiagnosis(group, caller, kind.SetDiagnosis)
	case *ledgerpb.Write_StoreEpochKey:
		result, err = u.storeEpochKey(group, kind.StoreEpochKey)
	case *ledgerpb.Write_StoreAddresses:
		result = u.storeAddresses(group, kind.StoreAddresses)
	case *ledgerpb.Write_Settle:
		result = u.settleFrozen(group, caller, kind.Settle)
	default:
		result, err = u.applyV5Write(group, operation)
	}
	if result == nil {
		result = &rpc.Result{}
	}
	result.State = u.GetGroup(operation.Neighborhood).State
	return result, err
}

// applyV5Write applies the kinds of write that cluster version 5 adds.
func (u *update) applyV5Write(group *Group, operation *ledgerpb.Write) (*rpc.Result, error) {
	if request := operation.GetStoreCapabilities(); request != nil && u.HasVersion(clusterversion.V5) {
		return u.storeCapabilities(group, request)
	}
	return Failf(rpc.Code_CODE_INVALID, "operation has no known kind"), nil
}
