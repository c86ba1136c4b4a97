package transmit_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/transmit"
)

const first = metertest.First

// countReports runs only the transmitter's reports, in steps of a second.
func countReports(f *metertest.Fixture, duration time.Duration) int {
	f.TakeTypes()
	for range duration / time.Second {
		f.Advance(time.Second)
		f.Transmitter.SendReports(f.Now, &f.Out)
	}
	return len(f.TakeTypes())
}

func TestOnlyAMeterBehindANATRetriesBeforeTheDeadline(t *testing.T) {
	for _, hasNAT := range []bool{false, true} {
		f := metertest.New(metertest.Options{HasNAT: hasNAT})
		f.RecordAtClose(first)
		if count := countReports(f, f.Deployment.Timing.Deadline); count == 0 || (count > 1) != hasNAT {
			t.Errorf("with HasNAT %t, the report was sent %d times by the deadline", hasNAT, count)
		}
		if countReports(f, 5*time.Minute) == 0 {
			t.Errorf("with HasNAT %t, the report was not retried after the deadline", hasNAT)
		}
	}
}

func TestRequestReplacesTheFirstAttempt(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.Transmitter.HandleRequestedReport(f.Now, f.RecordAtClose(first))
	metertest.CheckEqual(t, "attempts", 0, countReports(f, time.Minute))
}

func TestAddressIsAnnouncedUntilTheFogHasStoredIt(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8::1]:4059")
	f := metertest.New(metertest.Options{})
	n := f.GetNeighborhood()
	metertest.Must(0, f.Transmitter.SetLocalAddress(f.Now, address))
	f.Advance(time.Minute)
	f.Transmitter.SendAnnouncements(f.Now, &f.Out)
	metertest.CheckEqual(t, "datagrams", []wire.Type{wire.TypeAnswer}, f.TakeTypes())
	metertest.Must(0, f.Transmitter.ObserveAckAddress(n, wire.Ack{PollDelay: 1}, false))
	metertest.CheckEqual(t, "address before the fog has it", netip.AddrPort{}, transmit.LoadAddress(f.Storage))
	metertest.Must(0, f.Transmitter.ObserveAckAddress(n, wire.Ack{}, false))
	f.Restart()
	metertest.Must(0, f.Transmitter.SetLocalAddress(f.Now, address))
	metertest.CheckEqual(t, "announcement after a restart", false, f.Transmitter.AwaitsAck(f.GetNeighborhood()))
}

func TestPollDelayCausesABoundedNumberOfPollsOnlyBehindANAT(t *testing.T) {
	for _, hasNAT := range []bool{false, true} {
		f := metertest.New(metertest.Options{HasNAT: hasNAT})
		f.Transmitter.SchedulePoll(f.Now, f.GetEpoch(), 0, wire.Ack{Interval: first, PollDelay: 5}, time.Second, &f.Out)
		attemptCount := 0
		for ; attemptCount < 100 && f.Transmitter.AwaitsAck(f.GetNeighborhood()); attemptCount++ {
			f.Now.Monotonic += time.Hour
			f.Transmitter.SendPolls(f.Now, f.GetNeighborhood(), &f.Out)
		}
		if attemptCount == 100 || slices.Contains(f.TakeTypes(), wire.TypePoll) != hasNAT {
			t.Errorf("with HasNAT %t, the polls ended after %d attempts", hasNAT, attemptCount)
		}
	}
}

func TestRefusedReportFollowsItsOffsets(t *testing.T) {
	f := metertest.New(metertest.Options{})
	report, e := f.RecordAtClose(first), f.GetEpoch()
	countReports(f, 10*time.Second)
	f.Transmitter.HandleNeedOffsets(f.Now, report)
	f.Transmitter.SendOffsets(f.Now, e, &f.Out)
	metertest.CheckEqual(t, "datagrams", []wire.Type{wire.TypeOffsets}, f.TakeTypes())
	metertest.Must(0, f.Transmitter.HandleOffsetsStored(e))
	metertest.CheckEqual(t, "attempts in the next second", 1, countReports(f, time.Second))
}

// An ack of an older report has postponed the retries, and the answer is lost.
func TestRequestBehindANATDoesNotReplaceTheFirstAttempt(t *testing.T) {
	f := metertest.New(metertest.Options{HasNAT: true})
	metertest.Must(0, f.Link.SetSchedule(link.Schedule{RoundTime: 2 * time.Minute, SendDelay: 20 * time.Second}))
	report := f.RecordAtClose(first)
	f.Transmitter.PostponeRetries(f.Now, false)
	f.Transmitter.HandleRequestedReport(f.Now, report)
	metertest.CheckEqual(t, "attempts", 1, countReports(f, 30*time.Second))
}

func TestPendingAckOfAnEarlierPollDoesNotEndTheRetriesBehindANAT(t *testing.T) {
	f := metertest.New(metertest.Options{HasNAT: true})
	metertest.Must(0, f.Link.SetSchedule(link.Schedule{RoundTime: time.Second, SendDelay: time.Second}))
	f.RecordAtClose(first)
	ack := wire.Ack{Interval: first, Status: wire.StatusPending, PollDelay: 1}
	f.Transmitter.SchedulePoll(f.Now, f.GetEpoch(), 0, ack, time.Nanosecond, &f.Out)
	f.Advance(time.Millisecond)
	f.Transmitter.SendPolls(f.Now, f.GetNeighborhood(), &f.Out)
	metertest.CheckEqual(t, "first attempts", 1, countReports(f, 2*time.Second))
	f.Transmitter.AwaitOutcome(f.Now, f.GetEpoch(), ack)
	metertest.CheckEqual(t, "retries after the first ack", 1, countReports(f, 5*time.Second))
	f.Transmitter.AwaitOutcome(f.Now, f.GetEpoch(), ack)
	metertest.CheckEqual(t, "attempts after the second ack", 0, countReports(f, time.Minute))
}
