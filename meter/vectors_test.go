package meter_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var updateVectors = flag.Bool("update", false, "rewrite the vectors in ../docs/vectors")

type object = map[string]any

// secondInterval is the one whose datagrams are scripted, so that no timer decides their order.
const secondInterval = firstInterval + 1

// recorder is the random source of one meter, and collects its test vector.
type recorder struct {
	*device
	group               *group
	entropy             *rand.ChaCha8
	record              meter.EnrollmentRecord
	signatureRandomness deployment.Hex
	transcript          []object
}

func (r *recorder) Read(data []byte) (int, error) {
	size, err := r.entropy.Read(data)
	if size == len(keys.SignatureRandomness{}) {
		r.signatureRandomness = bytes.Clone(data)
	}
	return size, err
}

// addDatagram appends to the transcript. direction is "from" or "to".
func (r *recorder) addDatagram(direction, peer string, datagram []byte) {
	r.transcript = append(r.transcript, object{
		direction: peer, "type": wire.GetType(datagram).String(), "udp_payload": deployment.Hex(datagram),
	})
}

func (r *recorder) addRouted(header wire.Header, datagram []byte) {
	if header.Type.IsFromMeter() {
		r.addDatagram("to", "fog", datagram)
	} else {
		r.addDatagram("from", "fog", datagram)
	}
}

// runUntilTimer runs until the meter sends a datagram.
func (r *recorder) runUntilTimer(name string) {
	r.addEvent(name, object{})
	for entryCount := len(r.transcript); len(r.transcript) == entryCount; {
		r.network.runFor(hopDelay)
	}
}

func (r *recorder) addEvent(name string, fields object) {
	fields["event"] = name
	r.transcript = append(r.transcript, fields)
}

func (r *recorder) addClockEvent() {
	r.addEvent("clock", object{"unix_ms": r.getTime().Wall.UnixMilli()})
}

func (r *recorder) addReading(interval uint32) {
	r.addClockEvent()
	reading := r.makeReading(interval)
	fields := object{"interval": interval, "wh": reading.Wh}
	if reading.Varh != nil {
		fields["varh"] = *reading.Varh
	}
	r.addEvent("reading", fields)
	requireNoError(r.recordReading(reading))
}

func (r *recorder) deliverFromFog(datagramType wire.Type, body []byte) {
	datagram := r.group.makeFogDatagram(r.device, 0, firstInterval, datagramType, body)
	r.addDatagram("from", "fog", datagram)
	r.receiveDatagram(datagram)
}

func (r *recorder) deliverRequest(request wire.ReportRequest) {
	request.Sequence, request.Generation = uint32(0x01020300+len(r.transcript)), r.group.server.Generation()
	r.deliverFromFog(wire.TypeReportRequest, request.Append(nil))
}

func (r *recorder) deliverAck(status wire.Status, pollDelay uint8) {
	r.deliverFromFog(wire.TypeAck, wire.Ack{
		Interval: secondInterval, Status: status, EarlierCount: 1, Generation: r.group.server.Generation(),
		RoundTime: 10, SendDelay: 7, PollDelay: pollDelay,
	}.Append(nil))
}

// deliverDiagnosis sends each query about the first interval.
func (r *recorder) deliverDiagnosis(included slotset.Set, grant []byte) {
	const nonce = 0x0102030405060708
	nonceHash := scheme.Challenge{Nonce: nonce}.ComputeInput().NonceHash
	for _, request := range []wire.DiagnosisRequest{
		{Query: wire.QueryDiagnostic, Interval: secondInterval, NonceHash: nonceHash},
		{Query: wire.QueryDiagnosticAndOffsets, Interval: firstInterval, NonceHash: nonceHash},
		{Query: wire.QueryPadDigests, Interval: firstInterval, Nonce: nonce, Grant: grant},
		{Query: wire.QueryShares, Interval: firstInterval, Nonce: nonce, GroupSize: 32, Slots: included},
		{Query: wire.QueryConfirmation, Interval: firstInterval, Nonce: nonce, Slots: included},
		{Query: wire.QueryConfirmation, Interval: firstInterval},
		{Query: wire.QueryConfirmation, Interval: secondInterval + 1},
		{Query: wire.QueryOpening, Interval: firstInterval, Nonce: nonce},
	} {
		request.ID, request.Sequence = uint32(request.Query), uint32(len(r.transcript))
		r.deliverFromFog(wire.TypeDiagnosisRequest, request.Append(nil))
	}
}

