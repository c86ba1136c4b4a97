package privacytest

// The operator's view: the datagrams that it exchanges with real meters, and what
// it can compute from them. It never reads an honest meter's key or storage.

import (
	"crypto/ed25519"
	"math"
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// epoch is the operator's knowledge of one roster.
type epoch struct {
	*fixture
	roster *roster.Roster
	params scheme.Params
	scheme scheme.Epoch
	center scheme.CenterSecrets
	grants []byte
	// colluderStates holds the colluders' holder states, by committee index.
	colluderStates map[int][]byte
	// beforeReply, if set, is called while a meter waits for a chunk of a section.
	beforeReply func(rostersync.Section)
}

type contribution struct{ Report, Offsets []byte }

// reportSet holds the contributions for one interval, by slot.
type reportSet map[int]contribution

func (f *fixture) signRoster(r *roster.Roster, signingKey ed25519.PrivateKey) *epoch {
	_, signer := trust.SelfCertify(signingKey)
	f.requireNoError(r.Sign(f.deployment, signer))
	return f.newEpoch(r)
}

func (f *fixture) newEpoch(r *roster.Roster) *epoch {
	e := &epoch{fixture: f, roster: r, params: r.SchemeParams(f.deployment), colluderStates: map[int][]byte{}}
	e.scheme = schemetest.Must(schemes.NewEpoch(e.params))
	_, e.center.PaillierKey = schemetest.PaillierKeys()
	e.center.Scale = centerlink.DeriveScaleSeed(f.centerKey, e.params.Context)
	for _, key := range r.ListEpochKeys() {
		secret, _ := f.centerKey.Agree(key) // it is zero for a slot without a key
		e.center.Meters = append(e.center.Meters, secret)
	}
	for slot, secret := range e.center.Meters {
		e.grants = append(e.grants, centerlink.SealGrant(secret, e.params.Context, slot, e.center.Scale)...)
	}
	for holder, slot := range r.Committee {
		if secrets := e.getColluderSecrets(slot); secrets.Key != nil {
			e.colluderStates[holder] = schemetest.Must(e.scheme.SetUpHolder(secrets, holder, r.ListEpochKeys(), nil))
		}
	}
	return e
}

// signRoute returns a route whose replicas all have the operator's fog key.
func (f *fixture) signRoute(neighborhood uint32) []byte {
	route := roster.Route{Neighborhood: neighborhood, KeySerial: f.deployment.GetCenterKeys().Serial, Version: 1}
	for node := range uint32(3) {
		address := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+node))
		route.Replicas = append(route.Replicas, roster.Endpoint{Node: node, Address: address, Key: f.fogKey.Public()})
	}
	f.requireNoError(route.Sign(f.deployment.ID, f.centerSigningKey))
	return schemetest.Must(route.MarshalBinary())
}

// sendDatagram delivers an authentic datagram to d.
func (f *fixture) sendDatagram(d *device, header wire.Header, body []byte) {
	datagram := wire.AppendTag(append(wire.AppendHeader(nil, header), body...), &d.linkKey)
	f.callMeter(d, func(out *meter.Output) error { return d.meter.Receive(f.now, datagram, out) })
}

// deliverRoster offers the roster to every honest meter.
func (e *epoch) deliverRoster() *epoch {
	for _, d := range e.listHonestDevices() {
		e.serveRoster(d, nil)
	}
	return e
}

// confirmRoster serves a true manifest, without which a rebooted meter does not encrypt.
func (e *epoch) confirmRoster(d *device) {
	e.serveRoster(d, map[rostersync.Section]*roster.Roster{rostersync.SectionManifest: e.roster})
}

// serveRoster makes d synchronize. It serves the sections in substitutes from
// those rosters instead. The unsigned manifest otherwise claims the highest version and rank,
// so that only the meter's checks of the signed content stand in the way.
func (e *epoch) serveRoster(d *device, substitutes map[rostersync.Section]*roster.Roster) {
	trigger := wire.ShareRequest{RosterVersion: math.MaxUint16, SlotCount: 1, Included: slotset.Set{1}}
	e.sendDatagram(d, e.makeHeader(wire.TypeShareRequest), trigger.Append(nil))
	e.answerSyncRequests(d, substitutes)
}

