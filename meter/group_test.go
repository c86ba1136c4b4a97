package meter_test

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// group is a stub for one neighborhood's replicas and its part of the center.
type group struct {
	network  *network
	number   uint32
	fogKeys  []*keys.Private
	linkKeys map[link]keys.Symmetric
	isDown   [4]bool
	link     roster.Link
	meshKey  *keys.Private

	route        []byte
	routeVersion uint32
	nodes        []uint32
	reportSizes  map[*roster.Roster]int
	rosters      []*roster.Roster
	server       *rostersync.Server

	// forwards holds the forward routes that outlast a change of the rosters.
	forwards map[keys.Public][]byte
	// ignoresCapabilities makes the sync replies those of cluster version 4.
	ignoresCapabilities bool
	ignoresStatements   bool
	// skew is the error of the time section.
	skew time.Duration
	// medianSkew, if set, is the error of the meters' time in that section.
	medianSkew *time.Duration
	// checkTime, if set, returns the status of a report that is too early, or 0.
	checkTime func(interval uint32) wire.Status
	// clockErrors has the error in each clock notice.
	clockErrors []time.Duration
	// alterBody, if set, replaces each body before it is authenticated.
	alterBody func(d *device, body []byte) []byte
	// status, if set, is the reply to every report and poll. The stub then sends no request.
	status wire.Status
	// schedule has the times that every ack assigns.
	schedule wire.Ack
	// sequence is that of the last request.
	sequence  uint32
	offsets   map[messageID][]byte // by epoch
	reports   map[messageID][]byte // acked payloads, by interval
	responses map[messageID][]byte // by interval
}

type link struct {
	device *device
	node   uint32
}

type messageID struct {
	device *device
	number uint32
}

// addGroup enrolls devices in a new neighborhood, and gives its route to those
// that have none.
func (n *network) addGroup(id scheme.ID, devices []*device) *group {
	g := &group{
		network: n, number: uint32(len(n.groups) + 7), linkKeys: map[link]keys.Symmetric{},
		reportSizes: map[*roster.Roster]int{},
		offsets:     map[messageID][]byte{}, reports: map[messageID][]byte{}, responses: map[messageID][]byte{},
	}
	n.groups[g.number] = g
	for range g.isDown {
		g.fogKeys = append(g.fogKeys, requireValue(keys.Generate(n.entropy)))
	}
	g.meshKey = requireValue(keys.Generate(n.entropy))
	g.setRoute(0, 1, 2)
	g.rotateEpoch(id, firstInterval, devices)
	for _, d := range devices {
		if d.route == nil {
			d.route = g.route
		}
	}
	return g
}

// startGroup runs a new neighborhood of meterCount meters through key setup.
func (n *network) startGroup(id scheme.ID, meterCount int) *group {
	devices := n.addDevices(meterCount)
	g := n.addGroup(id, devices)
	for _, d := range devices {
		d.startMeter()
	}
	n.runFor(n.timing.Interval / 3)
	for _, d := range devices {
		if !d.IsSetUp() {
			n.t.Fatalf("meter %s is not set up; events: %v", d.id, d.events)
		}
	}
	return g
}

func (g *group) setRoute(nodes ...uint32) {
	g.routeVersion, g.nodes = g.routeVersion+1, nodes
	route := roster.Route{Neighborhood: g.number, Version: g.routeVersion, Link: g.link, MeshKey: g.meshKey.Public()}
	route.KeySerial = g.network.deployment.GetCenterKeys().Serial
	for _, node := range nodes {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(7000+node))
		route.Replicas = append(route.Replicas, roster.Endpoint{
			Node: node, Address: address, Key: g.fogKeys[node].Public(),
		})
	}
	requireNoError(route.Sign(g.network.deployment.ID, g.network.signingKey))
	g.route = requireValue(route.MarshalBinary())
	g.serveRosters(g.rosters...)
}

