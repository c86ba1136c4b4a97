package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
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

func TestCollectorThatReachesThreeOfFiveReplicasIsIncluded(t *testing.T) {
	const meterCount, cutOffCount = 40, 3
	h := newHarness(t, meterCount, nil, func(h *harness) { h.secondCollectorSize, h.replicaCount = cutOffCount, 5 })
	h.isCutOff = func(replica uint32, slot int) bool { return replica < 2 && slot < cutOffCount }
	type answer struct {
		dueAt  time.Duration
		header wire.Header
		body   []byte
	}
	var answers []answer
	h.respond = func(header wire.Header, body []byte) {
		answers = append(answers, answer{h.now + 7500*time.Millisecond, header, body})
	}
	nextSlot := cutOffCount
	h.requireTimelyFreeze(meterCount, func() {
		if nextSlot < meterCount && h.now-closeAt >= h.timing.Burst()*time.Duration(nextSlot)/meterCount-3*time.Second {
			h.HandleDatagram(meterAddress, h.buildReport(nextSlot, interval))
			nextSlot++
		}
		for ; len(answers) > 0 && answers[0].dueAt <= h.now; answers = answers[1:] {
			h.answerDatagram(answers[0].header, answers[0].body)
		}
	})
}

func TestAcksDoNotStayWithAFailedCollector(t *testing.T) {
	const meterCount, cutOffCount = 200, 100
	h := newHarness(t, meterCount, nil, func(h *harness) { h.secondCollectorSize = cutOffCount })
	h.respond, h.datagramTime, h.isFreezeAnswered = h.answerDatagram, slowDatagramTime, true
	h.requireTimelyFreeze(meterCount, nil)
	h.isCutOff = func(_ uint32, slot int) bool { return slot < h.secondCollectorSize }
	h.frozen = &rpc.Frozen{Included: slotset.NewFull(meterCount)}
	h.state.Revision, h.state.SettledBefore = h.state.Revision+1, interval+1
	h.advanceTime(3 * time.Minute)

	isIdle, ackedSlots := false, slotset.Set(nil)
	h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
		isIdle = isIdle || sender == 0 && envelope.Message.Meshes[0].Idle
	}
	if h.advanceTime(time.Minute); !isIdle {
		t.Error("the leader is not idle, so the primary would not lead again")
	}
	h.secondCollectorSize, h.respond = cutOffCount-1, func(header wire.Header, body []byte) {
		if h.answerDatagram(header, body); header.Type == wire.TypeAck {
			ackedSlots.Add(int(header.Slot))
		}
	}
	h.HandleDatagram(meterAddress, h.buildReport(cutOffCount-1, interval+1))
	if h.advanceTime(time.Minute); !ackedSlots.Contains(cutOffCount - 1) {
		t.Error("the meter has no ack at its new collector")
	}
}
