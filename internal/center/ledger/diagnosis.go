package ledger

// Invariant: a diagnosis is advice to the mesh's next leader. It affects no roster,
// enrolled count, frozen set or outcome.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func (u *update) setDiagnosis(group *Group, caller *rpc.Member, request *rpc.SetDiagnosis) *rpc.Result {
	if failure := checkFence(u.GetMesh(group.Mesh), caller, request.GetFence()); failure != nil {
		return failure
	}
	if failure := group.replaceDiagnosis(request.GetDiagnosis()); failure != nil {
		return failure
	}
	u.storeGroup(group)
	return nil
}

// importDiagnosis precedes the import of the outcome of item, and modifies group. Only the ledger records a
// quarantine, so a restore takes it from the latest copy. The faulty meter would otherwise spoil totals again.
func (u *update) importDiagnosis(group *Group, item *ledgerpb.ImportedOutcome) {
	isLatest := group.State.SettledBefore <= item.Interval &&
		!slices.ContainsFunc(group.State.Settled, func(settled uint32) bool { return settled > item.Interval })
	if item.Diagnosis != nil && isLatest && group.IsHeld(item.Interval) && u.HasVersion(clusterversion.V6) {
		group.replaceDiagnosis(item.Diagnosis) // The outcome counts even if the restore lacks that roster.
	}
}

// replaceDiagnosis modifies g, unless it returns a failure.
func (g *Group) replaceDiagnosis(diagnosis *rpc.Diagnosis) *rpc.Result {
	r := g.FindEpoch(diagnosis.GetEpoch())
	if diagnosis == nil || r == nil {
		return Failf(rpc.Code_CODE_NOT_FOUND, "epoch %d has no roster", diagnosis.GetEpoch())
	}
	for slot := range diagnosis.ListSlots().All() {
		if slot >= r.MemberCount {
			return Failf(rpc.Code_CODE_INVALID, "diagnosis has slot %d, expected less than %d", slot, r.MemberCount)
		}
	}
	g.State.Diagnoses = append(slices.DeleteFunc(g.State.Diagnoses, func(stored *rpc.Diagnosis) bool {
		return stored.Epoch == diagnosis.Epoch || g.FindEpoch(stored.Epoch) == nil
	}), diagnosis)
	return nil
}