func (g *group) deriveCenterSecrets(r *roster.Roster) scheme.CenterSecrets {
	n := g.network
	secrets := make([]keys.Secret, len(r.Members))
	for slot, key := range r.ListEpochKeys() {
		if r.CanReport(slot) {
			secrets[slot] = requireValue(n.centerKey.Agree(key))
		}
	}
	return scheme.CenterSecrets{
		PaillierKey: n.paillierKey,
		Meters:      secrets,
		Scale:       centerlink.DeriveScaleSeed(n.centerKey, r.ComputeContext(n.deployment.ID)),
	}
}

func (g *group) serveRosters(rosters ...*roster.Roster) {
	var epochs []rostersync.Epoch
	for _, r := range rosters {
		epoch, secrets := rostersync.Epoch{Roster: r}, g.deriveCenterSecrets(r)
		for slot, secret := range secrets.Meters {
			grant := centerlink.SealGrant(secret, r.ComputeContext(g.network.deployment.ID), slot, secrets.Scale)
			if !r.CanReport(slot) {
				clear(grant)
			}
			epoch.Grants = append(epoch.Grants, grant...)
			if d := g.findDevice(r, slot); d != nil && d.nextKey == r.GetEpochKey(slot) {
				d.nextKey = keys.Public{}
			} else if d != nil && d.nextKey != (keys.Public{}) {
				epoch.NextKeySlots.Add(slot)
			}
		}
		epochs = append(epochs, epoch)
	}
	g.rosters, g.server = rosters, requireValue(rostersync.NewServer(g.network.deployment, g.route, epochs))
	for key, route := range g.forwards {
		g.server.SetForward(key, route)
	}
}

func (g *group) getLatestRoster() *roster.Roster { return g.rosters[len(g.rosters)-1] }

// makeSpec returns the spec of the epoch after the latest.
func (g *group) makeSpec(id scheme.ID, first uint32, devices []*device) roster.Spec {
	spec := roster.Spec{
		Neighborhood: g.number, NeighborhoodID: "n", Epoch: 1, Version: 1, Scheme: id,
		IssuedInterval: min(first, g.network.timing.IntervalAt(g.network.getWallTime())),
		FirstInterval:  first, ExpiryInterval: first + 45*96, Members: listMembers(devices...),
	}
	if len(g.rosters) > 0 {
		spec.Epoch, spec.Version = g.getLatestRoster().Epoch+1, g.getLatestRoster().Version+1
	}
	return spec
}

func (g *group) signRoster(r *roster.Roster, err error) *roster.Roster {
	requireNoError(err)
	requireNoError(r.Sign(g.network.deployment, g.network.authority))
	return r
}

func (g *group) rotateEpoch(id scheme.ID, first uint32, devices []*device) {
	g.serveRosters(append(g.rosters, g.signRoster(roster.New(g.makeSpec(id, first, devices), g.network.entropy)))...)
}

func (g *group) amendRoster(amendment roster.Amendment) {
	next := g.signRoster(g.getLatestRoster().Amend(amendment))
	g.serveRosters(append(slices.Clone(g.rosters[:len(g.rosters)-1]), next)...)
}

func (g *group) findRoster(interval uint32) *roster.Roster {
	for _, r := range slices.Backward(g.rosters) {
		if r.FirstInterval <= interval {
			return r
		}
	}
	return g.rosters[0]
}

func (g *group) findDevice(r *roster.Roster, slot int) *device {
	for _, d := range g.network.devices {
		if d.key == r.Members[slot].Key {
			return d
		}
	}
	return nil
}

// storeEpochKey is the center's part of an upload.
func (g *group) storeEpochKey(d *device, encoded []byte) {
	signed, rosters := requireValue(identity.ParseEpochKey(encoded)), slices.Clone(g.rosters)
	requireNoError(signed.Verify(g.network.deployment, d.key))
	index := slices.IndexFunc(rosters, func(r *roster.Roster) bool { return r.Epoch == signed.Epoch })
	if index < 0 {
		d.nextKey = signed.Key
		return
	}
	slot := slices.IndexFunc(rosters[index].Members, func(member roster.Member) bool { return member.Key == d.key })
	rosters[index] = rosters[index].AddLateKeys(roster.LateKey{
		Slot: slot, Key: signed.Key, Signature: signed.Signature,
	})
	g.serveRosters(rosters...)
}

