package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter"
)

// startWithoutLegacyRoster returns a group whose only roster has format 1, and whose meters have state of
// version 1 without it.
func (n *network) startWithoutLegacyRoster() (g *group, current *roster.Roster) {
	g = n.addGroup(scheme.ElGamal, n.addDevices(10))
	current = g.getLatestRoster()
	legacy := *current
	legacy.Format = roster.LegacyFormat
	g.serveRosters(&legacy)
	for _, d := range n.devices {
		const privateKeyRecord = 1 << 56
		value := append([]byte{1}, d.storage.Get(privateKeyRecord)[1:]...)
		schemetest.Must(0, d.storage.Commit(meter.Entry{Key: privateKeyRecord, Value: value}))
		d.nextKey = keys.Public{}
		d.startMeter()
	}
	n.runFor(n.timing.Interval / 3)
	return g, current
}

func TestMetersThatLackARosterOfFormat1JoinTheNextEpoch(t *testing.T) {
	n := newNetwork(t)
	g, _ := n.startWithoutLegacyRoster()
	for index, d := range n.devices {
		if d.nextKey == (keys.Public{}) {
			t.Fatalf("meter %d has uploaded no key", index)
		}
		d.startMeter()
	}
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	n.runIntervals(firstInterval, firstInterval+3)
	g.checkTotal(firstInterval+3, 10)
	g.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices)
	n.runIntervals(firstInterval+4, firstInterval+7)
	g.checkTotal(firstInterval+7, 10)
}

func TestUpgradeKeyIsErasedByAnEarlierEpoch(t *testing.T) {
	n := newNetwork(t)
	g, current := n.startWithoutLegacyRoster()
	d := n.devices[0]
	upgradeKey := d.nextKey
	d.nextKey = keys.Public{}
	g.serveRosters(current)
	d.startMeter()
	n.runIntervals(firstInterval, firstInterval+1)
	if upgradeKey == (keys.Public{}) || d.nextKey == (keys.Public{}) || d.nextKey == upgradeKey {
		t.Fatalf("the meter uploaded %s and then %s, expected two keys", upgradeKey, d.nextKey)
	}
	for _, key := range d.storage.List(0, 1<<64-1) {
		if value := d.storage.Get(key); len(value) >= keys.Size {
			if private, err := keys.NewPrivate(value[:keys.Size]); err == nil && private.Public() == upgradeKey {
				t.Errorf("record %x still has the upgrade key", key)
			}
		}
	}
}
