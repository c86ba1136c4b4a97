package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/identity"
)

func TestSecondLateKeyAfterARestoreSpoilsNoTotal(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	d := n.devices[0]
	unusedKey := d.nextKey
	d.nextKey, d.isDark = keys.Public{}, true
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	backup := g.rosters
	g.storeEpochKey(d, identity.SignEpochKey(d.secret, n.deployment, g.number, 2, unusedKey,
		keys.SignatureRandomness{}).Append(nil))
	n.runIntervals(firstInterval, firstInterval+3)
	// The holders fetch the key, as they do with that of any other meter.
	g.collectResponses(g.getLatestRoster(), firstInterval+3, makeSet(20), 4)

	withFirstKey := g.rosters
	g.rosters, d.isDark = backup, false
	g.setRoute(0, 1, 2)
	n.runIntervals(firstInterval+4, firstInterval+6)
	g.checkTotal(firstInterval+6, 20)

	// A fog node that serves the first key again lacks the center's authorization for it.
	withSecondKey := g.rosters
	g.serveRosters(withFirstKey...)
	if responses := g.collectResponses(backup[len(backup)-1], firstInterval+5, makeSet(20), 4); len(responses) != 0 {
		t.Fatalf("%d holders answer a request that is authorized for neither key", len(responses))
	}
	for _, d := range n.devices {
		d.startMeter()
	}
	g.rosters = withSecondKey
	g.checkTotal(firstInterval+5, 20)
}
