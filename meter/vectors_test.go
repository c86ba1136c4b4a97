//go:build version2

package meter_test

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

const vectorsPath = "../docs/vectors/protocol.json"

var updateVectors = flag.Bool("update", false, "rewrite "+vectorsPath)

type object = map[string]any

// sendRequests delivers to slot each request that an interval without faults lacks. It
// returns the random bytes of the meter's proof.
func (g *group) sendRequests(slot int, included slotset.Set, grant []byte) deployment.Hex {
	n := g.network
	d, entropy, randomness := n.devices[slot], *n.entropy, make([]byte, 32)
	requireValue(entropy.Read(randomness))
	d.isDark = true // The stub replicas do not get the answers.
	deliver := func(datagram []byte) {
		n.transmitDatagram(d, datagram, nil)
		d.receiveDatagram(datagram)
	}
	send := func(datagramType wire.Type, body []byte) {
		header := wire.Header{Type: datagramType, Neighborhood: g.number, Epoch: 1, Slot: uint16(slot)}
		deliver(g.makeDatagram(d, 0, header, body))
	}
	for _, request := range []wire.DiagnosisRequest{
		{Query: wire.QueryDiagnostic, Interval: firstInterval + 1, Grant: grant},
		{Query: wire.QueryDiagnosticAndOffsets, Interval: firstInterval, Grant: grant},
		{Query: wire.QueryPadDigests, Grant: grant},
		{Query: wire.QueryShares, GroupSize: 32, Slots: included},
		{Query: wire.QueryConfirmation, Interval: firstInterval, Slots: included},
	} {
		request.ID, request.Nonce = uint64(request.Query), 0x0102030405060708
		send(wire.TypeDiagnosisRequest, request.Append(nil))
	}
	send(wire.TypeProbe, []byte("12345678"))
	request := wire.ReportRequest{Interval: firstInterval + 1, Generation: g.server.Generation(), ExpectsReading: true}
	send(wire.TypeReportRequest, request.Append(nil))
	request.Slots, request.Spacing = slotset.New(slot, 40, 68), time.Second
	deliver(g.signMulticast(0, 1, wire.TypeReportRequest, request.Append(nil)))
	ack := wire.Ack{
		Interval: firstInterval, Status: wire.StatusIncluded, Generation: request.Generation, Included: included,
	}
	deliver(g.signMulticast(0, 2, wire.TypeAck, ack.Append(nil)))
	return randomness
}

// recordTranscripts runs key setup and one interval of 70 meters, of which three
// are dark and one has been removed. It returns the traffic of one holder and of
// one other meter.
func recordTranscripts(t *testing.T) object {
	n := newNetwork(t)
	n.jitter = 0
	g := n.addGroup(scheme.ElGamal, n.addDevices(70))
	g.amendRoster(roster.Amendment{Interval: firstInterval, Remove: []string{"m69"}})
	r := g.getLatestRoster()
	absentSlots := []int{30, 31, 55, 69}
	holderSlot := slices.Min(r.Committee)
	otherSlot := 0
	for slices.Contains(r.Committee, otherSlot) || slices.Contains(absentSlots, otherSlot) {
		otherSlot++
	}
	datagrams := map[*device][]object{}
	n.observe = func(d *device, header wire.Header, datagram []byte) {
		datagrams[d] = append(datagrams[d], object{
			"type": header.Type.String(), "udp_payload": deployment.Hex(datagram),
		})
	}
	var included slotset.Set
	records := map[*device]meter.EnrollmentRecord{}
	for slot, d := range n.devices {
		records[d] = requireValue(meter.LoadEnrollmentRecord(d.storage))
		if !slices.Contains(absentSlots, slot) {
			included.Add(slot)
			d.startMeter()
		}
	}
	n.runInterval(firstInterval)
	g.checkTotal(firstInterval, 66)

	context, secrets := r.ComputeContext(n.deployment.ID), g.deriveCenterSecrets(r)
	setHash := centerlink.HashIncludedSet(context, r.ListEpochKeys(), included)
	var meters []object
	for _, slot := range []int{otherSlot, holderSlot} {
		d := n.devices[slot]
		authorizationKey := centerlink.DeriveAuthorizationKey(secrets.Meters[slot], context)
		grant := centerlink.SealGrant(secrets.Meters[slot], context, slot, secrets.Scale)
		proofRandomness := g.sendRequests(slot, included, grant)
		meters = append(meters, object{
			"private_key": deployment.Hex(d.secret.Bytes()), "public_key": d.key,
			"epoch_private_key": deployment.Hex(d.firstEpochKey.Bytes()), "enrollment_record": records[d],
			"next_epoch_key": d.nextKey, "proof_randomness": proofRandomness,
			"slot": slot, "committee_index": slices.Index(r.Committee, slot),
			"reading_wh":        d.makeReading(firstInterval).Wh,
			"link_key":          deployment.Hex(g.getLinkKey(d, 0)[:]),
			"center_secret":     deployment.Hex(secrets.Meters[slot][:]),
			"authorization_key": deployment.Hex(authorizationKey[:]), "transcript": datagrams[d],
		})
	}
	return object{
		"deployment": object{
			"id":                   n.deployment.ID,
			"root":                 object{"threshold": n.deployment.Root.Threshold, "keys": n.deployment.Root.Keys},
			"interval_s":           n.timing.Interval.Seconds(),
			"center_signing_key":   n.deployment.CenterSigningKey,
			"center_agreement_key": n.deployment.CenterAgreementKey,
		},
		"epoch": object{
			"route": deployment.Hex(g.route), "neighborhood": r.Neighborhood, "epoch": r.Epoch,
			"roster_version": r.Version,
			"scheme":         r.Scheme.String(), "context": deployment.Hex(context[:]),
			"scale_seed": deployment.Hex(secrets.Scale[:]),
		},
		"interval": object{
			"number": firstInterval, "absent_slots": absentSlots, "set_hash": deployment.Hex(setHash[:]),
			"probe_unix_ms": n.getWallTime().UnixMilli(),
		},
		"meters": meters,
	}
}

func TestProtocolVectorsAreCurrent(t *testing.T) {
	actual := append(requireValue(json.MarshalIndent(recordTranscripts(t), "", "  ")), '\n')
	if *updateVectors {
		requireNoError(os.WriteFile(vectorsPath, actual, 0o644))
	}
	if diff := cmp.Diff(string(requireValue(os.ReadFile(vectorsPath))), string(actual)); diff != "" {
		t.Errorf("the meter link differs from %s, on which firmware depends (-committed +actual):\n%s",
			vectorsPath, diff)
	}
}
