package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestPollsForALongBacklogAvoidTheCollectionOfCurrentTotals(t *testing.T) {
	const backlogCount = 20
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	g.status = wire.StatusPending
	for offset := range uint32(backlogCount) {
		n.runInterval(firstInterval + offset)
	}
	n.runUntil(firstInterval+backlogCount, n.timing.Interval/2)
	start, pollCount := n.elapsed-n.timing.Interval/2, 0
	n.observe = func(_ *device, header wire.Header, _ []byte) {
		if header.Type != wire.TypePoll {
			return
		}
		if pollCount++; (n.elapsed-start)%n.timing.Interval < n.timing.Deadline {
			t.Errorf("a poll is sent %s after a close, expected none before the deadline",
				(n.elapsed-start)%n.timing.Interval)
		}
	}
	if n.runFor(6 * time.Hour); pollCount < 24 {
		t.Errorf("the meter sent %d polls in 24 intervals, expected at least one in each", pollCount)
	}
}
