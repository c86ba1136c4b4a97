package simtest

import (
	"testing"
	"time"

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

func TestReplayedReportPostponesNeitherWithholdingNorALateSeal(t *testing.T) {
	t.Parallel()
	s := newScriptedRun(shortTiming, 5)
	s.HasScriptedOutage = true
	closeTime, id := s.getCloseTime(firstInterval), totalID{0, firstInterval}
	outageEnd, returnTime := closeTime+s.Timing.Deadline, closeTime+4*s.Timing.Deadline
	// One meter stays dark, so the total is sealed only when arrivals have stopped.
	s.scheduleFault(MeterDark, closeTime-time.Second, never/4, 0)
	s.scheduleFault(MeterDark, closeTime-time.Second, returnTime, 1)
	// The outage makes the total a part of the backlog.
	s.scheduleMeterLinkOutage(closeTime, outageEnd)
	s.Backhaul.MaxDelay = 60 * time.Millisecond
	s.replayFirstReport(50 * time.Millisecond)
	requireNoViolation(t, s)
	if w := s.history.withholdings[id]; w == nil || w.firstAt > outageEnd+s.Timing.Cutoff {
		t.Errorf("the withholding of %s is %+v, expected it within a cutoff of the outage's end", id, w)
	}
	publishedAt := requirePublishedBy(t, s, []totalID{id}, returnTime+s.Timing.Deadline*3/4)
	t.Logf("published %s after the return", publishedAt-returnTime)
}