func (g *group) getLinkKey(d *device, node uint32) *keys.Symmetric {
	key, found := g.linkKeys[link{d, node}]
	if !found {
		fogKey := g.fogKeys[node]
		key = wire.DeriveLinkKey(requireValue(fogKey.Agree(d.key)), g.network.deployment.ID, d.key, fogKey.Public())
		g.linkKeys[link{d, node}] = key
	}
	return &key
}

func (g *group) makeDatagram(d *device, node uint32, header wire.Header, body []byte) []byte {
	return wire.AppendTag(append(wire.AppendHeader(nil, header), body...), g.getLinkKey(d, node))
}

func (g *group) sendDatagram(d *device, node uint32, header wire.Header, body []byte) {
	if g.alterBody != nil {
		body = g.alterBody(d, body)
	}
	datagram := g.makeDatagram(d, node, header, body)
	g.network.transmitDatagram(d, datagram, func() { d.receiveDatagram(datagram) })
}

func (g *group) handleDatagram(d *device, datagram meter.Datagram) {
	if g.isDown[datagram.Node] {
		return
	}
	for _, reply := range g.makeReplies(d, datagram.Node, datagram.Data) {
		g.sendDatagram(d, datagram.Node, reply.header, reply.body)
	}
}

// message is a datagram without its tag.
type message struct {
	header wire.Header
	body   []byte
}

func makeMessage(header wire.Header, messageType wire.Type, body []byte) message {
	header.Type = messageType
	return message{header, body}
}

func (g *group) makeAck(header wire.Header, interval uint32, status wire.Status) message {
	ack := g.schedule
	ack.Interval, ack.Status, ack.Generation = interval, status, g.server.Generation()
	ack.Leader = uint8(max(slices.IndexFunc(g.nodes, func(node uint32) bool { return !g.isDown[node] }), 0))
	return makeMessage(header, wire.TypeAck, ack.Append(nil))
}

func (g *group) makeReplies(d *device, node uint32, datagram []byte) (replies []message) {
	if !wire.Verify(datagram, g.getLinkKey(d, node)) {
		g.network.t.Errorf("meter %s sent a datagram with an invalid tag", d.id)
	}
	header, body, _ := wire.Split(datagram)
	for _, report := range g.listOwnReports(datagram) {
		replies = append(replies, g.makeAck(header, report.Interval, g.handleReport(d, header, report)))
	}
	switch header.Type {
	case wire.TypeSyncRequest:
		if key := rostersync.GetUploadedKey(body); key != nil {
			g.storeEpochKey(d, key)
			body = g.server.RespondToUpload(d.key, body, true)
		} else if rostersync.IsTimeRequest(body) {
			times := rostersync.Times{Center: g.network.getWallTime().Add(g.skew)}
			if g.medianSkew != nil {
				times.Meters = g.network.getWallTime().Add(*g.medianSkew)
			}
			body = rostersync.MakeTimeReply(body, times)
		} else if clockError, isNotice := rostersync.ParseClockNotice(body); isNotice {
			g.clockErrors = append(g.clockErrors, clockError)
			return nil
		} else {
			body = requireValue(g.server.Respond(requireValue(rostersync.RequestKey(body)), body))
		}
		if !g.ignoresCapabilities {
			header = header.ConfirmCapabilities()
		}
		if len(g.server.RendezvousNodes) > 0 {
			header = header.AnnounceRendezvousNodes()
		}
		return []message{makeMessage(header, wire.TypeSyncReply, body)}
	case wire.TypeAnswer:
		if answer := g.parseAnswer(datagram); answer.RetryDelay > 0 && len(answer.Reports) == 0 {
			return []message{g.makeAck(header, answer.Interval, wire.StatusPending)}
		} else if answer.NoSupply.Count > 0 && !g.ignoresStatements {
			return []message{g.makeAck(header, answer.Interval, wire.StatusStatementStored)}
		}
	case wire.TypeOffsets:
		g.storeOnce(g.offsets, messageID{d, uint32(header.Epoch)}, body[:len(body)-wire.ContextPrefixSize])
		return []message{g.makeAck(header, 0, wire.StatusOffsetsStored)}
	case wire.TypePoll:
		interval, status := requireValue(wire.ParsePoll(body)).Interval, wire.StatusPending
		if g.reports[messageID{d, interval}] != nil {
			status = wire.StatusIncluded
		} else if g.checkTime != nil && g.checkTime(interval) == 0 {
			g.requestMissingReports(interval)
		}
		return []message{g.makeAck(header, interval, cmp.Or(g.status, status))}
	case wire.TypeShareResponse:
		response := requireValue(wire.ParseShareResponse(body))
		g.storeOnce(g.responses, messageID{d, response.Interval}, response.Value)
	default:
	}
	return replies
}

