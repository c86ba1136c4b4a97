package meter_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// recordSubtotalTranscript takes one holder of 200 slots, whose first half has label A, through key setup and two share
// requests. The first lacks 10 meters of A and gets a value for each label. The second lacks 11 and gets one value.
//
// With hasReactive each response has one more value. The holder then also reports and proves the first interval, and
// sends nothing for the second, whose reading lacks reactive energy.
func recordSubtotalTranscript(t *testing.T, hasReactive bool) object {
	const slotCount = 200
	n := newNetwork(t)
	n.jitter = 0
	g := n.addGroup(scheme.ElGamal, n.addDevices(slotCount))
	members := g.getLatestRoster().Members
	g.rosters = nil
	spec := g.makeSpec(scheme.ElGamal, firstInterval, nil)
	spec.Members, spec.HasReactive = members, hasReactive
	spec.Labels = roster.Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for slot, member := range spec.Members {
		spec.Labels.ByID[member.ID] = []string{"A", "B"}[2*slot/slotCount]
	}
	r := g.signRoster(roster.New(spec, n.entropy))
	g.serveRosters(r)
	slot := slices.Max(r.Committee)
	holder := &recorder{
		device: n.devices[slot], group: g, entropy: rand.NewChaCha8([32]byte{3}),
		record: requireValue(meter.LoadEnrollmentRecord(n.devices[slot].storage)),
	}
	holder.random, holder.measuresReactive = holder, hasReactive
	n.observe = func(_ *device, header wire.Header, datagram []byte) { holder.addRouted(header, datagram) }
	holder.addClockEvent()
	holder.startMeter()
	n.runFor(n.timing.Interval / 2)
	observe := n.observe
	if hasReactive {
		n.observe = nil
		requireNoError(holder.callMeter(holder.Tick))
		n.runUntil(firstInterval, 0)
		n.observe = observe
		holder.addReading(firstInterval)
		n.runFor(n.timing.RadioTimeout())
	}
	n.observe, g.isDown = nil, allDown
	n.runUntil(secondInterval, 0)
	n.observe = observe
	holder.addClockEvent()

	context := r.ComputeContext(n.deployment.ID)
	key := centerlink.DeriveAuthorizationKey(g.deriveCenterSecrets(r).Meters[slot], context)
	for offset, valueCount := range []int{2, 1} {
		if hasReactive {
			valueCount++
		}
		interval := uint32(firstInterval + offset)
		included := slotset.NewFull(slotCount).Subtract(slotset.NewFull(10 + offset))
		setHash := centerlink.HashIncludedSet(context, r.ListEpochKeys(), included)
		holder.deliverFromFog(wire.TypeShareRequest, wire.ShareRequest{
			Sequence: 1, Interval: interval, RosterVersion: r.Version, SlotCount: slotCount, Included: included,
			Authorization: centerlink.AuthorizeSet(&key, interval, setHash),
		}.Append(nil))
		response := holder.transcript[len(holder.transcript)-1]["udp_payload"].(deployment.Hex)
		if expected := wire.GetShareResponseSize(32 * valueCount); len(response) != expected {
			t.Errorf("the response for interval %d has %d bytes, expected %d", interval, len(response), expected)
		}
		confirmation := wire.DiagnosisRequest{ID: 1, Query: wire.QueryConfirmation, Interval: interval, Slots: included}
		holder.deliverFromFog(wire.TypeDiagnosisRequest, confirmation.Append(nil))
	}
	if hasReactive {
		secrets := g.deriveCenterSecrets(r)
		holder.deliverDiagnosis(slotset.NewFull(slotCount).Subtract(slotset.NewFull(10)),
			centerlink.SealGrant(secrets.Meters[slot], context, slot, secrets.Scale))
		holder.measuresReactive = false
		holder.addReading(secondInterval)
		holder.deliverRequest(wire.ReportRequest{Interval: secondInterval, OwnCount: 1})
	}
	return object{
		"deployment": makeDeploymentVector(n), "epoch": g.makeEpochVector(),
		"meters": []object{holder.makeVector(slot, false)},
	}
}

func TestSubtotalVectorsAreCurrent(t *testing.T) {
	checkVectors(t, "../docs/vectors/subtotals.json", recordSubtotalTranscript(t, false))
}

func TestReactiveVectorsAreCurrent(t *testing.T) {
	checkVectors(t, "../docs/vectors/reactive.json", recordSubtotalTranscript(t, true))
}