// runRequests takes the second interval of a meter without a topology through every kind of request.
func (r *recorder) runRequests(isHolder bool) {
	r.addClockEvent()
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval})
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval, OwnCount: 1})
	r.addReading(secondInterval)
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval, OwnCount: 2, RelayedCount: wire.MaxBundleCount})
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval + 1, OwnCount: 1})
	if isHolder {
		r.addClockEvent()
		r.deliverAck(wire.StatusReceipt, 1)
	}
	if r.deliverAck(wire.StatusReceipt, 0); isHolder {
		r.runUntilTimer("poll_timer")
	}
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval + 1, OwnCount: 2})
	r.deliverAck(wire.StatusIncluded, 0)
	r.deliverRequest(wire.ReportRequest{Interval: secondInterval, OwnCount: 1})
}

// runRelay hands reports from child, and the meter's own, to parent. Then it serves them as a head.
func (r *recorder) runRelay(parent, child *device, reports wire.Bundle) {
	names := r.observeNeighbors(parent, child)
	deliver := func(neighbor *device, datagramType wire.Type, end uint16, reports wire.Bundle) {
		header, _ := r.group.makeHeader(r.group.getLatestRoster(), neighbor, secondInterval)
		header.Type = datagramType
		handoff := wire.Handoff{Interval: secondInterval, End: end, Reports: reports}
		datagram := handoff.Append(wire.AppendHeader(nil, header))
		r.addDatagram("from", names[neighbor.address], datagram)
		r.receiveFrom(neighbor.address, datagram)
	}
	r.setParent(parent.address)
	r.addEvent("parent", object{"has_parent": true})
	r.addReading(secondInterval)
	deliver(child, wire.TypeHandoff, 10, reports.Slice(0, 10))
	deliver(child, wire.TypeHandoff, 11, reports.Slice(9, 2))
	for _, end := range []uint16{10, 12} {
		r.runUntilTimer("handoff_timer")
		deliver(parent, wire.TypeHandoffAck, end, nil)
	}
	deliver(child, wire.TypeHandoff, 11, reports.Slice(9, 2))
	request := wire.ReportRequest{Interval: secondInterval, OwnCount: 1, RelayedCount: wire.MaxBundleCount}
	r.deliverRequest(request)
	r.setParent(netip.AddrPort{})
	r.addEvent("parent", object{"has_parent": false})
	r.deliverRequest(request)
	request.OwnCount, request.Cursor = 0, 10
	r.deliverRequest(request)
	request.RelayedCount, request.Cursor = wire.MaxFetchCount, 0
	r.deliverRequest(request)
	r.runPackedRelay(parent, child, reports)
	r.network.observeOutput = nil
}

