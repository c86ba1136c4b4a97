package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/meter"
)

// replayFirstReport sends the last meter's first report again, once per period, to
// each fog node that the meter sent it to, until the faults heal.
func (s *simulation) replayFirstReport(period time.Duration) {
	isReplayed := map[uint32]bool{}
	s.network.interceptDatagram = func(sender *meterNode, datagram *meter.Datagram) {
		if !datagram.IsReport || datagram.Interval != firstInterval || isReplayed[datagram.Node] ||
			sender != s.meters[len(s.meters)-1] {
			return
		}
		isReplayed[datagram.Node] = true
		fog, data := s.fogs[datagram.Node], datagram.Data
		for at := s.now; at < s.getHealTime(); at += period {
			s.scheduleAt(at, func() {
				s.sendMessage(&sender.process, &fog.process, func() {
					fog.handleInput(func() { fog.machine.HandleDatagram(sender.address, data) })
				})
			})
		}
	}
}

func TestReplayedReportPostponesWithholdingOnlyForABoundedTime(t *testing.T) {
	t.Parallel()
	// With this timing the bound is 210 intervals.
	s := newScriptedRun(shortTiming, 230)
	s.HasScriptedOutage = true
	closeTime, id := s.getCloseTime(firstInterval), totalID{0, firstInterval}
	s.scheduleFault(MeterDark, closeTime-time.Second, s.getHealTime(), 0, 1)
	// The outage makes the total overdue, so that its withholding waits for backlog.
	s.scheduleMeterLinkOutage(closeTime, closeTime+s.Timing.Deadline)
	// A follower sees no replay, so it takes over in order to withhold. A replay
	// must reach it before its view is active.
	s.Backhaul.MaxDelay = 60 * time.Millisecond
	s.replayFirstReport(50 * time.Millisecond)
	s.scheduleAt(s.getHealTime()-time.Second, func() {
		if !s.history.isSettled(id) || s.history.totals[id].record.Reason != outcome.ReasonDropout {
			t.Errorf("%s is not withheld %s after its close, expected the reason dropout", id, s.now-closeTime)
			return
		}
		t.Logf("withheld %s after the close",
			time.UnixMilli(s.history.totals[id].record.SettledUnixMs).Sub(s.Timing.CloseTime(firstInterval)))
	})
	requireNoViolation(t, s)
}
