package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// An idle link can answer much faster than its nominal rate suggests, which shortens the timeout.
func TestUnansweredProbesDoNotOverbookASlowMesh(t *testing.T) {
	radio := &rpc.Radio{BitsPerSecond: 20_000, FrameOverheadBytes: 160}
	h := newHarness(t, 200, radio)
	h.respond = func(header wire.Header, body []byte) {
		if header.Type == wire.TypeProbe {
			h.answerDatagram(header, body)
		}
	}
	h.advanceTime(h.timing.Cutoff)
	probeCount := 0
	h.respond = func(header wire.Header, _ []byte) {
		if header.Type == wire.TypeProbe {
			probeCount++
		}
	}
	const outageSeconds = 10
	h.advanceTime(outageSeconds * time.Second)
	exchangeBits := 2 * 8 * (int(radio.FrameOverheadBytes) + wire.Overhead + wire.ProbeReplySize)
	if capacity := outageSeconds * int(radio.BitsPerSecond) / exchangeBits; probeCount == 0 || probeCount > capacity {
		t.Errorf("%d probes in %d s, expected 1 to the %d that the mesh can carry", probeCount, outageSeconds, capacity)
	}
}
