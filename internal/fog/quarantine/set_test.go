package quarantine

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/served/servedtest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// newSet returns a set whose center has recorded that, in the first epoch, slot 1 has failed and slot 2 is a suspect.
func newSet() *Set {
	mesh := servedtest.NewMesh(false)
	mesh.Neighborhoods[0].State.Diagnoses = []*rpc.Diagnosis{{
		Epoch: 1, Failed: schemetest.NewSlotRange(1, 2), Suspects: schemetest.NewSlotRange(2, 3),
	}}
	return NewSet(mesh, nil)
}

// checkDoubtfulSlots compares the slots of the epoch with index whose reports get no receipt.
func checkDoubtfulSlots(t *testing.T, q *Set, index int, expected ...int) {
	t.Helper()
	var actual []int
	for slot := range servedtest.MeterCount {
		if q.MayBeExcluded(q.mesh.Epochs[index].GetMember(slot), q.mesh.OpenInterval-1) {
			actual = append(actual, slot)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("slots %v of epoch %d may be excluded, expected %v", actual, index+1, expected)
	}
}

func advanceIntoSecondEpoch(q *Set) {
	servedtest.Advance(q.mesh, (servedtest.SecondInterval-servedtest.FirstInterval)*q.mesh.Timing.Interval)
	q.Advance()
}

func TestEpochWithoutAFaultHasNoDiagnosis(t *testing.T) {
	q := NewSet(servedtest.NewMesh(false), nil)
	advanceIntoSecondEpoch(q)
	u := served.Uplink{Meter: q.mesh.Epochs[0].GetMember(0)}
	if disposition, _ := q.HandleResponse(u, wire.DiagnosisResponse{}); !q.IsEmpty() || disposition != gateway.Late {
		t.Errorf("IsEmpty is %t and a response is %v, expected true and late", q.IsEmpty(), disposition)
	}
}

func TestRecordIsAdoptedOnlyFromAStateOfThisTerm(t *testing.T) {
	q := newSet()
	q.mesh.Term.StartedAt = time.Second
	q.Advance()
	checkDoubtfulSlots(t, q, 0)
	q.mesh.Neighborhoods[0].StateReadAt = time.Second
	q.Advance()
	checkDoubtfulSlots(t, q, 0, 1, 2)
	if q.Record(); q.mesh.Neighborhoods[0].CountOperations() != 0 {
		t.Error("the adopted record was sent to the center again")
	}
}

func TestFindingsFollowTheirMetersIntoTheNextEpochOnceItBegins(t *testing.T) {
	q := newSet()
	q.Advance()
	checkDoubtfulSlots(t, q, 1)
	advanceIntoSecondEpoch(q)
	checkDoubtfulSlots(t, q, 1, servedtest.MeterCount-3, servedtest.MeterCount-2)
	if q.Record(); q.mesh.Neighborhoods[0].CountOperations() != 1 {
		t.Errorf("%d records are sent, expected that of the second epoch", q.mesh.Neighborhoods[0].CountOperations())
	}
}

func TestDiagnosisEndsWithItsEpoch(t *testing.T) {
	q := newSet()
	advanceIntoSecondEpoch(q)
	config := q.mesh.Neighborhoods[0].Config
	config.Epochs = config.Epochs[1:]
	q.mesh.UpdateEpochs(func(*served.Epoch) {})
	if q.Advance(); len(q.diagnoses) != 1 || q.diagnoses[0].epoch.Number != 2 {
		t.Errorf("%d diagnoses remain, expected that of the second epoch", len(q.diagnoses))
	}
}

func TestAckIsNotDeferredWithoutAFailedTotal(t *testing.T) {
	q := newSet()
	advanceIntoSecondEpoch(q)
	q.mesh.Neighborhoods[0].State.SettledBefore = servedtest.FirstInterval + 1
	if q.DeferFinalAck(q.mesh.Epochs[0].GetMember(2), servedtest.FirstInterval) {
		t.Error("the ack of a suspect is deferred, although no test needs its report")
	}
}
