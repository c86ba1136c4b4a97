package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// The acks of the first total are lost. So is all that the meters send unasked afterwards, which stands for the
// retries of a relay that are intervals away.
func TestRequestForALaterReportRepairsALostFinalAck(t *testing.T) {
	runForSeeds(t, "direct", 2, func(t *testing.T, plan Plan) {
		runEpochScript(t, plan, func(s *simulation) {
			id := totalID{0, s.getOpenInterval()}
			for !s.isPublished(id) {
				s.runUntil(s.now + time.Millisecond)
			}
			s.scheduleMeterLinkOutage(s.now, s.getCloseTime(id.interval+1)-s.Timing.Interval/3)
			s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
				header, body, err := wire.Split(datagram.Data)
				requireNoError(err)
				isAnswer := header.Type == wire.TypeAnswer && s.parseAnswer(header, body).Sequence != 0
				if !isAnswer && header.Type != wire.TypeShareResponse {
					datagram.Data[len(datagram.Data)-1]++
				}
			}
			s.advanceIntervals(1)
			for _, m := range s.meters {
				if !m.readings[id.interval].isFinished {
					t.Errorf("%s has no final ack for %s", m.name, id)
				}
			}
		})
	})
}

// The relays lose the bundles of acks, and every meter's own retries are lost too.
func TestPollThroughTheTreeRepairsALostFinalAck(t *testing.T) {
	t.Parallel()
	plan := newMultihopPlan(150, relayMeterCount, useRelays)
	plan.IntervalCount, plan.Mesh.Multihop.Radius = 4, 3.5
	plan.HasScriptedOutage, plan.SkipsReceiptChecks = true, true
	s := newTestSimulation(plan)
	countUnfinished := func() (count int) {
		for _, m := range s.meters {
			if !m.readings[firstInterval].isFinished {
				count++
			}
		}
		return count
	}
	if violation := s.catchViolation(func() {
		s.restoreCluster(loadTemplate(plan))
		s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
			header, body, _ := wire.Split(datagram.Data)
			isRetry := header.Type == wire.TypeAnswer && s.parseAnswer(header, body).RetryDelay > 0
			isAckTime := s.history.isSettled(totalID{0, firstInterval}) && s.now < s.getCloseTime(firstInterval+1)
			isForward := wire.IsTreeDatagram(datagram.Data) && wire.GetType(datagram.Data) == wire.TypeFetch
			if isRetry || header.Type == wire.TypePoll || isForward && isAckTime {
				datagram.Data = append(datagram.Data, 0xff)
			}
		}
		s.runUntil(s.getCloseTime(firstInterval+1) - time.Second)
		if count := countUnfinished(); count < relayMeterCount/2 {
			t.Fatalf("%d meters lack their ack, expected most of %d", count, relayMeterCount)
		}
		s.runUntil(s.getCloseTime(firstInterval+1) + s.Timing.Burst())
	}).Violation; violation != nil {
		t.Fatal(violation)
	}
	if count := countUnfinished(); count > 0 {
		t.Errorf("%d meters still lack their ack at the end of the next burst", count)
	}
}
