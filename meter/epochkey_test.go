package meter_test

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// startWithDarkMeters runs until the second epoch is in force. The first darkCount of its
// meters have been dark since before the first, and so have slots without a key.
func (n *network) startWithDarkMeters(id scheme.ID, meterCount, darkCount int) *group {
	g := n.addGroup(id, n.addDevices(meterCount))
	for index, d := range n.devices {
		d.isDark = index < darkCount
		d.startMeter()
	}
	n.runFor(n.timing.Interval / 3)
	g.rotateEpoch(id, firstInterval+3, n.devices)
	n.runIntervals(firstInterval, firstInterval+3)
	g.checkTotal(firstInterval+3, meterCount-darkCount)
	if g.getLatestRoster().CanReport(0) {
		n.t.Fatal("the dark meter has an epoch key")
	}
	return g
}

func (n *network) runIntervals(first, last uint32) {
	for interval := first; interval <= last; interval++ {
		n.runInterval(interval)
	}
}

func TestDarkMetersRejoinWithLateKeys(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := newNetwork(t)
		g := n.startWithDarkMeters(id, 30, 3)
		for index, d := range n.devices[:3] {
			d.isDark = false
			n.runInterval(firstInterval + 4 + uint32(index))
			g.checkTotal(firstInterval+4+uint32(index), 28+index)
			for _, d := range n.devices {
				d.startMeter()
			}
		}
		g.rotateEpoch(id, firstInterval+10, n.devices)
		n.runIntervals(firstInterval+7, firstInterval+10)
		g.checkTotal(firstInterval+10, 30)
		if size := g.getLatestRoster().CommitteeSize; size != 30 {
			t.Errorf("%d meters had uploaded a key for the third epoch, expected 30", size)
		}
	})
}

func TestNextKeyThatArrivesAfterItsRosterServesAsTheLateKey(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	d := n.devices[0]
	unusedKey := d.nextKey
	d.nextKey = keys.Public{}
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	before := g.rosters
	g.storeEpochKey(d, identity.SignEpochKey(d.secret, n.deployment, g.number, 2, unusedKey,
		keys.SignatureRandomness{}).Append(nil))
	after := g.rosters
	// The meter first reaches a fog node without the grant, and the center refuses its second key.
	g.serveRosters(before...)
	n.observe = func(sender *device, header wire.Header, datagram []byte) {
		_, body, _ := wire.Split(datagram)
		if sender == d && header.Type == wire.TypeSyncRequest && rostersync.GetUploadedKey(body) != nil {
			n.observe = nil
			n.scheduleCall(n.delay+n.jitter+1, func() { g.serveRosters(after...) })
		}
	}
	n.runIntervals(firstInterval, firstInterval+3)
	g.checkTotal(firstInterval+3, 20)
}

func TestLateKeysSurviveARestoreOfTheCenter(t *testing.T) {
	n := newNetwork(t)
	g := n.startWithDarkMeters(scheme.ElGamal, 20, 2)
	backup, first, second := g.rosters, n.devices[0], n.devices[1]
	first.isDark = false
	n.runInterval(firstInterval + 4)
	g.checkTotal(firstInterval+4, 19)

	for _, d := range n.devices {
		d.nextKey = keys.Public{}
	}
	g.rosters, first.isDark, second.isDark = backup, true, false
	g.setRoute(0, 1, 2)
	n.runInterval(firstInterval + 5)
	first.isDark = false
	n.runIntervals(firstInterval+6, firstInterval+7)
	if late := g.getLatestRoster().LateKeys; len(late) != 2 || late[0].Slot != 1 {
		t.Fatalf("late keys are %v, expected those of slots 1 and 0", late)
	}
	g.checkTotal(firstInterval+7, 20)
	if slices.ContainsFunc(n.devices, func(d *device) bool { return d.nextKey == keys.Public{} }) {
		t.Error("a meter did not upload its next key again")
	}
}

func TestHolderRefusesALateKeyThatTheMeterDidNotSign(t *testing.T) {
	n := newNetwork(t)
	g := n.startWithDarkMeters(scheme.ElGamal, 10, 1)
	forged := g.getLatestRoster().AddLateKeys(roster.LateKey{Key: g.fogKeys[0].Public()})
	g.serveRosters(forged)
	if len(g.collectResponses(forged, firstInterval+4, makeSet(10), 4)) != 0 ||
		!n.devices[1].hasRefused("did not sign") {
		t.Errorf("events are %v, expected a refusal and no answer", n.devices[1].events)
	}
}

func TestUsedEpochKeyIsRefusedAndCostsOnlyThatEpoch(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 10)
	d := n.devices[0]
	d.nextKey = g.getLatestRoster().Members[0].EpochKey
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	n.runIntervals(firstInterval, firstInterval+3)
	g.checkTotal(firstInterval+3, 9)
	g.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices)
	n.runIntervals(firstInterval+4, firstInterval+7)
	if g.checkTotal(firstInterval+7, 10); !d.hasRefused("would be in use for longer") {
		t.Errorf("events are %v, expected a refusal of the used key", d.events)
	}
}