// parseAnswer decodes a datagram of wire.TypeAnswer.
func (g *group) parseAnswer(datagram []byte) wire.Answer {
	header, body, _ := wire.Split(datagram)
	r := g.rosters[max(slices.IndexFunc(g.rosters, func(r *roster.Roster) bool { return r.Epoch == header.Epoch }), 0)]
	if g.reportSizes[r] == 0 {
		g.reportSizes[r] = requireValue(schemes.NewEpoch(r.SchemeParams(g.network.deployment))).Sizes().Report
	}
	return requireValue(wire.ParseAnswer(body, g.reportSizes[r]))
}

// listOwnReports returns the sender's reports in a routed datagram.
func (g *group) listOwnReports(datagram []byte) []wire.Report {
	switch header, body, _ := wire.Split(datagram); header.Type {
	case wire.TypeReport:
		return []wire.Report{requireValue(wire.ParseReport(body))}
	case wire.TypeAnswer:
		return g.parseAnswer(datagram).Reports
	default:
		return nil
	}
}

func (g *group) handleReport(d *device, header wire.Header, report wire.Report) wire.Status {
	r := g.findRoster(report.Interval)
	switch {
	case g.status != 0:
		return g.status
	case g.checkTime != nil && g.checkTime(report.Interval) != 0:
		return g.checkTime(report.Interval)
	case r.Epoch != header.Epoch || !r.IsEnrolled(int(header.Slot), report.Interval) ||
		r.Members[header.Slot].Key != d.key:
		return wire.StatusWrongEpoch
	case r.Scheme == scheme.ElGamal && r.Threshold < r.CommitteeSize && g.offsets[messageID{d, uint32(r.Epoch)}] == nil:
		return wire.StatusNeedOffsets
	}
	g.storeOnce(g.reports, messageID{d, report.Interval}, report.Payload)
	return wire.StatusIncluded
}

// requestMissingReports asks each meter whose report has not arrived, as a leader would.
func (g *group) requestMissingReports(interval uint32) {
	r, node := g.findRoster(interval), slices.Index(g.isDown[:], false)
	for _, d := range g.network.devices {
		header, isEnrolled := g.makeHeader(r, d, interval)
		if node >= 0 && d.Meter != nil && isEnrolled && g.reports[messageID{d, interval}] == nil {
			g.sequence++
			header.Type = wire.TypeReportRequest
			g.sendDatagram(d, uint32(node), header, wire.ReportRequest{
				Sequence: g.sequence, Interval: interval, Generation: g.server.Generation(), OwnCount: 1,
			}.Append(nil))
		}
	}
}

// makeHeader returns the header of d under r, without a type.
func (g *group) makeHeader(r *roster.Roster, d *device, interval uint32) (_ wire.Header, isEnrolled bool) {
	slot := slices.IndexFunc(r.Members, func(member roster.Member) bool { return member.Key == d.key })
	return wire.Header{Neighborhood: g.number, Epoch: r.Epoch, Slot: uint16(slot)}, r.IsEnrolled(slot, interval)
}

