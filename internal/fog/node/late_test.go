package node_test

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestReportOutsideAProposedSetGetsNoReceipt(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.requireTimelyFreeze(meterCount-1, nil)
	h.advanceTime(h.timing.Deadline)
	h.acks = nil
	h.HandleDatagram(meterAddress, h.buildReport(meterCount-1, interval))
	h.advanceTime(time.Second)
	h.requireAcks(wire.StatusPending)
}

func TestNewLeaderGivesNoReceiptBeforeItHasReadTheState(t *testing.T) {
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	h.isStateDelayed, h.mesh.Fence = true, 2
	h.advanceTime(40 * time.Second)
	h.acks = nil
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(time.Second)
	h.requireAcks()
}

func TestLeaderThatMayHaveBeenRemovedGivesNoReceiptWithoutTheCenter(t *testing.T) {
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	h.isCenterDown = true
	h.advanceTime(5 * time.Second)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(time.Second)
	h.requireAcks(wire.StatusReceipt)
	h.HandleEnvelope(9, &rpc.Envelope{Incarnation: 1, Sequence: 1})
	h.HandleDatagram(meterAddress, h.buildReport(1, interval))
	h.advanceTime(time.Second)
	h.requireAcks()
}

func TestLateTotalWaitsForAMeterThatFetchesItsRoster(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.advanceTime(2 * h.timing.Deadline)
	syncedAt := h.now + 5*time.Minute
	h.respond = func(header wire.Header, body []byte) {
		request, err := wire.ParseReportRequest(body)
		if header.Slot != 0 || err != nil || request.IsEcho() || h.now >= syncedAt {
			h.answerDatagram(header, body)
			return
		}
		answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval, AwaitsRoster: true}
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, 0, answer.Append(nil)))
	}
	h.requireFreezeOfAll()
}

func (h *harness) requireFreezeOfAll() {
	h.Helper()
	h.runUntil(h.hasFreeze, nil)
	if count := slotset.Set(h.freezes[0].Included).Count(); count != meterCount {
		h.Errorf("a freeze of %d meters, expected %d", count, meterCount)
	}
}

func TestLateTotalWaitsForAMeterWhoseOffsetsAreDelayed(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	for _, state := range h.stores {
		state.Group(neighborhood).DeleteTables(func(key store.TableKey) bool { return key.Kind == store.KindOffsets })
	}
	for slot := 1; slot < meterCount; slot++ {
		h.HandleDatagram(meterAddress, h.buildOffsets(slot))
	}
	h.advanceTime(2 * h.timing.Deadline)
	h.respond = h.answerDatagram
	h.advanceTime(5 * time.Minute)
	h.HandleDatagram(meterAddress, h.buildOffsets(0))
	h.requireFreezeOfAll()
}

func TestTotalIsNotSealedWhileTheLinkIsDown(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.advanceTime(h.timing.Cutoff * 3 / 4)
	h.respond = nil
	h.advanceTime(2 * h.timing.Deadline)
	h.respond = h.answerDatagram
	h.requireFreezeOfAll()
}

// A config that drops an epoch deletes its addresses. The collection follows only after a close in the same step.
func TestRequestInFlightSurvivesTheDeletionOfItsAddressAtAClose(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond = h.answerSlotsBelow(meterCount / 2)
	h.advanceTime(h.timing.Interval - 10*time.Millisecond)
	poll := wire.Poll{Interval: interval}.Append(nil)
	h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypePoll, meterCount-1, poll))
	h.advanceTime(5 * time.Millisecond)
	h.stores[0].Group(neighborhood).DeleteTables(func(key store.TableKey) bool { return key.Kind == store.KindAddress })
	h.advanceTime(time.Second)
	h.respond = h.answerDatagram
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval+1))
	}
	if h.advanceTime(time.Minute); !h.hasFreeze() {
		t.Error("the next total has no freeze")
	}
}

func TestLateTotalWaitsForRetriesAcrossAClose(t *testing.T) {
	const retryDelay = 80
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	h.advanceTime(h.timing.Interval - 45*time.Second)
	retry := func(slots ...int) {
		for _, slot := range slots {
			answer := wire.Answer{
				Interval: interval, RetryDelay: retryDelay,
				Reports: []wire.Report{{Interval: interval, Payload: make([]byte, h.sizes.Report)}},
			}
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, slot, answer.Append(nil)))
		}
	}
	h.respond = h.answerSlotsBelow(meterCount - 1)
	for range 7 {
		retry(slices.Collect(slotset.NewFull(meterCount - 1).All())...)
		h.advanceTime(10 * time.Second)
	}
	retry(meterCount - 1)
	h.advanceTime(time.Second)
	index := slices.IndexFunc(h.freezes, func(freeze *rpc.Freeze) bool { return freeze.Interval == interval })
	if index < 0 || slotset.Set(h.freezes[index].Included).Count() != meterCount {
		t.Errorf("the freezes are %v, expected one of interval %d with %d meters", h.freezes, interval, meterCount)
	}
}

func TestReplayBehindANATRedirectsNoRequest(t *testing.T) {
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	requestCount := 0
	for slot := range meterCount - 1 {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		h.HandleDatagram(otherAddress, h.buildReport(slot, interval))
	}
	h.advanceTime(time.Second)
	h.respond = func(header wire.Header, _ []byte) {
		if header.Type == wire.TypeReportRequest {
			requestCount++
		}
	}
	h.advanceTime(h.timing.KeepalivePeriod())
	if requestCount == 0 {
		t.Errorf("the meters got %d requests, expected the leader's echoes", requestCount)
	}
}

func TestRetryDelayOfOneMeterDelaysNoLateTotal(t *testing.T) {
	measureSealTime := func(retryDelay uint16) time.Duration {
		h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
		h.advanceTime(h.timing.Deadline)
		h.respond = h.answerSlotsBelow(meterCount - 1)
		answer := wire.Answer{Interval: interval, RetryDelay: retryDelay}
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, 0, answer.Append(nil)))
		return h.runUntil(h.hasFreeze, func() {
			for slot := 0; slot < meterCount-1 && h.now%(10*time.Second) == 0; slot++ {
				h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
			}
		})
	}
	expected, actual := measureSealTime(7), measureSealTime(math.MaxUint16)
	if actual > expected+time.Minute {
		t.Errorf("the seal follows the close by %s, expected about %s", actual, expected)
	}
}

func TestResumingATotalTakesNoWorkForTheOthers(t *testing.T) {
	measureBytesPerReport := func(totalCount uint32) uint64 {
		h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
		h.now += time.Duration(totalCount) * h.timing.Interval
		h.advanceTime(2 * h.timing.Deadline)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for offset := range totalCount {
			h.HandleDatagram(meterAddress, h.buildReport(0, interval+offset))
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(totalCount)
	}
	if short, long := measureBytesPerReport(8), measureBytesPerReport(96); long > short*3/2 {
		t.Errorf("a report allocates %d bytes with 96 suspended totals, expected about %d as with 8", long, short)
	}
}
