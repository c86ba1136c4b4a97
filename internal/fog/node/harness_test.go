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
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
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
	// slowDatagramTime is the airtime of a request and its answer at about 60 kbit/s.
	slowDatagramTime = 50 * time.Millisecond
)

var (
	meterAddress           = netip.MustParseAddrPort("192.0.2.1:9")
	secondCollectorAddress = netip.MustParseAddrPort("198.51.100.1:9")
	signingKey             = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// harness is a mesh of three replicas, or replicaCount, with one neighborhood. The embedded node is the leader.
type harness struct {
	testing.TB
	*node.Node
	nodes      []*node.Node
	stores     []*store.State
	deployment *deployment.Deployment
	timing     deployment.Timing
	sizes      scheme.Sizes
	members    []roster.Member
	// offsets holds the body of an upload of share offsets, by epoch.
	offsets map[uint16][]byte
	// linkKeys serve all replicas, which share one key.
	linkKeys []keys.Symmetric
	now      time.Duration
	// secondCollectorSize is the number of slots, from 0, at secondCollectorAddress.
	secondCollectorSize int
	replicaCount        uint32

	// The center's state.
	mesh   *rpc.MeshState
	config *rpc.NeighborhoodConfig
	state  *rpc.GroupState
	frozen *rpc.Frozen
	// clockNotices are those of all requests.
	clockNotices []*rpc.ClockNotice
	// isConfigDelayed leaves requests for the config unanswered.
	isConfigDelayed bool
	// isStateDelayed leaves requests for the state unanswered.
	isStateDelayed bool
	isCenterDown   bool
	// formerNeighborhood, unless it is 0, is one of another mesh whose records the nodes keep.
	formerNeighborhood uint32
	// isIncarnationStale makes the center refuse the next request of the leader, as after a restore.
	isIncarnationStale bool
	// isFreezeAnswered makes the center answer a freeze, without committing it.
	isFreezeAnswered bool
	// leaderEvidence, unless it is nil, answers each request that watches the mesh.
	leaderEvidence *rpc.LeaderEvidence

	// The radio is one queue without a limit, which each datagram to meterAddress occupies for datagramTime.
	datagramTime time.Duration
	deliveries   []delivery
	// alterEnvelope gets each envelope before its delivery. It may be nil.
	alterEnvelope func(sender uint32, envelope replica.Envelope)
	// queueExchange, if set, gets each exchange in place of answerExchange.
	queueExchange func(centerclient.Exchange)
	// isCutOff reports whether the datagrams of a replica to a slot are lost. It may be nil.
	isCutOff func(replica uint32, slot int) bool
	// respond gets each datagram that the radio delivers. It may be nil.
	respond func(header wire.Header, body []byte)

	// What the nodes have produced, and the test has not yet taken.
	acks    []wire.Status
	freezes []*rpc.Freeze
	counts  []*rpc.Count
	// takeoverRequestCount is the number of requests to lead from followers.
	takeoverRequestCount int
	// leadershipFieldCount is the number of leader reports and watched meshes in all requests.
	leadershipFieldCount int
}

type delivery struct {
	at   time.Duration
	data []byte
}

// newHarness returns a mesh at the close of interval, with every meter's offsets stored.
func newHarness(tb testing.TB, meterCount int, radio *rpc.Radio, options ...func(*harness)) *harness {
	random := rand.NewChaCha8([32]byte{})
	fogKey := schemetest.Must(keys.Generate(random))
	h := &harness{
		TB: tb, timing: deployment.DefaultTiming(), state: &rpc.GroupState{Revision: 1, SettledBefore: interval},
		replicaCount: 3, offsets: map[uint16][]byte{},
	}
	for _, apply := range options {
		apply(h)
	}
	h.deployment = &deployment.Deployment{
		ID: make([]byte, deployment.IDSize), Timing: h.timing,
		CenterSigningKey: deployment.Hex(signingKey[ed25519.SeedSize:]),
	}
	for slot := range meterCount {
		key := schemetest.Must(keys.Generate(random)).Public()
		h.members = append(h.members,
			roster.Member{ID: fmt.Sprint("m", slot), Key: key, EpochKey: keys.Public{9, byte(slot), byte(slot >> 8)}})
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
		Mesh:  &rpc.Mesh{Radio: radio},
		Fence: 1, Members: []*rpc.Member{{Incarnation: incarnation}},
	}
	for number := range h.replicaCount {
		h.mesh.Mesh.Replicas = append(h.mesh.Mesh.Replicas, number)
		config := node.Config{Node: number, Deployment: h.deployment, Key: fogKey}
		h.stores = append(h.stores, store.NewState())
		h.nodes = append(h.nodes, node.New(config, h.stores[number]))
	}
	h.Node = h.nodes[0]
	h.advanceTime(time.Second)
	for slot := range meterCount {
		h.HandleDatagram(h.getAddress(slot), h.buildOffsets(slot))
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
	context := signed.ComputeContext(h.deployment.ID)
	h.offsets[number] = append(make([]byte, h.sizes.Offsets), context[:wire.ContextPrefixSize]...)
	h.config.Epochs = append(h.config.Epochs, &rpc.EpochConfig{
		Roster: schemetest.Must(signed.MarshalBinary()), Grants: make([]byte, len(h.members)*centerlink.GrantSize),
	})
}

// advanceTime lets duration pass. Only the radio takes time.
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
		h.deliverDatagrams()
		for _, n := range h.nodes {
			output := n.Step()
			schemetest.Must(0, n.CheckInvariants())
			schemetest.Must(0, n.CheckMeterInvariants())
			h.applyOutput(n, output)
			if wakeAt = min(wakeAt, output.WakeAt); output.WakeAt < h.now {
				h.Fatalf("node %d wakes at %s, expected %s or later", n.Node, output.WakeAt, h.now)
			}
			hasOutput = hasOutput || output.Write != nil ||
				len(output.Datagrams)+len(output.Envelopes)+len(output.Exchanges) > 0
		}
	}
	if len(h.deliveries) > 0 {
		wakeAt = min(wakeAt, h.deliveries[0].at)
	}
	return wakeAt
}

