package dispatch_test

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

const first = metertest.First

func TestEachAckStatusHasItsEffect(t *testing.T) {
	for status, expected := range map[wire.Status]struct {
		events       []step.EventKind
		pendingCount int
	}{
		wire.StatusIncluded:    {[]step.EventKind{step.EventAcked}, 0},
		wire.StatusExcluded:    {[]step.EventKind{step.EventTooLate}, 0},
		wire.StatusWithheld:    {[]step.EventKind{step.EventWithheld}, 0},
		wire.StatusWrongEpoch:  {[]step.EventKind{step.EventDropped}, 0},
		wire.StatusPremature:   {[]step.EventKind{step.EventHeld}, 0},
		wire.StatusReceipt:     {[]step.EventKind{step.EventReceipted}, 1},
		wire.StatusPending:     {nil, 1},
		wire.StatusNeedOffsets: {nil, 1},
	} {
		f := metertest.New(metertest.Options{})
		f.RecordAtClose(first)
		f.DeliverAck(f.MakeAck(first, status))
		metertest.CheckEqual(t, fmt.Sprint("events of status ", status), expected.events, f.TakeEvents())
		metertest.CheckEqual(t, fmt.Sprint("reports after ", status), expected.pendingCount, f.Outbox.CountReports())
	}
}

func TestFinalAckCoversExactlyItsEarlierCount(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.GetNeighborhood().ConfirmedThrough = first + 3
	for offset := range uint32(4) {
		f.RecordAtClose(first + offset)
	}
	ack := f.MakeAck(first+2, wire.StatusIncluded)
	ack.EarlierCount = 1
	f.DeliverAck(ack)
	metertest.CheckEqual(t, "pending reports", []uint64{first, first + 3}, f.Device.Store.ListIDs(state.KindReport))
}

func TestReplayedOrMisaddressedAckChangesNothing(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.RecordAtClose(first)
	expected, replayed := f.Link.GetSchedule(), f.MakeAck(first-5, wire.StatusIncluded)
	replayed.RoundTime = 500
	f.DeliverAck(replayed)
	header := f.GetEpoch().MakeHeader(wire.TypeAck)
	header.Slot++
	f.Deliver(header, f.MakeAck(first, wire.StatusIncluded).Append(nil))
	metertest.CheckEqual(t, "schedule", expected, f.Link.GetSchedule())
	metertest.CheckEqual(t, "report count", 1, f.Outbox.CountReports())
}

func TestRequestConfirmsTheEpochAndGetsTheReport(t *testing.T) {
	f := metertest.New(metertest.Options{})
	metertest.CheckEqual(t, "stage", outbox.AwaitingRoster, f.RecordAtClose(first+5).GetStage())
	f.TakeTypes()
	f.Deliver(f.GetEpoch().MakeHeader(wire.TypeReportRequest), wire.ReportRequest{
		Sequence: 1, Interval: first + 5, Generation: f.GetNeighborhood().Generation, OwnCount: 1,
	}.Append(nil))
	if sent := f.Out.Datagrams; len(sent) != 1 || !sent[0].IsReport || sent[0].Interval != first+5 {
		t.Errorf("datagrams are %v, expected one answer with the report", sent)
	}
}
