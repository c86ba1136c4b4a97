package holder_test

import (
	"errors"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const first = metertest.First

// answer returns the response to request, or nil, and the error of a refusal.
func answer(f *metertest.Fixture, request *holder.Request) (response []byte, refusal error) {
	var out step.Output
	metertest.Must(0, f.Holder.AnswerRequest(f.Now, f.GetNeighborhood(), request, &out))
	if metertest.Must(0, f.Holder.CheckInvariants()); len(out.Datagrams) == 0 {
		return nil, out.Events[0].Err
	}
	return out.Datagrams[0].Data, nil
}

func TestHolderRepeatsItsAnswerAndRefusesASecondSet(t *testing.T) {
	f := metertest.New(metertest.Options{})
	expected := metertest.Must(answer(f, f.MakeShareRequest(first, 19)))
	f.Restart()
	metertest.CheckEqual(t, "response", expected, metertest.Must(answer(f, f.MakeShareRequest(first, 19))))
	_, refusal := answer(f, f.MakeShareRequest(first, 20))
	metertest.CheckError(t, refusal, "another included set")
}

func TestRefusedRequestLeavesTheIntervalUnanswered(t *testing.T) {
	f := metertest.New(metertest.Options{})
	unauthorized := f.MakeShareRequest(first, 20)
	unauthorized.Included = slotset.NewFull(19)
	for expected, request := range map[string]*holder.Request{
		"has not authorized": unauthorized, "not a share holder": f.MakeShareRequest(first-1, 20),
		"in the future": f.MakeShareRequest(first+1, 20), "18": f.MakeShareRequest(first, 17),
	} {
		_, refusal := answer(f, request)
		metertest.CheckError(t, refusal, expected)
	}
	metertest.CheckEqual(t, "answers", []uint64{}, f.Device.Store.ListIDs(state.KindAnswer))
}

func TestEvictedIntervalStaysRefused(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AdvanceToClose(first+672, 0)
	for offset := range uint32(673) {
		metertest.Must(answer(f, f.MakeShareRequest(first+offset, 19)))
	}
	f.Restart()
	if _, refusal := answer(f, f.MakeShareRequest(first, 20)); !errors.Is(refusal, history.ErrEvicted) {
		t.Errorf("refusal is %v, expected ErrEvicted", refusal)
	}
	metertest.CheckEqual(t, "stored sets", 672, len(f.Device.Store.ListIDs(state.KindAnsweredSet)))
	metertest.Must(0, f.Storage.Commit(state.KindAnswer.MakeDeletion(first+1)))
	metertest.CheckError(t, f.Holder.CheckInvariants(), "671 stored answers")
}

func TestOnlyANewerRosterVersionNeedsASync(t *testing.T) {
	f := metertest.New(metertest.Options{})
	request := f.MakeShareRequest(first, 20)
	metertest.CheckEqual(t, "NeedsSync", false, request.NeedsSync(f.GetNeighborhood()))
	request.RosterVersion++
	metertest.CheckEqual(t, "NeedsSync for the next version", true, request.NeedsSync(f.GetNeighborhood()))
}

func TestMeterProvesOnlyAReportThatItHasEncrypted(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	for interval, expected := range map[uint32][]step.EventKind{first: nil, first + 1: {step.EventRefused}} {
		request := wire.DiagnosisRequest{Query: wire.QueryOpening, Interval: interval}
		f.Holder.AnswerDiagnosis(f.GetEpoch(), 0, request, &f.Out)
		metertest.CheckEqual(t, fmt.Sprint("events for ", interval), expected, f.TakeEvents())
	}
}
