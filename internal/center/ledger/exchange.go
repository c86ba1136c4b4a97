package ledger

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Failf returns the result of an operation that changed nothing.
func Failf(code rpc.Code, format string, arguments ...any) *rpc.Result {
	return &rpc.Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewNotAssignedResult returns the result for a nil State.GetAssignedGroup.
func NewNotAssignedResult(node, neighborhood uint32) *rpc.Result {
	return Failf(rpc.Code_CODE_NOT_ASSIGNED, "fog node %d does not participate in neighborhood %d", node, neighborhood)
}

// NewUnknownNodeError returns the error for a caller that is not a fog node. It
// is transient, because a node may start before an operator adds it.
func NewUnknownNodeError(node uint32) error {
	return &Rejection{Message: fmt.Sprintf("fog node %d has not been added to the center", node), IsTransient: true}
}

func (u *update) applyExchange(exchange *ledgerpb.Exchange) error {
	record := u.GetFogNode(exchange.Node)
	if record == nil {
		return NewUnknownNodeError(exchange.Node)
	}
	response := &rpc.ExchangeResponse{}
	u.result.Exchange = response
	switch exchange.Incarnation {
	case 0:
		u.registerFogNode(exchange)
		record = u.GetFogNode(exchange.Node)
		response.Incarnation = record.Incarnation
	case record.Incarnation:
	default:
		response.StaleIncarnation = true
		return nil
	}

	caller := &rpc.Member{Node: exchange.Node, Incarnation: record.Incarnation}
	response.Results = make([]*rpc.Result, len(exchange.Writes))
	for index, operation := range exchange.Writes {
		response.Results[index] = u.applyWrite(caller, operation)
	}
	return nil
}

func (u *update) applyWrite(caller *rpc.Member, operation *ledgerpb.Write) *rpc.Result {
	if lead := operation.GetLead(); lead != nil {
		return cmp.Or(u.leadMesh(caller, lead), &rpc.Result{})
	}
	group := u.GetAssignedGroup(caller.Node, operation.Neighborhood)
	if group == nil {
		return NewNotAssignedResult(caller.Node, operation.Neighborhood)
	}
	// Each handler stores the clone if it changes it.
	group = group.clone()
	var result *rpc.Result
	switch kind := operation.Kind.(type) {
	case *ledgerpb.Write_BeginView:
		result = u.beginView(group, caller, kind.BeginView)
	case *ledgerpb.Write_ActivateView:
		result = u.activateView(group, caller, kind.ActivateView)
	case *ledgerpb.Write_ExtendHorizon:
		result = u.extendHorizon(group, caller, kind.ExtendHorizon)
	case *ledgerpb.Write_Freeze:
		result = u.freezeInterval(group, caller, kind.Freeze)
	case *ledgerpb.Write_Withhold:
		result = u.withholdInterval(group, caller, kind.Withhold)
	case *ledgerpb.Write_SetDiagnosis:
		result = u.setDiagnosis(group, caller, kind.SetDiagnosis)
	case *ledgerpb.Write_StoreEpochKey:
		result = u.storeEpochKey(group, kind.StoreEpochKey)
	case *ledgerpb.Write_Settle:
		result = u.settleFrozen(group, kind.Settle)
	default:
		result = Failf(rpc.Code_CODE_INVALID, "operation has no known kind")
	}
	if result == nil {
		result = &rpc.Result{}
	}
	result.State = u.GetGroup(operation.Neighborhood).State
	return result
}
