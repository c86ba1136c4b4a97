package meter_test

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/verify/knownbug"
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

	g.rosters, d.isDark = backup, false
	g.setRoute(0, 1, 2)
	n.runIntervals(firstInterval+4, firstInterval+6)
	knownbug.Expect(t, "second-late-key-after-restore", "^0 responses", func() error {
		r := g.getLatestRoster()
		if count := len(g.collectResponses(r, firstInterval+6, makeSet(20), 8)); count < r.Threshold {
			return fmt.Errorf("%d responses, expected at least %d", count, r.Threshold)
		}
		g.checkTotal(firstInterval+6, 20)
		return nil
	})
}
