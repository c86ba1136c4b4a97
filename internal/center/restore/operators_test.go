package restore_test

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRestoreUndoesNoRemovalOfAnOperator(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{RemovedOperators: []uint32{3}}))
	_, result := f.restoreCenter(restore.Options{UntilIndex: f.snapshotIndex, RemovedOperators: []uint32{5, 0}}, f.Now)
	if removed := result.State.Metadata.RemovedOperators; !slices.Equal(removed, []uint32{0, 3, 5}) {
		t.Errorf("the removed operators are %v, expected 0, 3 and 5", removed)
	}
}
