package simtest

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// runWithInventedReport makes a follower pass on a report of meter0 that it has tagged with its own link key.
// If isMerged, the leader then fails, and fog1, which was cut off, gets the report in its merge with fog2.
func runWithInventedReport(t *testing.T, isMeterDark, isMerged bool) (*simulation, *ledger.Record) {
	s := newFaultyRun(scheme.ElGamal, faultyRunMeterCount)
	rewriteBodies(s, func(wire.Header, []byte) {}) // The checkers then expect a faulty participant.
	closeTime := s.getCloseTime(firstInterval)
	if isMeterDark {
		s.scheduleFault(MeterDark, closeTime-1, closeTime+s.Timing.Deadline, 0)
	}
	sendTime := closeTime - s.Timing.Tick()
	if isMerged {
		sendTime = closeTime - 3*time.Second
		// fog1 keeps the center. Otherwise fog2 leads whenever fog1 regains its peers before the center.
		s.scheduleAt(sendTime-time.Second, func() { s.fogs[1].disconnectFrom(fogEndpoints, sendTime+time.Second) })
		s.scheduleFault(FogCrash, sendTime+time.Second/2, closeTime+s.Timing.Deadline, 0)
	}
	s.scheduleAt(sendTime, func() {
		r, m, follower := s.operator.neighborhoods[0].roster, s.meters[0], s.fogs[2]
		header := wire.Header{Type: wire.TypeReport, Epoch: r.Epoch}
		for r.Members[header.Slot].Key != m.key.Public() {
			header.Slot++
		}
		report := wire.Report{Interval: firstInterval, Payload: make([]byte, 32)}
		datagram := s.appendLinkTag(report.Append(wire.AppendHeader(nil, header)), m, follower.number)
		follower.handleInput(func() { follower.machine.HandleDatagram(m.address, datagram) })
	})
	requireNoViolation(t, s)
	return s, s.history.totals[totalID{0, firstInterval}].record
}

func TestReportOfAMeterReplacesOneThatAFollowerInvented(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		_, record := runWithInventedReport(t, false, isMerged)
		if record.Status != outcome.Published || record.ReportedCount != faultyRunMeterCount {
			t.Errorf("isMerged %t: the total is %s (%s) with %d meters, expected published with %d",
				isMerged, record.Status, record.Reason, record.ReportedCount, faultyRunMeterCount)
		}
	}
}

// An honest follower with the only copy of a dark meter's report gives the leader the same input.
func TestInventedReportOfADarkMeterWithholdsItsTotalAndNamesTheSupplier(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		s, record := runWithInventedReport(t, true, isMerged)
		expectUndecodable(t, record)
		c := s.centers[0]
		explanation := requireValue(c.service.Explain(c.raft.Reader(), s.history.state.GetGroup(0).Id, firstInterval,
			c.clock.Now()))
		expected := regexp.MustCompile(`needs \d+\. Fog node 2 [^.]* have not confirmed: meter0\.$`)
		if !expected.MatchString(explanation.Detail) || !strings.Contains(explanation.Remedy, "fogsum node drain") {
			t.Errorf("isMerged %t: the explanation is %q with the remedy %q, expected it to name only fog node 2",
				isMerged, explanation.Detail, explanation.Remedy)
		}
	}
}