// runPackedRelay continues with neighbors that take packed bundles. The meter's final ack comes through its parent.
func (r *recorder) runPackedRelay(parent, child *device, reports wire.Bundle) {
	deliver := func(name string, neighbor *device, datagram []byte) {
		r.addDatagram("from", name, datagram)
		r.receiveFrom(neighbor.address, datagram)
	}
	makeHeader := func(d *device, datagramType wire.Type) wire.Header {
		header, _ := r.group.makeHeader(r.group.getLatestRoster(), d, secondInterval)
		header.Type = datagramType
		return header
	}
	makeAck := func(d *device) wire.Entry {
		ack := wire.Ack{
			Interval: secondInterval, Status: wire.StatusIncluded, EarlierCount: 1,
			Generation: r.group.server.Generation(), RoundTime: 10, SendDelay: makeHeader(d, 0).Slot,
		}
		return wire.Entry{Datagram: r.group.makeFogDatagram(d, 0, firstInterval, wire.TypeAck, ack.Append(nil))}
	}
	offer := wire.AppendHeader(nil, makeHeader(child, wire.TypeHandoff).AddOffer())
	deliver("child", child, wire.Handoff{Interval: secondInterval}.Append(offer))
	poll := wire.AppendRelayedPoll(wire.AppendHeader(nil, makeHeader(child, wire.TypePoll)), []uint32{firstInterval})
	entries := []wire.Entry{{Datagram: wire.AppendTag(poll, r.group.deriveRelayKey(child))}}
	for report := range reports.Slice(0, 4).All() {
		entries = append(entries, wire.Entry{Datagram: report})
	}
	for _, end := range []uint16{6, 5} { // The first has a gap.
		handoff := wire.PackedHandoff{Interval: secondInterval, End: end, Entries: entries}
		deliver("child", child, handoff.Encode())
	}
	for _, fetch := range []wire.Fetch{
		{}, {ReportRequest: wire.ReportRequest{OwnCount: 1}}, {NameEnd: 13, Entries: []wire.Entry{makeAck(child)}},
	} {
		fetch.ReportRequest = wire.ReportRequest{
			Sequence: uint32(len(r.transcript)), Interval: secondInterval, Generation: r.group.server.Generation(),
			OwnCount: fetch.OwnCount, RelayedCount: wire.MaxFetchedBundles,
		}
		r.deliverFromFog(wire.TypeFetch, fetch.Append(nil))
	}

	r.setParent(parent.address)
	r.addEvent("parent", object{"has_parent": true})
	r.network.observeOutput = func(d *device, datagram meter.Datagram) { // The path update to the child is left out.
		if d == r.device && datagram.Address == parent.address {
			r.addDatagram("to", "parent", datagram.Data)
		}
	}
	r.runUntilTimer("handoff_timer")
	r.observeNeighbors(parent, child)
	ack := wire.PathAck{
		Interval: secondInterval, State: wire.PathRooted, Head: makeHeader(parent, wire.TypeHandoffAck),
		Path: []uint16{0x1234},
	}
	deliver("parent", parent, ack.Encode())
	deliver("child", child, wire.PackedHandoff{Interval: secondInterval, End: 5}.Encode())
	childID := sha256.Sum256(new(child.address.Addr().As16())[:])
	for _, query := range []wire.ParentQuery{ // Only the last matches.
		{MaxPathLength: 2}, {MaxPathLength: 1, AvoidedID: binary.BigEndian.Uint16(childID[:])},
		{MaxPathLength: 2, AvoidedID: binary.BigEndian.Uint16(childID[:]), IsForElected: true},
		{MaxPathLength: 2, AvoidedID: binary.BigEndian.Uint16(childID[:])},
	} {
		query.Interval = secondInterval
		deliver("child", child, query.Encode())
	}
	deliver("parent", parent, wire.Advertisement{Interval: secondInterval}.Encode())
	forward := wire.Forward{HopLimit: 3}
	for _, d := range r.network.devices[58:64] { // The last two have no route.
		forward.Entries = append(forward.Entries, makeAck(d))
	}
	forward.Entries = append(forward.Entries, makeAck(r.device))
	deliver("parent", parent, forward.Encode())
	r.setParent(netip.AddrPort{})
	r.addEvent("parent", object{"has_parent": false})
}

func (r *recorder) observeNeighbors(parent, child *device) (names map[netip.AddrPort]string) {
	names = map[netip.AddrPort]string{parent.address: "parent", child.address: "child"}
	r.network.observeOutput = func(d *device, datagram meter.Datagram) {
		if d == r.device && datagram.IsLinkLocal {
			r.addDatagram("to", names[datagram.Address], datagram.Data)
		}
	}
	return names
}