func TestFalseClaimOfAbsenceIsUndoneByTheNextSync(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 10)
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	header := requireValue(g.getLatestRoster().GetSignedHeader().MarshalBinary())
	g.alterBody = func(d *device, body []byte) []byte {
		if d != n.devices[0] || len(body) < len(header) || rostersync.Section(body[0]) != rostersync.SectionEnrollment {
			return body
		}
		return append(binary.BigEndian.AppendUint32(body[:7], uint32(len(header))), header...)
	}
	n.runIntervals(firstInterval, firstInterval+3)
	g.checkTotal(firstInterval+3, 9)
	g.alterBody = nil
	n.runIntervals(firstInterval+4, firstInterval+5)
	g.checkTotal(firstInterval+4, 10)
}

func TestMistypedDeploymentFileIsNamed(t *testing.T) {
	for expected, mistype := range map[string]func(*meter.Deployment){
		"wrong trust root":     func(d *meter.Deployment) { d.Root = trust.NewSingleKeyRoot(trust.PublicKey{1}) },
		"center_signing_key":   func(d *meter.Deployment) { d.CenterSigningKey = make([]byte, 32) },
		"center_agreement_key": func(d *meter.Deployment) { d.CenterAgreementKey = keys.Public{9} },
		"center_paillier_key":  func(d *meter.Deployment) { d.CenterPaillierKey = slices.Repeat([]byte{255}, 256) },
		"timing.interval":      func(d *meter.Deployment) { d.Timing.Interval = 5 * time.Minute },
	} {
		n := newNetwork(t)
		g := n.addGroup(scheme.Paillier, n.addDevices(1))
		d, mistyped := n.devices[0], *n.deployment
		mistype(&mistyped)
		var err error
		if d.Meter, err = meter.New(meter.Config{
			Deployment: &mistyped, Route: g.route, Storage: d.storage,
		}); err == nil {
			interval := mistyped.Timing.IntervalAt(n.getWallTime())
			d.checkError(d.recordReading(meter.Reading{Interval: interval, Duration: mistyped.Timing.Interval}))
			n.runFor(n.timing.Interval)
			for _, event := range d.events {
				err = errors.Join(err, event.Err)
			}
		}
		if len(g.reports) != 0 || err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%d reports and the error %v, expected no report and %q", len(g.reports), err, expected)
		}
	}
}

func TestMeterFollowsRotatedCenterKeysWithItsOldFile(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	original, rotated := n.deployment, *n.deployment
	n.centerKey, n.signingKey, n.deployment = requireValue(keys.Generate(n.entropy)), n.generateSigningKey(), &rotated
	rotated.PreviousCenterKeys = []deployment.PreviousCenterKeys{{SigningKey: original.GetCenterKeys().Signing}}
	rotated.CenterAgreementKey, rotated.CenterSigningKey = n.centerKey.Public(), []byte(n.signingKey[32:])
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	g.setRoute(3, 1, 2)
	n.runIntervals(firstInterval, firstInterval+2)
	g.isDown, n.deployment = [4]bool{true, true, true, false}, original
	for _, d := range n.devices {
		d.startMeter()
	}
	n.runInterval(firstInterval + 3)
	g.checkTotal(firstInterval+3, 5)
}

func TestLateKeyOfASupersededEpochIsErased(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	d, first := n.devices[0], g.getLatestRoster()
	d.nextKey = keys.Public{}
	g.rotateEpoch(scheme.ElGamal, firstInterval+8, n.devices)
	for _, other := range n.devices[1:] {
		other.isDark = true
	}
	n.observe = func(*device, wire.Header, []byte) { d.isDark = len(g.getLatestRoster().LateKeys) > 0 }
	n.runIntervals(firstInterval, firstInterval+1)
	lateKey := g.getLatestRoster().LateKeys[0].Key
	hasLateKey := func() bool {
		return slices.ContainsFunc(d.storage.List(0, math.MaxUint64), func(id uint64) bool {
			key, err := keys.NewPrivate(d.storage.Get(id))
			return err == nil && key.Public() == lateKey
		})
	}
	if n.observe, d.isDark = nil, false; !hasLateKey() {
		t.Fatal("the meter has not stored its late key")
	}
	g.serveRosters(first, g.signRoster(roster.New(g.makeSpec(scheme.ElGamal, firstInterval+6, nil), n.entropy)))
	target := n.addGroup(scheme.ElGamal, n.addDevices(20))
	d.nextKey = keys.Public{}
	target.amendRoster(roster.Amendment{Interval: firstInterval + 6, Add: listMembers(d)})
	g.server.SetForward(d.key, target.route)
	if n.runFor(8 * 24 * time.Hour); hasLateKey() {
		t.Error("the late key has outlived the meter's epochs in its neighborhood")
	}
}
