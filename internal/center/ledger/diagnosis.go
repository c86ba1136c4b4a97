package ledger

// Invariant: a diagnosis is advice to the mesh's next leader. It affects no roster,
// enrolled count, frozen set or outcome.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (u *update) setDiagnosis(group *Group, caller *rpc.Member, request *rpc.SetDiagnosis) *rpc.Result {
	if failure := checkFence(u.GetMesh(group.Mesh), caller, request.GetFence()); failure != nil {
		return failure
	}
	diagnosis := request.GetDiagnosis()
	r := group.FindEpoch(diagnosis.GetEpoch())
	if diagnosis == nil || r == nil {
		return Failf(rpc.Code_CODE_NOT_FOUND, "epoch %d has no roster", diagnosis.GetEpoch())
	}
	for slot := range diagnosis.ListSlots().All() {
		if slot >= r.MemberCount {
			return Failf(rpc.Code_CODE_INVALID, "diagnosis has slot %d, expected less than %d", slot, r.MemberCount)
		}
	}
	group.State.Diagnoses = append(slices.DeleteFunc(group.State.Diagnoses, func(stored *rpc.Diagnosis) bool {
		return stored.Epoch == diagnosis.Epoch || group.FindEpoch(stored.Epoch) == nil
	}), diagnosis)
	u.storeGroup(group)
	return nil
}