func (e *epoch) answerSyncRequests(d *device, substitutes map[rostersync.Section]*roster.Roster) {
	route := e.signRoute(e.roster.Neighborhood)
	for {
		request := d.takeMessage(wire.TypeSyncRequest, e.roster.Neighborhood)
		if request == nil {
			return
		}
		if upload := rostersync.GetUploadedKey(request); upload != nil {
			d.uploadedKey, d.member.EpochKey = upload, schemetest.Must(identity.ParseEpochKey(upload)).Key
			e.sendDatagram(d, e.makeHeader(wire.TypeSyncReply),
				new(rostersync.Server).RespondToUpload(d.member.Key, request, true))
			continue
		}
		served, section := *e.roster, rostersync.Section(request[keys.Size])
		if e.beforeReply != nil {
			e.beforeReply(section)
		}
		if substitute := substitutes[section]; substitute != nil {
			served = *substitute
		}
		grants := make([]byte, centerlink.GrantSize*len(served.Members))
		copy(grants, e.grants)
		server := schemetest.Must(rostersync.NewServer(e.deployment, route,
			[]rostersync.Epoch{{Roster: &served, Grants: grants}}))
		if section == rostersync.SectionManifest || section == rostersync.SectionEnrollment {
			served.Version = math.MaxUint16 // NewServer has already encoded the signed header.
			if listed := substitutes[rostersync.SectionManifest]; listed != nil {
				served.Version = listed.Version
			} else {
				served.Certificate = trust.Certificate{Serial: math.MaxInt32, Succession: &trust.Succession{}}
			}
		}
		e.sendDatagram(d, e.makeHeader(wire.TypeSyncReply), schemetest.Must(server.Respond(d.member.Key, request)))
	}
}

func (e *epoch) makeHeader(datagramType wire.Type) wire.Header {
	return wire.Header{Type: datagramType, Neighborhood: e.roster.Neighborhood, Epoch: e.roster.Epoch}
}

func (e *epoch) getDevice(slot int) *device {
	return e.devices[slices.IndexFunc(e.devices, func(d *device) bool {
		return d.member.Key == e.roster.Members[slot].Key
	})]
}

// getColluderSecrets returns the secrets of slot, whose Key is nil if it is honest.
func (e *epoch) getColluderSecrets(slot int) scheme.MeterSecrets {
	return scheme.MeterSecrets{
		Slot: slot, Key: e.getDevice(slot).colluderKey, Center: e.center.Meters[slot], Scale: e.center.Scale,
	}
}

// collectReports has each honest member measure interval. Colluders report 0 Wh,
// so a decrypted total is the sum of the honest readings in it.
func (e *epoch) collectReports(interval uint32) reportSet {
	e.setClock(interval)
	e.now.Monotonic += e.deployment.Timing.Interval
	reports := reportSet{}
	for slot := range e.roster.Members {
		if secrets := e.getColluderSecrets(slot); secrets.Key != nil {
			state, offsets, err := e.scheme.SetUpMeter(secrets)
			e.requireNoError(err)
			reports[slot] = contribution{
				Report: schemetest.Must(e.scheme.Encrypt(e.random, state, interval, 0)), Offsets: offsets,
			}
			continue
		}
		d := e.getDevice(slot)
		e.recordReading(d, interval)
		if payload := e.fetchReport(d, interval); payload != nil {
			reports[slot] = contribution{Report: payload, Offsets: d.offsets[e.makeHeader(wire.TypeOffsets)]}
		}
	}
	return reports
}

// fetchReport returns the payload that d sends for interval on request, or else has sent unasked, or nil.
func (e *epoch) fetchReport(d *device, interval uint32) []byte {
	request := wire.ReportRequest{Sequence: 1, Interval: interval, OwnCount: 1}
	e.sendDatagram(d, e.makeHeader(wire.TypeReportRequest), request.Append(nil))
	answer, err := wire.ParseAnswer(d.takeMessage(wire.TypeAnswer, e.roster.Neighborhood), e.scheme.Sizes().Report)
	if err == nil && len(answer.Reports) > 0 {
		return answer.Reports[0].Payload
	}
	for body := []byte{}; body != nil; body = d.takeMessage(wire.TypeReport, e.roster.Neighborhood) {
		if report, err := wire.ParseReport(body); err == nil && report.Interval == interval {
			return report.Payload
		}
	}
	return nil
}

