//go:build version2

package node_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// These tests script the center and the meters, so that they can send what correct ones never do.
// Package simtest runs whole clusters.

const (
	neighborhood = 7
	interval     = 1_000_000
	meterCount   = 20
	incarnation  = 5
	// closeAt is the monotonic time at which interval closes.
	closeAt = time.Minute
)

var (
	meterAddress = netip.MustParseAddrPort("192.0.2.1:9")
	signingKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// harness is a mesh of three replicas with one neighborhood. The embedded node is the leader.
type harness struct {
	testing.TB
	*node.Node
	nodes      []*node.Node
	deployment *deployment.Deployment
	timing     deployment.Timing
	sizes      scheme.Sizes
	members    []roster.Member
	// linkKeys serve all replicas, which share one key.
	linkKeys []keys.Symmetric
	now      time.Duration

	// The center's state.
	mesh   *rpc.MeshState
	config *rpc.NeighborhoodConfig
	state  *rpc.GroupState
	frozen *rpc.Frozen
	// isConfigDelayed leaves requests for the config unanswered.
	isConfigDelayed bool
	isCenterDown    bool

	// respond gets each datagram to a meter. It may be nil.
	respond func(header wire.Header, body []byte)

	// What the nodes have produced, and the test has not yet taken.
	acks      []wire.Status
	freezes   []*rpc.Freeze
	withholds []*rpc.Withhold
}

// newHarness returns a mesh at the close of interval, with every meter's offsets stored.
func newHarness(tb testing.TB, meterCount int, radio *rpc.Radio) *harness {
	random := rand.NewChaCha8([32]byte{})
	fogKey := schemetest.Must(keys.Generate(random))
	h := &harness{
		TB: tb, timing: deployment.DefaultTiming(), state: &rpc.GroupState{Revision: 1, SettledBefore: interval},
	}
	h.deployment = &deployment.Deployment{
		ID: make([]byte, deployment.IDSize), Timing: h.timing,
		CenterSigningKey: deployment.Hex(signingKey[ed25519.SeedSize:]),
	}
	for slot := range meterCount {
		key := schemetest.Must(keys.Generate(random)).Public()
		h.members = append(h.members,
			roster.Member{ID: fmt.Sprint("m", slot), Key: key, EpochKey: keys.Public{9, byte(slot)}})
		h.linkKeys = append(h.linkKeys,
			wire.DeriveLinkKey(schemetest.Must(fogKey.Agree(key)), h.deployment.ID, key, fogKey.Public()))
	}
	route := &roster.Route{
		Neighborhood: neighborhood, Version: 1,
		Replicas: []roster.Endpoint{{Address: meterAddress, Key: fogKey.Public()}},
	}
	schemetest.Must(0, route.Sign(h.deployment.ID, signingKey))
	h.config = &rpc.NeighborhoodConfig{Route: schemetest.Must(route.MarshalBinary())}
	h.addEpoch(interval - 1)
	h.mesh = &rpc.MeshState{
		Mesh:  &rpc.Mesh{Replicas: []uint32{0, 1, 2}, Radio: radio},
		Fence: 1, Members: []*rpc.Member{{Incarnation: incarnation}},
	}
	for _, number := range h.mesh.Mesh.Replicas {
		config := node.Config{Node: number, Deployment: h.deployment, Key: fogKey}
		h.nodes = append(h.nodes, node.New(config, store.NewState()))
	}
	h.Node = h.nodes[0]
	h.advanceTime(time.Second)
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildOffsets(slot))
	}
	h.advanceTime(closeAt - h.now)
	h.requireAcks(slices.Repeat([]wire.Status{wire.StatusOffsetsStored}, meterCount)...)
	return h
}

// addEpoch adds the next epoch to the center's config.
func (h *harness) addEpoch(firstInterval uint32) {
	h.config.Version++
	number := uint16(h.config.Version)
	signed := schemetest.Must(roster.New(roster.Spec{
		Neighborhood: neighborhood, NeighborhoodID: "n7", Epoch: number, Version: number, Scheme: scheme.ElGamal,
		FirstInterval: firstInterval, ExpiryInterval: interval + 100, Members: h.members,
	}, rand.NewChaCha8([32]byte{byte(number)})))
	_, signer := trust.SelfCertify(signingKey)
	schemetest.Must(0, signed.Sign(h.deployment, signer))
	h.sizes = schemetest.Must(schemes.NewEpoch(signed.SchemeParams(h.deployment))).Sizes()
	h.config.Epochs = append(h.config.Epochs, &rpc.EpochConfig{
		Roster: schemetest.Must(signed.MarshalBinary()), Grants: make([]byte, len(h.members)*centerlink.GrantSize),
	})
}

// advanceTime lets duration pass. Networks and disks take no time.
func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; ; {
		wakeAt := h.runSteps()
		if h.now == end {
			return
		}
		h.now = min(end, max(wakeAt, h.now+time.Millisecond))
	}
}

