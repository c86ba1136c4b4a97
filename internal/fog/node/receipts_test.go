package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// The total is suspended, so the leader's heartbeats are 30 s apart, and a repeated report causes no Append.
func TestIdleLeaderGivesAPromptReceiptForARepeatedReport(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(2*h.timing.Deadline + 5*time.Second)
	h.acks = nil
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(time.Second)
	h.requireAcks(wire.StatusReceipt)
}