// requestShares asks the holders for set, and stops at the threshold.
func (e *epoch) requestShares(interval uint32, set slotset.Set) []scheme.Response {
	return e.requestShareCount(interval, set, e.roster.Threshold)
}

// requestShareCount takes the colluders' responses, then asks honest holders in
// committee order until it has responseCount.
func (e *epoch) requestShareCount(interval uint32, set slotset.Set, responseCount int) (responses []scheme.Response) {
	for holder := range e.roster.Committee {
		if state := e.colluderStates[holder]; state != nil {
			responses = append(responses, scheme.Response{
				Holder: holder, Value: schemetest.Must(e.scheme.Respond(state, interval, set)),
			})
		}
	}
	for holder := range e.roster.Committee {
		if e.colluderStates[holder] != nil || len(responses) >= responseCount {
			continue
		}
		if value := e.requestShare(holder, interval, set); value != nil {
			responses = append(responses, scheme.Response{Holder: holder, Value: value})
		}
	}
	return responses
}

// requestShare returns the payload with which an honest holder answers for set, or nil.
func (e *epoch) requestShare(holder int, interval uint32, set slotset.Set) []byte {
	slot, members := e.roster.Committee[holder], e.roster.ListEpochKeys()
	d, key := e.getDevice(slot), centerlink.DeriveAuthorizationKey(e.center.Meters[slot], e.params.Context)
	setHash := centerlink.HashIncludedSet(e.params.Context, members, set)
	request := wire.ShareRequest{
		Interval: interval, RosterVersion: e.roster.Version, SlotCount: len(members), Included: set,
		Authorization: centerlink.AuthorizeSet(&key, interval, setHash),
	}
	e.sendDatagram(d, e.makeHeader(wire.TypeShareRequest), request.Append(nil))
	response, _ := wire.ParseShareResponse(d.takeMessage(wire.TypeShareResponse, e.roster.Neighborhood))
	return response.Value
}

// makeZeroResponses returns shares of a mask of zero.
func (e *epoch) makeZeroResponses() (responses []scheme.Response) {
	zero := e.requestShareCount(0, nil, 0)[0].Value
	for holder := range e.roster.Threshold {
		responses = append(responses, scheme.Response{Holder: holder, Value: zero})
	}
	return responses
}

// decryptSum returns the sum of the readings of set, or nil if it cannot.
func (e *epoch) decryptSum(interval uint32, set slotset.Set, reports reportSet, responses []scheme.Response) *int64 {
	return e.decryptUnmasked(interval, set, e.unmaskSum(interval, set, reports, responses))
}

// unmaskSum returns nil if a report or too many responses are missing.
func (e *epoch) unmaskSum(interval uint32, set slotset.Set, reports reportSet, responses []scheme.Response) []byte {
	aggregator := e.scheme.NewAggregator()
	for slot := range set.All() {
		if aggregator.Add(reports[slot].Report, reports[slot].Offsets) != nil {
			return nil
		}
	}
	unmasked, _ := e.scheme.Unmask(interval, aggregator.Bytes(), responses)
	return unmasked
}

func (e *epoch) decryptUnmasked(interval uint32, set slotset.Set, unmasked []byte) *int64 {
	total, err := schemetest.Must(e.scheme.NewDecrypter(e.center)).Decrypt(interval, set, unmasked, 0)
	if err != nil {
		return nil
	}
	return &total
}

// recoverSum runs the recovery protocol for set.
func (e *epoch) recoverSum(set slotset.Set, reports reportSet) *int64 {
	return e.decryptSum(targetInterval, set, reports, e.requestShares(targetInterval, set))
}

// publishTotal runs a legitimate recovery in which every holder answers. It fails
// the test unless the total is exact, so an attack cannot fail by a broken setup.
func (e *epoch) publishTotal(set slotset.Set, reports reportSet) *int64 {
	responses := e.requestShareCount(targetInterval, set, e.roster.CommitteeSize)
	total := e.decryptSum(targetInterval, set, reports, responses)
	if len(responses) != e.roster.CommitteeSize || total == nil || *total != e.sumReadings(set) {
		e.t.Fatalf("legitimate recovery failed, with %d reports and %d responses", len(reports), len(responses))
	}
	return total
}

// sumReadings returns the true sum, which tests compare with the operator's result.
func (e *epoch) sumReadings(set slotset.Set) (sum int64) {
	for slot := range set.All() {
		sum += e.getDevice(slot).wh
	}
	return sum
}
