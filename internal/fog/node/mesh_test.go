package node_test

import (
	"testing"

	"fogsum.example/fogsum/internal/fog/replica"
)

// Replica 2 stays reachable and gets no message, as behind a long catch-up on a slow backhaul.
func TestChangeOfTheMeshDoesNotAwaitAFollowerThatIsAlreadyMerged(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.alterEnvelope = func(_ uint32, envelope replica.Envelope) {
		if envelope.Node == 2 {
			envelope.Message.Messages = nil
		}
	}
	h.mesh.Mesh.CutoffMs = 46_000
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.requireTimelyFreeze(meterCount-1, nil)
}
