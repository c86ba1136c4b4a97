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
