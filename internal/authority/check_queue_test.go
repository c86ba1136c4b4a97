package authority_test

import (
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func (f *fixture) requireConflict(
	outstanding []*enrollmentpb.RosterProposal, row, expectedText string, expectedIndexes ...int,
) {
	f.Helper()
	_, err := f.newCheck(outstanding...).ReviewProposal(f.proposeChanges(row))
	if conflict, isConflict := errors.AsType[*authority.QueueConflict](err); !isConflict ||
		!slices.Equal(conflict.Indexes, expectedIndexes) {
		f.Fatalf("row %q gives %#v, expected a conflict with %v", row, err, expectedIndexes)
	}
	f.requireText(err, expectedText)
}

func TestPlannerRefusesContradictionsOfOutstandingProposals(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 2 * day
	outstanding := []*enrollmentpb.RosterProposal{
		f.proposeChanges("swap,a,,large-1"), f.proposeChanges("retire,large-2"), f.proposeMerge("", "small"),
	}
	f.requireConflict(outstanding, "swap,b,,large-1", `cannot replace "large-1"`, 0)
	f.requireConflict(outstanding, "retire,large-1", `cannot replace "large-1"`, 0)
	f.requireConflict(outstanding, "swap,b,,large-2", `cannot replace "large-2"`, 0, 1)
	f.requireConflict(outstanding, "add,a,large", "with another key", 0)
	f.requireConflict(outstanding, "add,c,small", "closes the neighborhood", 2)
	for _, row := range []string{"swap,a,,large-1", "swap,b,,large-3"} {
		_, err := f.newCheck(outstanding...).ReviewProposal(f.proposeChanges(row))
		f.requireSuccess(err)
	}
}

// "large" allows 10 joins and removals in an epoch.
func TestChangesThatNeedAnEpochTogetherEachNeedItsKeys(t *testing.T) {
	f := newFixture(t)
	f.extraLead, f.darkIDs = 2*day, repeatRow(30, "large-%d")
	outstanding := []*enrollmentpb.RosterProposal{f.proposeChanges(repeatRow(9, "add,a%d,large")...)}
	_, err := f.newCheck(outstanding...).ReviewProposal(f.proposeChanges("add,b,large"))
	f.requireSuccess(err)
	f.requireConflict(outstanding, "swap,b,,large-100", roster.ErrTooFewKeys.Error(), 0)
	f.darkIDs = nil // The outstanding proposal still lacks the keys, and may be signed last.
	f.requireConflict(outstanding, "swap,b,,large-100", roster.ErrTooFewKeys.Error(), 0)
}

func TestPlannerWarnsOfAnExceptionThatProposalsNeedTogether(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 2 * day
	swaps := f.listSwaps(7, true)
	violations, err := f.newCheck(f.proposeChanges(swaps[:6]...)).ReviewProposal(f.proposeChanges(swaps[6]))
	f.requireSuccess(err)
	f.requireText(violations, "holders:large")
}

func TestLateProposalAbandonsNoAppliedRoster(t *testing.T) {
	f := newFixture(t)
	first, _ := f.requireSignature(f.proposeChanges("add,a,large"))
	f.now, f.extraLead = f.now.Add(day), day
	late := f.proposeChanges("add,b,large") // It would replace the first, which is overdue.
	f.applyChanges("add,c,large")
	f.applyChanges("add,d,large")
	f.requireText(f.applyProposal(late), "amends epoch 2")
	f.applySigned(first)
	f.requireMembers("large", 204, "a", "b", "c", "d")
}

func TestSwapThatPrecedesAReplacementIsMerged(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.proposeRotation("large"))
	f.extraLead = 2 * day
	swap := f.proposeChanges("swap,a,,large-1")
	f.extraLead = 5 * day
	f.requireSignature(f.proposeRotation("large"))
	f.applyProposal(swap)
	f.requireMembers("large", 200, "a")
}

func TestQueueKeepsWhatIsNotApplied(t *testing.T) {
	f, path := newFixture(t), t.TempDir()
	f.extraLead = 2 * day
	useQueue := func(call func(*enrollment.Queue)) {
		queue := schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
		defer queue.Close()
		call(queue)
	}
	proposals := []*enrollmentpb.RosterProposal{
		f.proposeChanges("swap,a,,large-1", "add,b,small"), f.proposeChanges("retire,large-2"),
		f.proposeRotation("large"),
	}
	for index, proposal := range proposals {
		useQueue(func(q *enrollment.Queue) {
			f.requireSuccess(q.AddProposal(proposal, enrollmentpb.Digest{9 - byte(index)}))
		})
	}
	f.omittedIDs = []string{"small"}
	f.applyProposal(proposals[0])
	f.applyProposal(proposals[2])
	useQueue(func(q *enrollment.Queue) {
		f.requireText(q.IDs, "[090000000000 080000000000]")
		f.requireText(len(q.Proposals[0].Rosters), "1")
		f.requireSuccess(q.WithdrawProposal("09000000000000"))
		f.requireText(q.WithdrawProposal("../08"), "no outstanding proposal")
	})
	useQueue(func(q *enrollment.Queue) { f.requireText(q.IDs, "[080000000000]") })
}

func TestOutstandingSplitBlocksNoRotationOfItsSource(t *testing.T) {
	f := newMoveFixture(t)
	split := f.proposeChanges(listSplitRows("split")...)
	f.requireSignature(split, "holders:large")
	_, err := f.newCheck(split).ReviewProposal(f.proposeRotation("large"))
	f.requireSuccess(err)
}
