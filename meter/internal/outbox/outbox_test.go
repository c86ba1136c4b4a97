package outbox_test

import (
	"testing"

	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const first = metertest.First

func TestStageTransitions(t *testing.T) {
	waiting, report := outbox.NewReport(1, nil), outbox.NewReport(1, &membership.Epoch{})
	stages := []outbox.Stage{report.GetStage()}
	for _, event := range []outbox.Event{
		outbox.OffsetsStored, outbox.Transmission, outbox.Acknowledgment, outbox.Transmission, outbox.OffsetsStored,
	} {
		waiting.Apply(event)
		report.Apply(event)
		stages = append(stages, report.GetStage())
	}
	metertest.CheckEqual(t, "stages", []outbox.Stage{
		outbox.Encrypted, outbox.Encrypted, outbox.Sent, outbox.Known, outbox.Known, outbox.Sent,
	}, stages)
	metertest.CheckEqual(t, "stage without an epoch", outbox.AwaitingRoster, waiting.GetStage())
}

func TestReportIsEncryptedOnceAndKeepsItsBytes(t *testing.T) {
	f := metertest.New(metertest.Options{})
	report := f.RecordAtClose(first)
	expected := f.Outbox.LoadPayload(report)
	metertest.CheckError(t, f.Outbox.Encrypt(report, f.GetEpoch()), "encrypted before")
	f.Restart()
	metertest.CheckEqual(t, "payload", expected, f.Outbox.LoadPayload(f.Outbox.FindReport(first)))
}

func TestDeferredSettlementIsRepeatedAfterACrash(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		f := metertest.New(metertest.Options{})
		f.Outbox.DeferSettlement()
		metertest.Must(0, f.Outbox.Settle(f.RecordAtClose(first), step.EventAcked, nil, &f.Out))
		if metertest.Must(0, f.Outbox.CheckInvariants()); isCommitted {
			metertest.Must(0, f.Device.Store.CommitDeferred())
		}
		f.Restart()
		metertest.CheckEqual(t, "settlement after a restart", isCommitted, f.Outbox.FindReport(first) == nil)
	}
}

func TestDropReportsAlsoFindsAReturnedReport(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	metertest.Must(0, f.Outbox.ReturnToGate(f.RecordAtClose(first+1), &f.Out))
	metertest.CheckEqual(t, "counts", []int{1, 2}, []int{f.Outbox.CountReports(), f.Outbox.CountUnsettled()})
	metertest.Must(0, f.Outbox.DropReports(func(uint32, *membership.Epoch) bool { return true }, &f.Out))
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventHeld, step.EventDropped, step.EventDropped},
		f.TakeEvents())
	metertest.CheckEqual(t, "unsettled count", 0, f.Outbox.CountUnsettled())
}

func TestInvariantsDetectAChangedRecord(t *testing.T) {
	for expected, change := range map[string]state.Entry{
		"has no record":               state.KindReport.MakeDeletion(first),
		"another epoch":               state.KindReport.MakeRecord(first, make([]byte, state.ReportPrefixSize)),
		"neither pending nor settled": state.KindReport.MakeRecord(first+1, make([]byte, state.ReportPrefixSize)),
		"no reading in the history":   state.KindReadings.MakeDeletion(first / history.ReadingsPerPage),
	} {
		f := metertest.New(metertest.Options{})
		f.RecordAtClose(first)
		metertest.Must(0, f.Storage.Commit(change))
		metertest.CheckError(t, f.Outbox.CheckInvariants(), expected)
	}
}
