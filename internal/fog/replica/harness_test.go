package replica_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// These tests script the center and the peers of one node, message by message.
// Package simtest runs whole clusters.

const (
	neighborhood = 7
	interval     = 1_000_000
	meterCount   = 20
	incarnation  = 5
)

var meterAddress = netip.MustParseAddrPort("192.0.2.1:9")

// harness is fog node 0 of replicas 0, 1 and 2, one second after the close of interval.
type harness struct {
	testing.TB
	*replica.Node
	timing   deployment.Timing
	sizes    scheme.Sizes
	linkKeys []keys.Symmetric
	config   *rpc.NeighborhoodConfig
	state    *rpc.GroupState
	now      time.Duration
	// isOverloaded applies to all three nodes.
	isOverloaded bool

	// What the node has produced, and the test has not yet taken.
	acks         []wire.Status
	messages     map[uint32][]*rpc.GroupMessage
	freezes      []*rpc.Freeze
	withholds    []*rpc.Withhold
	probeReplies [][]byte
	writePending bool
}

func newHarness(tb testing.TB, leader uint32) *harness {
	return newSizedHarness(tb, leader, meterCount)
}

func newSizedHarness(tb testing.TB, leader uint32, meterCount int) *harness {
	random := rand.NewChaCha8([32]byte{})
	signingKey, fogKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), schemetest.Must(keys.Generate(random))
	d := &deployment.Deployment{
		ID: make([]byte, deployment.IDSize), Timing: deployment.DefaultTiming(),
		CenterSigningKey: deployment.Hex(signingKey[ed25519.SeedSize:]),
	}
	h := &harness{TB: tb, timing: d.Timing, now: time.Second, messages: map[uint32][]*rpc.GroupMessage{}}
	spec := roster.Spec{
		Neighborhood: neighborhood, NeighborhoodID: "n7", Epoch: 1, Version: 1, Scheme: scheme.ElGamal,
		FirstInterval: interval, ExpiryInterval: interval + 100,
	}
	for slot := range meterCount {
		meterKey := schemetest.Must(keys.Generate(random)).Public()
		spec.Members = append(spec.Members, roster.Member{ID: fmt.Sprint("m", slot), Key: meterKey, EpochKey: meterKey})
		h.linkKeys = append(h.linkKeys,
			wire.DeriveLinkKey(schemetest.Must(fogKey.Agree(meterKey)), d.ID, meterKey, fogKey.Public()))
	}
	signed := schemetest.Must(roster.New(spec, random))
	route := &roster.Route{
		Neighborhood: neighborhood, Version: 1,
		Replicas: []roster.Endpoint{{Address: meterAddress, Key: fogKey.Public()}},
	}
	_, signer := trust.SelfCertify(signingKey)
	schemetest.Must(0, signed.Sign(d, signer))
	schemetest.Must(0, route.Sign(d.ID, signingKey))
	h.sizes = schemetest.Must(schemes.NewEpoch(signed.SchemeParams(d))).Sizes()
	h.config = &rpc.NeighborhoodConfig{Version: 1, Route: schemetest.Must(route.MarshalBinary()),
		Epochs: []*rpc.EpochConfig{
			{Roster: schemetest.Must(signed.MarshalBinary()), Grants: make([]byte, meterCount*centerlink.GrantSize)},
		}}
	view := &rpc.View{Number: 1}
	for offset := range uint32(3) {
		view.Members = append(view.Members, &rpc.Member{Node: (leader + offset) % 3, Incarnation: incarnation})
	}
	h.state = &rpc.GroupState{Revision: 1, Replicas: []uint32{0, 1, 2}, View: view, SettledBefore: interval}
	h.Node = replica.New(replica.Config{
		Deployment: d, Key: fogKey, Logger: slog.New(slog.NewTextHandler(tb.Output(), nil)),
	}, store.NewState())
	h.advanceTime(0)
	return h
}

// newLeaderHarness returns the leader of an active view, with every meter's offsets stored.
func newLeaderHarness(tb testing.TB) *harness { return newSizedLeaderHarness(tb, meterCount) }

func newSizedLeaderHarness(tb testing.TB, meterCount int) *harness {
	h := newSizedHarness(tb, 0, meterCount)
	for _, peer := range []uint32{1, 2} {
		sync := h.takeMessage(peer).GetSync()
		h.deliverMessage(peer, &rpc.GroupMessage{
			Kind: &rpc.GroupMessage_SyncReply{SyncReply: &rpc.SyncReply{View: 1, Session: sync.Session}},
		})
	}
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeOffsets, slot, make([]byte, h.sizes.Offsets)))
	}
	h.replicateEverything()
	if len(h.acks) != meterCount {
		tb.Fatalf("%d of %d offsets were acked", len(h.acks), meterCount)
	}
	h.acks = nil
	return h
}

