package node_test

// One faulty meter, one faulty peer or a replay may cost time, and never a total.

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// otherAddress is behind the same collector as meterAddress, and no meter has it.
var otherAddress = netip.MustParseAddrPort("192.0.2.2:9")

// faultyAnswers lists what a faulty meter may send in answer to a report request.
var faultyAnswers = map[string]func(request wire.ReportRequest) (wire.Type, []byte){
	"share response": func(request wire.ReportRequest) (wire.Type, []byte) {
		return wire.TypeShareResponse, wire.ShareResponse{Sequence: request.Sequence, Value: []byte{0}}.Append(nil)
	},
	"head of another interval": func(request wire.ReportRequest) (wire.Type, []byte) {
		answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
		if request.Cursor == 0 {
			answer.HeldCount, answer.Relayed = wire.MaxHeldCount, make([]byte, wire.RelayedReportSize)
		} else {
			answer.Interval++
		}
		return wire.TypeAnswer, answer.Append(nil)
	},
	"head with one invented report per answer": func(request wire.ReportRequest) (wire.Type, []byte) {
		return wire.TypeAnswer, (&wire.Answer{
			Sequence: request.Sequence, Interval: request.Interval, HeldCount: math.MaxUint16,
			Relayed: make([]byte, wire.RelayedReportSize),
		}).Append(nil)
	},
}

func TestFaultyAnswersGetFewRequestsAndDelayNoSeal(t *testing.T) {
	const meterCount, maxRequestCount = 200, 60
	for name, buildAnswer := range faultyAnswers {
		for _, returnAt := range []time.Duration{0, 5 * time.Minute} {
			t.Run(name+"/"+returnAt.String(), func(t *testing.T) {
				h, requestCount := newHarness(t, meterCount, nil), 0
				h.datagramTime = slowDatagramTime
				h.advanceTime(returnAt)
				h.respond = func(header wire.Header, body []byte) {
					if header.Slot != 0 || header.Type != wire.TypeReportRequest {
						h.answerDatagram(header, body)
						return
					}
					requestCount++
					datagramType, answer := buildAnswer(schemetest.Must(wire.ParseReportRequest(body)))
					h.HandleDatagram(meterAddress, h.buildDatagram(datagramType, 0, answer))
				}
				elapsed := h.runUntil(h.hasFreeze, nil) - returnAt
				if count := slotset.Set(h.freezes[0].Included).Count(); count != meterCount-1 ||
					elapsed > 90*time.Second || requestCount > maxRequestCount {
					t.Errorf("a freeze of %d meters after %s and %d requests to the faulty one, "+
						"expected %d within 90s and at most %d",
						count, elapsed, requestCount, meterCount-1, maxRequestCount)
				}
			})
		}
	}
}

func TestReplaysFromAnotherAddressDoNotCloseTheWindow(t *testing.T) {
	const meterCount = 200
	h := newHarness(t, meterCount, nil)
	h.respond, h.datagramTime = h.answerDatagram, slowDatagramTime
	slot := 0
	h.requireTimelyFreeze(meterCount, func() {
		for range 5 {
			slot = (slot + 1) % meterCount
			h.HandleDatagram(otherAddress, h.buildOffsets(slot))
		}
	})
}

func TestReplaysOfDarkMetersDoNotMakeATotalLate(t *testing.T) {
	const meterCount, liveCount = 400, 368
	h := newHarness(t, meterCount, nil)
	h.respond, h.datagramTime = h.answerSlotsBelow(liveCount), slowDatagramTime
	h.requireTimelyFreeze(liveCount, func() {
		for slot := liveCount; slot < meterCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, slot, new(wire.Answer).Append(nil)))
		}
	})
}

func TestReplayedSyncRequestsDoNotStopRetries(t *testing.T) {
	const meterCount = 200
	h := newHarness(t, meterCount, nil)
	var asked slotset.Set
	h.datagramTime, h.respond = slowDatagramTime, func(header wire.Header, body []byte) {
		if slot := int(header.Slot); slot%10 != 5 || asked.Contains(slot) {
			h.answerDatagram(header, body)
		}
		asked.Add(int(header.Slot))
	}
	h.requireTimelyFreeze(meterCount, func() {
		for slot := range 3 {
			download := rostersync.NewDownload(rostersync.SectionCommittee, 1, nil)
			request := download.AppendRequest(nil, h.members[slot].Key)
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, slot, request))
		}
	})
}