func (h *harness) deliverDatagrams() {
	for ; len(h.deliveries) > 0 && h.deliveries[0].at <= h.now; h.deliveries = h.deliveries[1:] {
		if header, body, _ := wire.Split(h.deliveries[0].data); h.respond != nil {
			h.respond(header, body)
		}
	}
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
		if h.isCutOff != nil && h.isCutOff(n.Node, int(header.Slot)) {
			continue
		}
		if startAt := h.now; datagram.Address == meterAddress || datagram.Address == secondCollectorAddress {
			if len(h.deliveries) > 0 {
				startAt = h.deliveries[len(h.deliveries)-1].at
			}
			h.deliveries = append(h.deliveries, delivery{startAt + h.datagramTime, datagram.Data})
		}
	}
	for _, envelope := range output.Envelopes {
		if h.alterEnvelope != nil {
			h.alterEnvelope(n.Node, envelope)
		}
		h.nodes[envelope.Node].HandleEnvelope(n.Node, proto.CloneOf(envelope.Message))
	}
	for _, exchange := range output.Exchanges {
		if h.queueExchange != nil {
			h.queueExchange(exchange)
		} else {
			h.answerExchange(n, exchange)
		}
	}
}

// answerExchange plays a center that keeps its leader, and leaves freezes unanswered.
func (h *harness) answerExchange(n *node.Node, exchange centerclient.Exchange) {
	if h.isIncarnationStale && n == h.Node {
		h.isIncarnationStale = false
		n.HandleExchange(exchange.ID, &rpc.ExchangeResponse{StaleIncarnation: true})
		return
	}
	response := &rpc.ExchangeResponse{Incarnation: incarnation, NowUnixMs: h.getWallTime().UnixMilli()}
	h.clockNotices = append(h.clockNotices, exchange.Request.ClockNotices...)
	h.leadershipFieldCount += len(exchange.Request.LeaderReports) + len(exchange.Request.WatchedMeshes)
	if len(exchange.Request.WatchedMeshes) > 0 && h.leaderEvidence != nil {
		response.LeaderEvidence = []*rpc.LeaderEvidence{h.leaderEvidence}
	}
	for _, operation := range exchange.Request.Operations {
		result := &rpc.Result{State: h.state}
		switch kind := operation.Kind.(type) {
		case *rpc.Operation_GetConfig:
			if result.Config = h.config; h.isConfigDelayed {
				return
			}
		case *rpc.Operation_GetState:
			if h.isStateDelayed {
				return
			}
		case *rpc.Operation_GetFrozen:
			result.Frozen = h.frozen
		case *rpc.Operation_Lead:
			if n == h.Node {
				h.mesh.Members = kind.Lead.Members
			} else {
				h.takeoverRequestCount++
			}
		case *rpc.Operation_Freeze:
			if h.freezes = append(h.freezes, kind.Freeze); !h.isFreezeAnswered {
				return
			}
			result.Code = rpc.Code_CODE_TOO_EARLY
		case *rpc.Operation_Count:
			h.counts = append(h.counts, kind.Count)
		}
		response.Results = append(response.Results, result)
	}
	if h.isCenterDown {
		return
	}
	response.Assignment = &rpc.Assignment{
		Version: exchange.ID, Meshes: []*rpc.MeshState{h.mesh},
		CertificateKeys: [][]byte{h.deployment.CenterSigningKey},
		Neighborhoods:   []*rpc.AssignedNeighborhood{{Neighborhood: neighborhood, ConfigVersion: h.config.Version}},
	}
	for offset := uint32(1); offset < h.replicaCount; offset++ {
		peer := &rpc.FogPeer{Node: (n.Node + offset) % h.replicaCount}
		response.Assignment.Peers = append(response.Assignment.Peers, peer)
	}
	if h.formerNeighborhood != 0 {
		response.Assignment.FormerNeighborhoods = []*rpc.FormerNeighborhood{
			{Neighborhood: h.formerNeighborhood, Replicas: []uint32{3}},
		}
	}
	n.HandleExchange(exchange.ID, proto.CloneOf(response))
}

