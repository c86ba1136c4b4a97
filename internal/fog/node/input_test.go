package node_test

import (
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	accepted, forged := h.buildReport(0, interval), h.buildReport(1, interval)
	forged[wire.HeaderSize+5] ^= 1
	h.HandleDatagram(meterAddress, accepted)
	build := func(datagramType wire.Type, body interface{ Append([]byte) []byte }) []byte {
		return h.buildDatagram(datagramType, 1, body.Append(nil))
	}
	for _, c := range []struct {
		name     string
		datagram []byte
		expected gateway.Disposition
	}{
		{"empty", nil, gateway.Malformed},
		{"short payload", build(wire.TypeReport, wire.Report{Interval: interval, Payload: []byte{1}}),
			gateway.Malformed},
		{"short offsets", build(wire.TypeOffsets, wire.Offsets{Payload: []byte{1}}), gateway.Malformed},
		{"offsets without a context", h.buildDatagram(wire.TypeOffsets, 0, make([]byte, h.sizes.Offsets)),
			gateway.Malformed},
		{"reflected ack", build(wire.TypeAck, wire.Ack{Status: wire.StatusIncluded}), gateway.Malformed},
		{"reflected request", build(wire.TypeReportRequest, wire.ReportRequest{Interval: interval}), gateway.Malformed},
		{"oversized", h.buildDatagram(wire.TypeReport, 1, make([]byte, wire.MaxBodySize+1)), gateway.Oversized},
		{"altered", forged, gateway.Forged},
		{"unknown slot", h.buildReport(meterCount, interval), gateway.UnknownMeter},
		{"replayed", accepted, gateway.Replayed},
		{"unrequested answer", build(wire.TypeAnswer, &wire.Answer{Sequence: 1, Interval: interval}), gateway.Replayed},
		{"unrequested clock", build(wire.TypeAnswer, &wire.Answer{Sequence: 1, Time: h.getWallTime()}),
			gateway.Replayed},
		{"truncated answer", build(wire.TypeAnswer, &wire.Answer{Reports: []wire.Report{{}}}), gateway.Malformed},
		{"handoff", build(wire.TypeHandoff, wire.Handoff{Interval: interval}), gateway.Malformed},
		{"future", h.buildReport(1, interval+3), gateway.OutOfRange},
	} {
		expected := h.GetStats()
		expected.Datagrams[c.expected]++
		h.HandleDatagram(meterAddress, c.datagram)
		actual := h.GetStats()
		expected.Collectors = actual.Collectors // an authentic datagram adds to the measured rate
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: stats are %+v, expected %+v", c.name, actual, expected)
		}
	}
	h.runSteps()
	h.requireAcks()
}

func TestReplayedSyncRequestsOfAHolderDoNotStopARecovery(t *testing.T) {
	h := newHarness(t, roster.MaxCommitteeSize, nil)
	h.datagramTime = slowDatagramTime
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval, Frozen: []uint32{interval}}
	h.frozen = &rpc.Frozen{
		Interval: interval, Epoch: 1, RosterVersion: 1, Included: schemetest.NewSlotRange(0, roster.MaxCommitteeSize),
		Aggregate: []byte{0}, Authorizations: make([]byte, roster.MaxCommitteeSize*keys.TagSize),
	}
	var asked slotset.Set
	h.respond = func(header wire.Header, body []byte) {
		if header.Type == wire.TypeShareRequest {
			asked.Add(int(header.Slot))
			if header.Slot%2 == 0 { // too few for a result, so that every holder is needed
				response := wire.ShareResponse{
					Sequence: binary.BigEndian.Uint32(body), Interval: interval, Value: make([]byte, h.sizes.Response),
				}
				h.HandleDatagram(meterAddress,
					h.buildDatagram(wire.TypeShareResponse, int(header.Slot), response.Append(nil)))
			}
		}
		h.answerDatagram(header, body)
	}
	request := rostersync.NewDownload(rostersync.SectionCommittee, 1, nil).AppendRequest(nil, h.members[0].Key)
	for asked.Count() == 0 && h.now < h.timing.Interval { // the leader reads the state after the deadline
		h.advanceTime(100 * time.Millisecond)
	}
	initialCount := asked.Count()
	for end := h.now + h.timing.Deadline - h.timing.Cutoff; h.now < end; {
		for range 10 {
			h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 0, request))
		}
		h.advanceTime(100 * time.Millisecond)
	}
	if initialCount == 0 || initialCount > 10 || asked.Count() != roster.MaxCommitteeSize {
		t.Errorf("%d holders were asked before the replays and %d after them, expected 1 to 10, and all",
			initialCount, asked.Count())
	}
}