// runSteps carries out the nodes' output until they have none, and returns the next wake time.
func (h *harness) runSteps() (wakeAt time.Duration) {
	for _, n := range h.nodes {
		n.SetTime(h.getWallTime(), h.now)
	}
	for hasOutput := true; hasOutput; {
		hasOutput, wakeAt = false, h.now+h.timing.Interval
		for _, n := range h.nodes {
			output := n.Step()
			h.applyOutput(n, output)
			wakeAt = min(wakeAt, output.WakeAt)
			hasOutput = hasOutput || output.Write != nil ||
				len(output.Datagrams)+len(output.Envelopes)+len(output.Exchanges) > 0
		}
	}
	return wakeAt
}

func (h *harness) getWallTime() time.Time { return h.timing.CloseTime(interval).Add(h.now - closeAt) }

func (h *harness) applyOutput(n *node.Node, output node.Output) {
	if output.Write != nil {
		n.HandleSynced()
	}
	for _, datagram := range output.Datagrams {
		header, body, _ := wire.Split(datagram.Data)
		if ack, err := wire.ParseAck(body); header.Type == wire.TypeAck && err == nil {
			h.acks = append(h.acks, ack.Status)
		}
		if h.respond != nil {
			h.respond(header, body)
		}
	}
	for _, envelope := range output.Envelopes {
		h.nodes[envelope.Node].HandleEnvelope(n.Node, proto.CloneOf(envelope.Message))
	}
	for _, exchange := range output.Exchanges {
		h.answerExchange(n, exchange)
	}
}

// answerExchange plays a center that keeps its leader, and leaves freezes and withholdings unanswered.
func (h *harness) answerExchange(n *node.Node, exchange node.Exchange) {
	response := &rpc.ExchangeResponse{Incarnation: incarnation, NowUnixMs: h.getWallTime().UnixMilli()}
	for _, operation := range exchange.Request.Operations {
		result := &rpc.Result{State: h.state}
		switch kind := operation.Kind.(type) {
		case *rpc.Operation_GetConfig:
			if result.Config = h.config; h.isConfigDelayed {
				return
			}
		case *rpc.Operation_GetFrozen:
			result.Frozen = h.frozen
		case *rpc.Operation_Lead:
			if n == h.Node {
				h.mesh.Members = kind.Lead.Members
			}
		case *rpc.Operation_Freeze:
			h.freezes = append(h.freezes, kind.Freeze)
			return
		case *rpc.Operation_Withhold:
			h.withholds = append(h.withholds, kind.Withhold)
			return
		}
		response.Results = append(response.Results, result)
	}
	if h.isCenterDown {
		return
	}
	response.Assignment = &rpc.Assignment{
		Version: exchange.ID, Meshes: []*rpc.MeshState{h.mesh},
		Neighborhoods: []*rpc.AssignedNeighborhood{{Neighborhood: neighborhood, ConfigVersion: h.config.Version}},
		Peers:         []*rpc.FogPeer{{Node: (n.Node + 1) % 3}, {Node: (n.Node + 2) % 3}},
	}
	n.HandleExchange(exchange.ID, proto.CloneOf(response))
}

func (h *harness) buildDatagram(datagramType wire.Type, slot int, body []byte) []byte {
	header := wire.Header{Type: datagramType, Neighborhood: neighborhood, Epoch: 1, Slot: uint16(slot)}
	return wire.AppendTag(append(wire.AppendHeader(nil, header), body...), &h.linkKeys[slot%len(h.linkKeys)])
}

func (h *harness) buildOffsets(slot int) []byte {
	return h.buildDatagram(wire.TypeOffsets, slot, make([]byte, h.sizes.Offsets))
}

func (h *harness) buildReport(slot int, reportInterval uint32) []byte {
	return h.buildDatagram(wire.TypeReport, slot,
		wire.Report{Interval: reportInterval, Payload: make([]byte, h.sizes.Report)}.Append(nil))
}

// answerDatagram plays a live meter that has its report.
func (h *harness) answerDatagram(header wire.Header, body []byte) {
	switch slot := int(header.Slot); header.Type {
	case wire.TypeReportRequest:
		h.HandleDatagram(meterAddress, h.buildReport(slot, schemetest.Must(wire.ParseReportRequest(body)).Interval))
	case wire.TypeProbe:
		reply := wire.ProbeReply{Nonce: schemetest.Must(wire.ParseProbe(body)).Nonce, Time: h.getWallTime()}
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeProbeReply, slot, reply.Append(nil)))
	default:
	}
}

// runUntilProposal calls sendTraffic every 100 ms until the leader proposes a freeze or a
// withholding, and returns the time since the close.
func (h *harness) runUntilProposal(sendTraffic func()) time.Duration {
	h.Helper()
	for ; len(h.freezes)+len(h.withholds) == 0; h.advanceTime(100 * time.Millisecond) {
		if h.now > closeAt+h.timing.Interval {
			h.Fatalf("no proposal within %s", h.timing.Interval)
		}
		sendTraffic()
	}
	return h.now - closeAt
}

func (h *harness) requireAcks(expected ...wire.Status) {
	h.Helper()
	if !slices.Equal(h.acks, expected) {
		h.Fatalf("acks are %v, expected %v", h.acks, expected)
	}
	h.acks = nil
}