func (h *harness) buildDatagram(datagramType wire.Type, slot int, body []byte) []byte {
	header := wire.Header{Type: datagramType, Neighborhood: neighborhood, Epoch: 1, Slot: uint16(slot)}
	return h.authenticate(header, body)
}

func (h *harness) authenticate(header wire.Header, body []byte) []byte {
	key := &h.linkKeys[int(header.Slot)%len(h.linkKeys)]
	return wire.AppendTag(append(wire.AppendHeader(nil, header), body...), key)
}

func (h *harness) buildOffsets(slot int) []byte {
	return h.buildDatagram(wire.TypeOffsets, slot, h.offsets[1])
}

func (h *harness) buildReport(slot int, reportInterval uint32) []byte {
	return h.buildDatagram(wire.TypeReport, slot,
		wire.Report{Interval: reportInterval, Payload: make([]byte, h.sizes.Report)}.Append(nil))
}

// answerDatagram plays a live meter that has the newest of the requested reports.
func (h *harness) answerDatagram(header wire.Header, body []byte) {
	if header.Type != wire.TypeReportRequest {
		return
	}
	request := schemetest.Must(wire.ParseReportRequest(body))
	answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
	if request.IsEcho() {
		answer.Time = h.getWallTime()
	} else if request.OwnCount > 0 {
		answer.Reports = []wire.Report{{Interval: request.Interval, Payload: make([]byte, h.sizes.Report)}}
	}
	header.Type = wire.TypeAnswer
	h.HandleDatagram(h.getAddress(int(header.Slot)), h.authenticate(header, answer.Append(nil)))
}

func (h *harness) getAddress(slot int) netip.AddrPort {
	if slot < h.secondCollectorSize {
		return secondCollectorAddress
	}
	return meterAddress
}

// answerSlotsBelow returns a value of respond under which the meters from slot end on are dark.
func (h *harness) answerSlotsBelow(end int) func(wire.Header, []byte) {
	return func(header wire.Header, body []byte) {
		if int(header.Slot) < end {
			h.answerDatagram(header, body)
		}
	}
}

// runUntil calls sendTraffic, which may be nil, every 100 ms until isDone, and returns the time since the close.
func (h *harness) runUntil(isDone func() bool, sendTraffic func()) time.Duration {
	h.Helper()
	for ; !isDone(); h.advanceTime(100 * time.Millisecond) {
		if h.now >= closeAt+h.timing.Interval {
			h.Fatalf("the condition is false after %s, with %d freezes and %d counts",
				h.timing.Interval, len(h.freezes), len(h.counts))
		}
		if sendTraffic != nil {
			sendTraffic()
		}
	}
	return h.now - closeAt
}

func (h *harness) hasFreeze() bool { return len(h.freezes) > 0 }

func (h *harness) hasCount() bool { return len(h.counts) > 0 }

// requireTimelyFreeze runs until the first freeze, which must have includedCount meters and follow no count.
func (h *harness) requireTimelyFreeze(includedCount int, sendTraffic func()) {
	h.Helper()
	elapsed := h.runUntil(h.hasFreeze, sendTraffic)
	if count := slotset.Set(h.freezes[0].Included).Count(); count != includedCount || h.hasCount() ||
		elapsed > h.timing.WithholdDelay() {
		h.Errorf("a freeze of %d meters after %s and %d counts, expected %d meters within %s and no count",
			count, elapsed, len(h.counts), includedCount, h.timing.WithholdDelay())
	}
}

func (h *harness) requireAcks(expected ...wire.Status) {
	h.Helper()
	if !slices.Equal(h.acks, expected) {
		h.Fatalf("acks are %v, expected %v", h.acks, expected)
	}
	h.acks = nil
}