// storeOnce fails the test if a meter sends two values for one message.
func (g *group) storeOnce(messages map[messageID][]byte, id messageID, value []byte) {
	if earlier, found := messages[id]; found && !bytes.Equal(earlier, value) {
		g.network.t.Errorf("meter %s sent two different payloads for interval or epoch %d", id.device.id, id.number)
	}
	messages[id] = bytes.Clone(value)
}

// makeShareRequest returns the center-authorized request for the meter in slot.
func (g *group) makeShareRequest(
	r *roster.Roster, slot int, interval uint32, included slotset.Set,
) (wire.Header, wire.ShareRequest) {
	context := r.ComputeContext(g.network.deployment.ID)
	key := centerlink.DeriveAuthorizationKey(requireValue(g.network.centerKey.Agree(r.GetEpochKey(slot))), context)
	return wire.Header{
			Type: wire.TypeShareRequest, Neighborhood: g.number, Epoch: r.Epoch, Slot: uint16(slot),
		}, wire.ShareRequest{
			Sequence: interval, Interval: interval, RosterVersion: r.Version,
			SlotCount: max(len(r.Members), slices.Max(slices.Collect(included.All()))+1), Included: included,
			Authorization: centerlink.AuthorizeSet(&key, interval,
				centerlink.HashIncludedSet(context, r.ListEpochKeys(), included)),
		}
}

// collectResponses asks every holder of r, up to attemptCount times.
func (g *group) collectResponses(
	r *roster.Roster, interval uint32, included slotset.Set, attemptCount int,
) (responses []scheme.Response) {
	node := uint32(slices.Index(g.isDown[:], false))
	for attempt := 0; attempt <= attemptCount && len(responses) < len(r.Committee); attempt++ {
		responses = nil
		for holder, slot := range r.Committee {
			d := g.findDevice(r, slot)
			if value := g.responses[messageID{d, interval}]; value != nil {
				responses = append(responses, scheme.Response{Holder: holder, Value: value})
			} else if attempt < attemptCount && d.Meter != nil {
				header, request := g.makeShareRequest(r, slot, interval, included)
				g.sendDatagram(d, node, header, request.Append(nil))
			}
		}
		g.network.runFor(g.network.timing.RadioTimeout())
	}
	return responses
}

// checkTotal recovers and decrypts interval from the acked reports, and compares
// the result with the readings of expectedCount meters.
func (g *group) checkTotal(interval uint32, expectedCount int) {
	t, r := g.network.t, g.findRoster(interval)
	t.Helper()
	epoch := requireValue(schemes.NewEpoch(r.SchemeParams(g.network.deployment)))
	aggregator := epoch.NewAggregator()
	var included slotset.Set
	var expectedWh int64
	for slot := range r.Members {
		d := g.findDevice(r, slot)
		if payload := g.reports[messageID{d, interval}]; payload != nil {
			requireNoError(aggregator.Add(payload, g.offsets[messageID{d, uint32(r.Epoch)}]))
			included.Add(slot)
			expectedWh += d.makeReading(interval).Wh
		}
	}
	if included.Count() != expectedCount {
		t.Fatalf("interval +%d has %d acked reports, expected %d",
			interval-firstInterval, included.Count(), expectedCount)
	}
	responses := g.collectResponses(r, interval, included, 8)
	if len(responses) < r.Threshold {
		t.Fatalf("interval +%d has %d responses, expected at least %d",
			interval-firstInterval, len(responses), r.Threshold)
	}
	unmasked := requireValue(epoch.Unmask(interval, aggregator.Bytes(), responses))
	totalWh, err := requireValue(epoch.NewDecrypter(g.deriveCenterSecrets(r))).Decrypt(interval, included, unmasked,
		expectedWh)
	if err != nil || totalWh != expectedWh {
		t.Fatalf("interval +%d decrypts to %d Wh (error %v), expected %d Wh",
			interval-firstInterval, totalWh, err, expectedWh)
	}
}