// The slots of a frozen set say nothing about a report under another epoch.
func TestLeaderWithAnOldRosterSendsNoFinalAck(t *testing.T) {
	for epoch, expected := range map[uint32]wire.Status{1: wire.StatusIncluded, 2: wire.StatusPending} {
		h := newHarness(t, meterCount, nil)
		if h.isConfigDelayed = epoch == 2; h.isConfigDelayed {
			h.addEpoch(interval)
		}
		h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval + 1}
		h.frozen = &rpc.Frozen{Interval: interval, Epoch: epoch, Included: schemetest.NewSlotRange(0, meterCount)}
		h.advanceTime(h.timing.Deadline + time.Second)
		h.HandleDatagram(meterAddress, h.buildReport(3, interval))
		h.advanceTime(time.Second)
		if statuses := slices.Compact(h.acks); !slices.Equal(statuses, []wire.Status{expected}) {
			t.Errorf("frozen under epoch %d: acks under epoch 1 are %v, expected only %v", epoch, statuses, expected)
		}
	}
}

// FuzzInputs passes raw and authenticated datagrams and one peer message to a leader and to a
// follower. The reports of the other meters must still be frozen in time.
func FuzzInputs(f *testing.F) {
	report := wire.Report{Interval: interval, Payload: make([]byte, 32)}.Append(nil)
	header := wire.Header{Type: wire.TypeReport, Neighborhood: neighborhood, Epoch: 1}
	relay := &rpc.Relay{Address: make([]byte, 6), Datagram: append(wire.AppendHeader(nil, header), report...)}
	key := store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval}
	records := store.Record{TableKey: key, Value: make([]byte, 32)}.Append(nil)
	messages := []*rpc.GroupMessage{
		{Kind: &rpc.GroupMessage_Sync{Sync: &rpc.Sync{Fence: 1, Inventory: []*rpc.Inventory{{Kind: 3, Epoch: 1}}}}},
		{Kind: &rpc.GroupMessage_SyncReply{SyncReply: &rpc.SyncReply{Fence: 1, Records: records}}},
		{Kind: &rpc.GroupMessage_Append{Append: &rpc.Append{Records: records}}},
		{Kind: &rpc.GroupMessage_Uplink{Uplink: relay}},
		{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}},
	}
	answer := wire.Answer{
		Interval: interval, RetryDelay: 3, Previous: interval - 1, Parent: header, HeldCount: 2,
		Relayed: append(slices.Clone(relay.Datagram), make([]byte, keys.TagSize)...),
		Reports: []wire.Report{{Interval: interval, Payload: make([]byte, 32)}},
	}
	for datagramType := range 16 {
		for _, body := range [][]byte{report, report[:4], report[:9], answer.Append(nil)} {
			f.Add(uint8(datagramType), body, schemetest.Must(proto.Marshal(messages[datagramType%len(messages)])))
		}
	}
	f.Fuzz(func(t *testing.T, selector uint8, body, encodedMessage []byte) {
		const meterCount = 10
		h := newHarness(t, meterCount, &rpc.Radio{Nat: selector&16 != 0})
		if selector&32 != 0 {
			h.datagramTime = slowDatagramTime
		}
		sendDatagrams := func() {
			for _, n := range h.nodes[:2] {
				n.HandleDatagram(meterAddress, body)
				n.HandleDatagram(meterAddress, h.buildDatagram(wire.Type(selector%16), 0, body))
			}
			h.advanceTime(5 * time.Second)
		}
		h.respond = h.answerDatagram
		for slot := 1; slot < meterCount; slot++ {
			h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		}
		if elapsed := h.runUntil(h.hasFreeze, sendDatagrams); len(h.freezes) != 1 || elapsed > h.timing.Deadline {
			t.Errorf("%d freezes after %s, expected 1 by the deadline", len(h.freezes), elapsed)
		}
		if sendDatagrams(); slices.Contains(h.acks, wire.StatusIncluded) {
			t.Error("a report was acked without an outcome")
		}
		if message := new(rpc.GroupMessage); proto.Unmarshal(encodedMessage, message) == nil {
			message.Neighborhood = neighborhood
			for receiver, n := range h.nodes[:2] {
				n.HandleEnvelope(uint32(1-receiver), &rpc.Envelope{
					Incarnation: incarnation, ReceiverIncarnation: incarnation, Sequence: math.MaxInt64,
					Messages: []*rpc.GroupMessage{proto.CloneOf(message)},
				})
			}
			sendDatagrams()
		}
	})
}
