package node

// A restored center lacks the diagnoses and late keys from after its backup. It makes every node register
// again, so a node retains its copies of them across the registration.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// retainedEpoch is what this node had of an epoch before its last registration.
type retainedEpoch struct {
	// diagnosis may be nil.
	diagnosis *rpc.Diagnosis
	// lateKeys holds those that the center has neither listed nor refused since.
	lateKeys []roster.LateKey
}

type epochID struct {
	neighborhood uint32
	number       uint16
	// seed distinguishes the epoch from a revoked one with the same number.
	seed roster.Hash
}

func (e *epoch) getID() epochID { return epochID{e.roster.Neighborhood, e.roster.Epoch, e.roster.Seed} }

// retainEpochs precedes the deletion of g by resetRegistration.
func (g *group) retainEpochs() {
	if g.config == nil {
		return
	}
	if g.node.retainedEpochs == nil {
		g.node.retainedEpochs = map[epochID]*retainedEpoch{}
	}
	for _, e := range g.config.epochs {
		retained := g.node.retainedEpochs[e.getID()]
		if retained == nil {
			retained = &retainedEpoch{}
			g.node.retainedEpochs[e.getID()] = retained
		}
		retained.lateKeys = slices.Clone(e.roster.AddLateKeys(retained.lateKeys...).LateKeys)
		if record := g.state.FindDiagnosis(e.roster.Epoch); record != nil {
			retained.diagnosis = record
		}
	}
}

// findDiagnosisRecord returns the center's record for e, or else a retained one whose slots all exist, or nil.
func (g *group) findDiagnosisRecord(e *epoch) *rpc.Diagnosis {
	record, retained := g.state.FindDiagnosis(e.roster.Epoch), g.node.retainedEpochs[e.getID()]
	if record != nil || retained == nil {
		return record
	}
	for slot := range retained.diagnosis.ListSlots().All() {
		if slot >= len(e.roster.Members) {
			return nil
		}
	}
	return retained.diagnosis
}

// hasLostLateKeys reports whether the totals of e wait for uploadLostLateKeys.
func (n *Node) hasLostLateKeys(e *epoch) bool {
	retained := n.retainedEpochs[e.getID()]
	return retained != nil && len(retained.lateKeys) > 0
}

// uploadLostLateKeys sends the center the retained keys that its config lacks. The center verifies their signatures.
func (g *group) uploadLostLateKeys() {
	if g.config == nil || len(g.node.retainedEpochs) == 0 {
		return
	}
	for _, e := range g.config.epochs {
		if !g.node.hasLostLateKeys(e) {
			continue
		}
		retained := g.node.retainedEpochs[e.getID()]
		retained.lateKeys = slices.DeleteFunc(retained.lateKeys, func(late roster.LateKey) bool {
			return late.Slot >= len(e.roster.Members) || e.roster.CanReport(late.Slot)
		})
		for _, late := range retained.lateKeys {
			g.uploadLateKey(e.roster, late, retained)
		}
		if e.served != nil {
			for _, t := range e.served.totals {
				t.examinedCount = 0 // addStoredReports has skipped the slots without a key.
			}
		}
	}
}

func (g *group) uploadLateKey(r *roster.Roster, late roster.LateKey, retained *retainedEpoch) {
	g.request(operationKey{kind: operationStoreEpochKey, subject: uint32(late.Slot)}, func() *rpc.Operation {
		key := identity.EpochKey{Neighborhood: r.Neighborhood, Epoch: r.Epoch, Key: late.Key, Signature: late.Signature}
		upload := &rpc.StoreEpochKey{MeterKey: r.Members[late.Slot].Key[:], SignedKey: key.Append(nil)}
		return &rpc.Operation{Kind: &rpc.Operation_StoreEpochKey{StoreEpochKey: upload}}
	}, func(result *rpc.Result) {
		if g.node.center.requestPoll(); result.Code != rpc.Code_CODE_OK {
			retained.lateKeys = slices.DeleteFunc(retained.lateKeys, func(k roster.LateKey) bool { return k == late })
		}
	})
}