// makeRelayedReports has devices report the second interval, and returns what their handoffs would carry.
func (g *group) makeRelayedReports(devices []*device) (reports wire.Bundle) {
	g.network.observeOutput = func(d *device, datagram meter.Datagram) {
		reports = append(reports, wire.AppendTag(wire.StripTag(datagram.Data), g.deriveRelayKey(d))...)
	}
	for _, d := range devices {
		requireNoError(d.recordReading(d.makeReading(secondInterval)))
	}
	g.network.observeOutput = nil
	return reports
}

// recordTranscripts runs key setup and two intervals of 70 meters. Three have no reading in the first, and one has
// been removed. It returns the traffic of an ordinary meter, a holder and a relay.
func recordTranscripts(t *testing.T) object {
	n := newNetwork(t)
	n.jitter = 0
	g := n.addGroup(scheme.ElGamal, n.addDevices(70))
	g.amendRoster(roster.Amendment{Interval: firstInterval, Remove: []string{"m69"}})
	r := g.getLatestRoster()
	otherSlots := slices.Collect(makeSet(69, r.Committee...).All())
	slots, absentSlots := []int{otherSlots[0], slices.Min(r.Committee), otherSlots[1]}, []int{otherSlots[1], 55, 56, 69}
	slices.Sort(absentSlots)
	included, recorders := makeSet(70, absentSlots...), map[*device]*recorder{}
	for slot, d := range n.devices[:69] {
		recorders[d] = &recorder{
			device: d, group: g, entropy: rand.NewChaCha8([32]byte{2, byte(slot)}),
			record: requireValue(meter.LoadEnrollmentRecord(d.storage)),
		}
		d.random = recorders[d]
	}
	observe := func(d *device, header wire.Header, datagram []byte) { recorders[d].addRouted(header, datagram) }
	n.observe = observe
	relay := recorders[n.devices[slots[2]]]
	relay.topology = new(fixedParent)
	for slot := range makeSet(69, 55, 56).All() {
		recorders[n.devices[slot]].addClockEvent()
		n.devices[slot].startMeter()
	}
	// The announcement after a start has a random time, and is left out.
	n.runFor(n.timing.Interval / 2)
	n.observe = nil
	for slot := range included.All() {
		requireNoError(n.devices[slot].callMeter(n.devices[slot].Tick))
	}
	n.runUntil(firstInterval, 0)
	n.observe = observe
	for slot := range included.All() {
		recorders[n.devices[slot]].addReading(firstInterval)
	}
	n.runFor(n.timing.RadioTimeout())
	g.checkTotal(firstInterval, 66)

	context, secrets := r.ComputeContext(n.deployment.ID), g.deriveCenterSecrets(r)
	setHash := centerlink.HashIncludedSet(context, r.ListEpochKeys(), included)
	g.isDown = allDown
	for _, slot := range slots[:2] {
		grant := centerlink.SealGrant(secrets.Meters[slot], context, slot, secrets.Scale)
		recorders[n.devices[slot]].deliverDiagnosis(included, grant)
	}
	n.runUntil(secondInterval, 0)
	recorders[n.devices[slots[0]]].runRequests(false)
	// The neighbors are scripted, so the relay's datagrams must not reach their meters.
	parent, child := n.devices[57], n.devices[58]
	reports := g.makeRelayedReports(n.devices[58:69])
	parent.isDark, child.isDark = true, true
	relay.runRelay(parent, child, reports)
	n.runUntil(secondInterval, n.timing.Burst()) // The holder comes last, because its poll follows the deadline.
	recorders[n.devices[slots[1]]].runRequests(true)

	var meters []object
	for _, slot := range slots {
		d := recorders[n.devices[slot]]
		meters = append(meters, d.makeVector(slot, d == relay))
	}
	return object{
		"deployment": makeDeploymentVector(n),
		"epoch":      g.makeEpochVector(),
		"interval": object{
			"number": firstInterval, "absent_slots": absentSlots, "set_hash": deployment.Hex(setHash[:]),
		},
		"neighbors": object{"parent": parent.address.Addr(), "child": child.address.Addr()},
		"meters":    meters, "certificate_with_succession": makeSuccessionVector(n),
	}
}

