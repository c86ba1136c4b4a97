package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestMetersThatTheLeaderCannotReachAreAskedThroughAnotherReplica(t *testing.T) {
	const meterCount = 200
	for name, test := range map[string]struct{ secondCollectorSize, cutOffCount int }{
		"one meter":           {0, 1},
		"part of a collector": {0, 15},
		"small collector":     {15, 15},
		"large collector":     {100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, meterCount, nil, func(h *harness) { h.secondCollectorSize = test.secondCollectorSize })
			h.respond, h.datagramTime = h.answerDatagram, slowDatagramTime
			h.isCutOff = func(replica uint32, slot int) bool { return replica == 0 && slot < test.cutOffCount }
			h.requireTimelyFreeze(meterCount, nil)
		})
	}
}

// Meters with a slow clock have no reading yet, so they are asked after all others have reported.
func TestSlowClocksOfTheMetersHeardLastDoNotStopAMesh(t *testing.T) {
	const meterCount, slowCount = 400, 32
	h := newHarness(t, meterCount, nil)
	h.datagramTime, h.respond = time.Millisecond, func(header wire.Header, body []byte) {
		request, err := wire.ParseReportRequest(body)
		if header.Slot >= slowCount || err != nil {
			h.answerDatagram(header, body)
			return
		}
		answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
		if request.IsEcho() {
			answer.Time = h.getWallTime().Add(-time.Hour)
		}
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, int(header.Slot), answer.Append(nil)))
	}
	h.isFreezeAnswered = true
	for closed := uint32(interval); closed < interval+8; closed++ {
		for slot := slowCount; slot < meterCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildReport(slot, closed))
		}
		if h.advanceTime(h.timing.WithholdDelay()); !h.hasFreeze() {
			t.Fatalf("no freeze of total %d within %s", closed-interval, h.timing.WithholdDelay())
		}
		h.state.Revision, h.state.SettledBefore = h.state.Revision+1, closed+1
		h.advanceTime(h.timing.Interval - h.timing.WithholdDelay())
		h.freezes = nil
	}
}
