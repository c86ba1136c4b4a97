package settlement

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// applyResult requests the operation in the result of an advance of t, and counts a seal.
func (s *Settler) applyResult(t *total.Total, result total.Result) {
	if result.SealReason.IsSeal() {
		s.seals[result.SealReason]++
	}
	switch result.Action {
	case total.ActionCount:
		s.proposeCount(t, result.Counted, result.AwaitsTests)
	case total.ActionFreeze:
		s.proposeFreeze(t)
	case total.ActionReadFrozenSet:
		s.mesh.RequestFrozen(t.Neighborhood, t.Interval, func(result *rpc.Result) { t.StartRecovery(result.Frozen) })
	case total.ActionPublish:
		s.submitAttempt(t, result.Attempt)
	case total.ActionNone:
	}
}

// proposeCount tells the center that the slots of reported have a report for t.
func (s *Settler) proposeCount(t *total.Total, reported slotset.Set, awaitsTests bool) {
	if t.Neighborhood.CountOperations() >= maxBacklogTotals && s.mesh.Collection.IsBacklog(t.Interval) {
		return
	}
	noSupply := t.ListNoSupply()
	t.Neighborhood.Request(s.mesh.MakeTotalKey(centerclient.Count, t.Interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Count{Count: &rpc.Count{
			Fence: s.mesh.Term.Fence, Interval: t.Interval, Epoch: uint32(t.Epoch.Roster.Epoch), Reported: reported,
			NoSupply: noSupply, TermStart: s.mesh.DescribeTermStart(t.Neighborhood, t.Interval),
			AwaitsTests: awaitsTests,
		}}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_OK && awaitsTests {
			t.HandleUntestedCount(reported.Count(), noSupply.Count())
		} else if result.Code == rpc.Code_CODE_OK {
			t.HandleCount(reported.Count(), noSupply.Count())
		}
	})
}

// proposeFreeze asks the center to freeze t. A repeated proposal may include more reports, and either may win.
func (s *Settler) proposeFreeze(t *total.Total) {
	t.Neighborhood.Request(s.mesh.MakeTotalKey(centerclient.Freeze, t.Interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Freeze{Freeze: &rpc.Freeze{
			Fence: s.mesh.Term.Fence, Interval: t.Interval, Epoch: uint32(t.Epoch.Roster.Epoch),
			Included: slices.Clone(t.GetReported()), Aggregate: t.GetAggregate(),
			TermStart: s.mesh.DescribeTermStart(t.Neighborhood, t.Interval),
		}}}
	}, func(result *rpc.Result) { t.StartRecovery(result.Frozen) })
}

// submitAttempt asks the center to decrypt attempt or, if that is conclusive, to give t up.
func (s *Settler) submitAttempt(t *total.Total, attempt *recovery.Attempt) {
	r := t.GetRecovery()
	t.Neighborhood.Request(s.mesh.MakeTotalKey(centerclient.Publish, t.Interval), func() *rpc.Operation {
		publish := &rpc.Publish{
			Fence: s.mesh.Term.Fence, Interval: t.Interval, Unmasked: attempt.Unmasked, Conclusive: attempt.Conclusive,
			UnconfirmedReports: r.ListUnconfirmedReports(),
		}
		for _, holder := range attempt.FaultyHolders {
			publish.FaultyHolders = append(publish.FaultyHolders, uint32(holder))
		}
		return &rpc.Operation{Kind: &rpc.Operation_Publish{Publish: publish}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_UNDECODABLE {
			s.mesh.Counters.FailedDecryptions++
			r.Reject()
		} else if result.Code == rpc.Code_CODE_OK && !attempt.Conclusive {
			r.HandlePublication(attempt)
		}
	})
}
