package ledger

// An operator is removed by its number, which all its certificates have and no other operator gets.
//
// Invariants:
//   - No command of an operator is applied after its removal.
//   - Nothing undoes a removal, not even a restore to an earlier entry.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// CheckOperator returns a Rejection if the operator with that number has been removed.
func (s *State) CheckOperator(number uint32) error {
	if _, isRemoved := slices.BinarySearch(s.Metadata.RemovedOperators, number); isRemoved {
		return Rejectf("operator-%d has been removed, so the center refuses its certificate", number)
	}
	return nil
}

// checkProposer rejects a command of a call that began before the removal of its operator.
func (u *update) checkProposer(command *ledgerpb.Command) error {
	if command.Operator == nil || !u.HasVersion(clusterversion.V6) {
		return nil
	}
	return u.CheckOperator(*command.Operator)
}

func (u *update) removeOperators(numbers []uint32) {
	removed := slices.Concat(u.Metadata.RemovedOperators, numbers)
	slices.Sort(removed)
	u.Metadata.RemovedOperators = slices.Compact(removed)
}