// The first datagram under a new epoch is a sync request, which names no epoch.
func TestReplayedSyncRequestMovesNoAddressAtANewEpoch(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.addEpoch(interval + 3)
	h.respond = h.answerSlotsBelow(meterCount / 2)
	h.advanceTime(h.timing.Burst() + time.Second) // the leader fetches the epoch
	for slot := meterCount / 2; slot < meterCount; slot++ {
		request := rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, h.members[slot].Key)
		h.HandleDatagram(otherAddress, h.buildDatagram(wire.TypeSyncRequest, slot, request))
	}
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func TestFewMetersWithWrongClocksDoNotStopAMesh(t *testing.T) {
	const meterCount, wrongCount = 200, 3
	h := newHarness(t, meterCount, nil)
	h.respond = func(header wire.Header, body []byte) {
		request, err := wire.ParseReportRequest(body)
		if header.Slot >= wrongCount || err != nil || !request.IsEcho() {
			h.answerSlotsBelow(meterCount-1)(header, body)
			return
		}
		answer := wire.Answer{Sequence: request.Sequence, Time: h.getWallTime().Add(-time.Hour)}
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, int(header.Slot), answer.Append(nil)))
	}
	slot := 0
	h.requireTimelyFreeze(meterCount-1, func() {
		slot = (slot + 1) % wrongCount
		poll := h.buildDatagram(wire.TypePoll, slot, wire.Poll{Interval: interval}.Append(nil))
		for range 32 { // a reply is followed by an echo now and then
			h.HandleDatagram(meterAddress, poll)
		}
	})
}

func TestMeterClocksThatAreCorrectedDuringAnOutageAreReadAgain(t *testing.T) {
	const meterCount = 200
	h := newHarness(t, meterCount, nil)
	h.respond = func(header wire.Header, body []byte) {
		if request, err := wire.ParseReportRequest(body); err == nil && request.IsEcho() {
			answer := wire.Answer{Sequence: request.Sequence, Time: h.getWallTime().Add(-time.Hour)}
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, int(header.Slot), answer.Append(nil)))
		}
	}
	h.advanceTime(time.Minute)
	h.respond = func(wire.Header, []byte) {}
	h.advanceTime(2 * time.Minute)
	if h.hasFreeze() || h.hasCount() {
		t.Fatal("the leader has not followed the meters' time")
	}
	h.respond = h.answerDatagram
	if h.advanceTime(time.Minute); !h.hasFreeze() {
		t.Error("no freeze within a minute of the link's return")
	}
}

func TestReplayedDatagramsDoNotMakeATotalLate(t *testing.T) {
	for name, buildReplay := range map[string]func(h *harness, slot int) []byte{
		"offsets":                (*harness).buildOffsets,
		"report of an old epoch": func(h *harness, slot int) []byte { return h.buildReport(slot, interval-2) },
	} {
		t.Run(name, func(t *testing.T) {
			const meterCount = 200
			h := newHarness(t, meterCount, nil)
			h.respond, h.datagramTime = h.answerDatagram, slowDatagramTime
			h.requireTimelyFreeze(meterCount, func() {
				for slot := range 10 { // a reply to each would take 5 times the airtime of the mesh
					h.HandleDatagram(meterAddress, buildReplay(h, slot))
				}
			})
			if len(h.acks) == 0 {
				t.Error("no replay was answered")
			}
		})
	}
}

// Replays that enter behind the border router are not evidence of what the radio can carry.
func TestFloodOfReplaysDoesNotInflateTheWindow(t *testing.T) {
	const meterCount = 400
	h := newHarness(t, meterCount, nil)
	h.respond, h.datagramTime = h.answerDatagram, 4*slowDatagramTime
	replay, maxQueueLength := h.buildDatagram(wire.TypeAnswer, 0, new(wire.Answer).Append(nil)), 0
	h.requireTimelyFreeze(meterCount, func() {
		for range 200 {
			h.HandleDatagram(meterAddress, replay)
		}
		maxQueueLength = max(maxQueueLength, len(h.deliveries))
	})
	if maxQueueLength > 30 {
		t.Errorf("the radio's queue held %d datagrams, expected at most 30", maxQueueLength)
	}
}

func TestLeaderResignsWhenItsFenceHasNoLeaderAnyMore(t *testing.T) {
	h := newHarness(t, 10, nil)
	if count := len(h.GetStats().Collectors); count != 1 {
		t.Fatalf("the node leads %d collectors, expected 1", count)
	}
	h.mesh.Members = nil
	h.runUntil(func() bool { return len(h.GetStats().Collectors) == 0 }, func() {})
}
