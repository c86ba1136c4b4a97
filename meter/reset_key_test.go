package meter_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestKeylessSlotOfAResetTakesNoKeyOfTheForgedEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	first, reset := g.getLatestRoster(), g.makeSpec(scheme.ElGamal, firstInterval+6, n.devices)
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	n.runIntervals(firstInterval, firstInterval+3)

	n.issueSecondCertificate()
	clear(g.offsets) // The stub stores them by the epoch's number.
	reset.Members[0].EpochKey = keys.Public{}
	g.serveRosters(first, g.signRoster(roster.New(reset, n.entropy)))
	g.setRoute(0, 1, 2)
	n.runIntervals(firstInterval+6, firstInterval+7)
	g.checkTotal(firstInterval+7, 20)
}

// revokeCenterKeys gives the center new keys, and every meter that starts from now on the file that revokes the first.
func (n *network) revokeCenterKeys() {
	original, rotated := n.deployment.GetCenterKeys(), *n.deployment
	n.centerKey, n.signingKey, n.deployment = requireValue(keys.Generate(n.entropy)), n.generateSigningKey(), &rotated
	rotated.PreviousCenterKeys = []deployment.PreviousCenterKeys{{
		SigningKey: original.Signing, AgreementKey: original.Agreement, PaillierKey: rotated.CenterPaillierKey,
		RevokedAt: n.getWallTime().Truncate(time.Second),
	}}
	rotated.CenterAgreementKey, rotated.CenterSigningKey = n.centerKey.Public(), []byte(n.signingKey[32:])
}

// The closed neighborhood's own route, and the meter's route file, are newer than the stored route.
func TestReturningMeterIgnoresRoutesUnderARevokedKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source := n.startGroup(scheme.ElGamal, 5)
	mover := n.devices[0]
	for _, d := range n.devices {
		d.isDark = true
	}
	source.rotateEpoch(scheme.ElGamal, firstInterval+3, nil)
	source.setRoute(2, 1, 0)
	n.revokeCenterKeys()
	target := n.startGroup(scheme.ElGamal, 20)
	target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	source.server.SetForward(mover.key, target.route)
	mover.route, mover.isDark = slices.Clone(source.route), false
	mover.startMeter()
	n.runIntervals(firstInterval+3, firstInterval+4)
	target.checkTotal(firstInterval+4, 21)
}
