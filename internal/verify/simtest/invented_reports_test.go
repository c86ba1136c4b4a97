package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// checkInventedReport makes a follower pass on a report of meter0 that it has tagged with its own link key.
// If isMerged, the leader then fails, and fog1, which was cut off, gets the report in its merge with fog2.
func checkInventedReport(t *testing.T, isMeterDark, isMerged bool) error {
	s := newFaultyRun(scheme.ElGamal, faultyRunMeterCount)
	rewriteBodies(s, func(wire.Header, []byte) {}) // The checkers then expect a faulty participant.
	closeTime := s.getCloseTime(firstInterval)
	if isMeterDark {
		s.scheduleFault(MeterDark, closeTime-1, closeTime+s.Timing.Deadline, 0)
	}
	sendTime := closeTime - s.Timing.Tick()
	if isMerged {
		sendTime = closeTime - 3*time.Second
		s.scheduleFault(FogPartition, sendTime-time.Second, sendTime+time.Second, 1)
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
	record := s.history.totals[totalID{0, firstInterval}].record
	if record.Status != outcome.Published || record.ReportedCount != faultyRunMeterCount {
		return fmt.Errorf("the total is %s (%s) with %d meters, expected published with %d",
			record.Status, record.Reason, record.ReportedCount, faultyRunMeterCount)
	}
	return nil
}

func TestReportOfAMeterReplacesOneThatAFollowerInvented(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		if err := checkInventedReport(t, false, isMerged); err != nil {
			t.Errorf("isMerged %t: %v", isMerged, err)
		}
	}
}

func TestInventedReportOfADarkMeterCostsNoTotal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "follower-report-injection", "undecodable", func() error {
		return checkInventedReport(t, true, false)
	})
}