// advanceTime lets duration pass, with both peers sending heartbeats.
func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; ; h.now = min(end, h.now+100*time.Millisecond) {
		h.SetTime(h.timing.CloseTime(interval).Add(h.now), h.now)
		if h.isOverloaded {
			h.HandleOverload()
		}
		h.runSteps()
		h.deliverMessage(1)
		if h.deliverMessage(2); h.now == end {
			return
		}
	}
}

func (h *harness) runSteps() {
	for answered := true; answered; {
		output := h.Step()
		h.writePending = h.writePending || output.Write != nil
		for _, datagram := range output.Datagrams {
			if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeAck {
				h.acks = append(h.acks, schemetest.Must(wire.ParseAck(body)).Status)
			} else if header.Type == wire.TypeProbe {
				h.probeReplies = append(h.probeReplies, h.buildDatagram(wire.TypeProbeReply, int(header.Slot), body))
			}
		}
		for _, envelope := range output.Envelopes {
			h.messages[envelope.Node] = append(h.messages[envelope.Node], envelope.Message.Messages...)
		}
		answered = false
		for _, exchange := range output.Exchanges {
			answered = h.answerExchange(exchange) || answered
		}
	}
}

// answerExchange plays a center that activates view 1, refuses other views, and
// leaves freezes, withholdings and horizon extensions unanswered.
func (h *harness) answerExchange(exchange replica.Exchange) bool {
	response := &rpc.ExchangeResponse{Incarnation: incarnation, Assignment: &rpc.Assignment{
		Version: 1, Neighborhoods: []*rpc.AssignedNeighborhood{{Neighborhood: neighborhood, ConfigVersion: 1}},
		Peers: []*rpc.FogPeer{{Node: 1}, {Node: 2}},
	}}
	for _, operation := range exchange.Request.Operations {
		result := &rpc.Result{}
		switch kind := operation.Kind.(type) {
		case *rpc.Operation_GetState:
		case *rpc.Operation_GetConfig:
			result.Config = h.config
		case *rpc.Operation_BeginView:
			result.Code = rpc.Code_CODE_STALE_VIEW
		case *rpc.Operation_ActivateView:
			h.state.Revision, h.state.LastActiveView, h.state.AckHorizon = 2, h.state.View, interval
		case *rpc.Operation_Freeze:
			h.freezes = append(h.freezes, kind.Freeze)
			return false
		case *rpc.Operation_Withhold:
			h.withholds = append(h.withholds, kind.Withhold)
			return false
		default:
			return false
		}
		result.State = h.state.CloneVT()
		response.Results = append(response.Results, result)
	}
	h.HandleExchange(exchange.ID, response)
	return true
}

func (h *harness) deliverMessage(peer uint32, messages ...*rpc.GroupMessage) {
	for _, message := range messages {
		message.Neighborhood = neighborhood
	}
	h.HandleEnvelope(peer, &rpc.Envelope{
		Incarnation: incarnation, ReceiverIncarnation: incarnation, NextWithinMs: 300, MeterLinkDown: h.isOverloaded,
		Messages: messages,
	})
	h.runSteps()
}

// takeMessage returns the last message to peer, or nil, and discards the others.
func (h *harness) takeMessage(peer uint32) (last *rpc.GroupMessage) {
	if count := len(h.messages[peer]); count > 0 {
		last = h.messages[peer][count-1]
	}
	delete(h.messages, peer)
	return last
}

func (h *harness) syncDisk() {
	for h.writePending {
		h.writePending = false
		h.HandleSynced()
		h.runSteps()
	}
}

func (h *harness) confirmAppends(peer uint32) {
	if last := h.takeMessage(peer).GetAppend(); last != nil {
		confirm := &rpc.Confirm{View: last.View, Session: last.Session, Sequence: last.Sequence}
		h.deliverMessage(peer, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Confirm{Confirm: confirm}})
	}
}

func (h *harness) waitForCycle() { h.advanceTime(700 * time.Millisecond) }

func (h *harness) replicateEverything() {
	h.waitForCycle()
	h.syncDisk()
	h.confirmAppends(1)
	h.confirmAppends(2)
}

func (h *harness) buildDatagram(datagramType wire.Type, slot int, body []byte) []byte {
	header := wire.Header{Type: datagramType, Neighborhood: neighborhood, Epoch: 1, Slot: uint16(slot)}
	return wire.AppendTag(append(wire.AppendHeader(nil, header), body...), &h.linkKeys[slot%len(h.linkKeys)])
}

func (h *harness) buildReport(slot int, reportInterval uint32) []byte {
	return h.buildDatagram(wire.TypeReport, slot,
		wire.Report{Interval: reportInterval, Payload: make([]byte, h.sizes.Report)}.Append(nil))
}

func (h *harness) requireAcks(expected ...wire.Status) {
	h.Helper()
	if !slices.Equal(h.acks, expected) {
		h.Fatalf("acks are %v, expected %v", h.acks, expected)
	}
	h.acks = nil
}