// makeVector returns the keys and the transcript of the meter in slot.
func (r *recorder) makeVector(slot int, isRelay bool) object {
	g, latest := r.group, r.group.getLatestRoster()
	secrets, context := g.deriveCenterSecrets(latest), latest.ComputeContext(g.network.deployment.ID)
	authorizationKey := centerlink.DeriveAuthorizationKey(secrets.Meters[slot], context)
	return object{
		"private_key": deployment.Hex(r.secret.Bytes()), "public_key": r.key,
		"epoch_private_key": deployment.Hex(r.firstEpochKey.Bytes()), "enrollment_record": r.record,
		"next_epoch_key": r.nextKey, "signature_randomness": r.signatureRandomness,
		"slot": slot, "committee_index": slices.Index(latest.Committee, slot), "is_relay": isRelay,
		"link_key":          deployment.Hex(g.getLinkKey(r.device, 0)[:]),
		"relay_key":         deployment.Hex(g.deriveRelayKey(r.device)[:]),
		"center_secret":     deployment.Hex(secrets.Meters[slot][:]),
		"authorization_key": deployment.Hex(authorizationKey[:]), "transcript": r.transcript,
	}
}

func (g *group) makeEpochVector() object {
	r := g.getLatestRoster()
	context, secrets := r.ComputeContext(g.network.deployment.ID), g.deriveCenterSecrets(r)
	return object{
		"route": deployment.Hex(g.route), "neighborhood": r.Neighborhood, "epoch": r.Epoch, "roster_version": r.Version,
		"scheme": r.Scheme.String(), "context": deployment.Hex(context[:]),
		"scale_seed": deployment.Hex(secrets.Scale[:]),
	}
}

func makeDeploymentVector(n *network) object {
	return object{
		"id":                   n.deployment.ID,
		"root":                 object{"threshold": n.deployment.Root.Threshold, "keys": n.deployment.Root.Keys},
		"interval_s":           n.timing.Interval.Seconds(),
		"center_signing_key":   n.deployment.CenterSigningKey,
		"center_agreement_key": n.deployment.CenterAgreementKey,
	}
}

// makeSuccessionVector returns a certificate of format 2 under the deployment's root.
func makeSuccessionVector(n *network) object {
	successorKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{3}, ed25519.SeedSize))
	certificate := n.authority.Certificate
	certificate.Signatures = nil
	certificate.Succession = &trust.Succession{Root: trust.NewSingleKeyRoot(trust.GetPublicKey(successorKey))}
	requireNoError(certificate.Sign(n.deployment.Root, n.authority.Key))
	requireNoError(certificate.Sign(n.deployment.Root, successorKey))
	requireNoError(certificate.Verify(n.deployment.Root, certificate.NotAfter))
	successorID := certificate.GetSuccessorID()
	return object{
		"certificate": deployment.Hex(certificate.Append(nil)), "rank": certificate.GetRank(),
		"successor_root_id": deployment.Hex(successorID[:]),
	}
}

func TestProtocolVectorsAreCurrent(t *testing.T) {
	checkVectors(t, "../docs/vectors/protocol.json", recordTranscripts(t))
}

func checkVectors(t *testing.T, vectorsPath string, vectors object) {
	t.Helper()
	actual := append(requireValue(json.MarshalIndent(vectors, "", "  ")), '\n')
	if *updateVectors {
		requireNoError(os.WriteFile(vectorsPath, actual, 0o644))
	}
	if diff := cmp.Diff(string(requireValue(os.ReadFile(vectorsPath))), string(actual)); diff != "" {
		t.Errorf("the meter link differs from %s, on which firmware depends (-committed +actual):\n%s",
			vectorsPath, diff)
	}
}
