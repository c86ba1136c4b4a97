package meter_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// renewalInterval starts an epoch whose key setup is spread over a whole day.
const renewalInterval = firstInterval + 2000

func TestRouteDoesNotWaitForAScheduledEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 6)
	g.rotateEpoch(scheme.ElGamal, renewalInterval, n.devices)
	g.setRoute(3, 1, 2)
	n.runIntervals(firstInterval, firstInterval+1)
	g.isDown = [4]bool{true, true, true, false}
	n.runInterval(firstInterval + 2)
	g.checkTotal(firstInterval+2, 6)
}

func TestMoveBeforeAScheduledEpochDropsNoReading(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover := n.devices[0]
	source.rotateEpoch(scheme.ElGamal, renewalInterval, n.devices[:20])
	amended := requireValue(roster.Schedule(source.rosters).Amend(roster.Amendment{
		Interval: firstInterval + 3, Remove: []string{mover.id},
	}))
	source.serveRosters(source.signRoster(amended[0], nil), source.signRoster(amended[1], nil))
	target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	source.server.SetForward(mover.key, target.route)
	mover.isDark = true
	n.runIntervals(firstInterval, firstInterval+4)
	mover.isDark = false
	n.runFor(10 * time.Minute)
	target.checkTotal(firstInterval+3, 21)
	target.checkTotal(firstInterval+4, 21)
}

func TestMoveToARosterUnderThePreviousCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover := n.devices[0]
	target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	n.issueSecondCertificate()
	source.amendRoster(roster.Amendment{Interval: firstInterval + 3})
	source.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices[1:20])
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval, firstInterval+3)
	target.checkTotal(firstInterval+3, 21)
}

func TestForwardRouteUnderTheKeyOfARosterWithoutTheMeter(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover, original, rotated := n.devices[0], n.deployment, *n.deployment
	source.amendRoster(roster.Amendment{Interval: firstInterval + 5, Remove: []string{mover.id}})
	n.runIntervals(firstInterval, firstInterval+1)
	n.centerKey, n.signingKey, n.deployment = requireValue(keys.Generate(n.entropy)), n.generateSigningKey(), &rotated
	rotated.PreviousCenterKeys = []deployment.PreviousCenterKeys{{SigningKey: original.GetCenterKeys().Signing}}
	rotated.CenterAgreementKey, rotated.CenterSigningKey = n.centerKey.Public(), []byte(n.signingKey[32:])
	source.rotateEpoch(scheme.ElGamal, renewalInterval, n.devices[1:20])
	target.rotateEpoch(scheme.ElGamal, firstInterval+5, append(slices.Clone(n.devices[20:]), mover))
	source.setRoute(0, 1, 2)
	target.setRoute(0, 1, 2)
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval+2, firstInterval+5)
	target.checkTotal(firstInterval+5, 21)
}

func TestLateKeyLeavesTheUnusedKeyToAnotherNeighborhood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover := n.devices[0]
	unusedKey := mover.nextKey
	source.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{mover.id}})
	mover.nextKey = keys.Public{}
	target.rotateEpoch(scheme.ElGamal, firstInterval+3, append(slices.Clone(n.devices[20:]), mover))
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval, firstInterval+3)
	target.checkTotal(firstInterval+3, 21)

	mover.startMeter()
	target.amendRoster(roster.Amendment{Interval: firstInterval + 7, Remove: []string{mover.id}})
	mover.nextKey = unusedKey
	source.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices[:20])
	target.server.SetForward(mover.key, source.route)
	n.runIntervals(firstInterval+4, firstInterval+7)
	source.checkTotal(firstInterval+7, 20)
}

func TestDestinationSharesAKeyOfTheSourceWithinItsLifetime(t *testing.T) {
	t.Parallel()
	for excessIntervalCount, expectedCount := range []int{21, 20} {
		n := newNetwork(t)
		source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
		n.runIntervals(firstInterval, firstInterval+1)
		mover := n.devices[0]
		spec := target.makeSpec(scheme.ElGamal, firstInterval+7, append(slices.Clone(n.devices[20:]), mover))
		source.rotateEpoch(scheme.ElGamal, firstInterval+5, n.devices[:20])
		source.amendRoster(roster.Amendment{Interval: firstInterval + 7, Remove: []string{mover.id}})
		spec.ExpiryInterval = source.getLatestRoster().ExpiryInterval + uint32(excessIntervalCount)
		target.serveRosters(append(target.rosters, target.signRoster(roster.New(spec, n.entropy)))...)
		source.server.SetForward(mover.key, target.route)
		n.runIntervals(firstInterval+2, firstInterval+7)
		source.checkTotal(firstInterval+6, 20)
		target.checkTotal(firstInterval+7, expectedCount)
	}
}

func TestScheduledMoveKeepsTheLinkOfTheSource(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover := n.devices[0]
	source.link.HasNAT = true
	source.setRoute(0, 1, 2)
	source.amendRoster(roster.Amendment{Interval: firstInterval + 8, Remove: []string{mover.id}})
	target.amendRoster(roster.Amendment{Interval: firstInterval + 8, Add: listMembers(mover)})
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval, firstInterval+5)
	if target.offsets[messageID{mover, 1}] == nil {
		t.Fatal("the meter has not installed the target's roster")
	}
	// Behind a NAT, no request reaches a meter after a failover.
	source.isDown[0] = true
	n.runUntil(firstInterval+6, 0)
	mover.checkError(mover.recordReading(mover.makeReading(firstInterval + 6)))
	n.runUntil(firstInterval+6, n.timing.Cutoff)
	if source.reports[messageID{mover, firstInterval + 6}] == nil {
		t.Error("the report has not reached a live replica by the cutoff")
	}
}

func (n *network) issueSecondCertificate() {
	previous := n.authority
	n.authority.Key = n.generateSigningKey()
	n.authority.Certificate = trust.Certificate{
		Serial: 2, NotAfter: previous.Certificate.NotAfter, Key: trust.GetPublicKey(n.authority.Key),
	}
	requireNoError(n.authority.Certificate.Sign(n.deployment.Root, previous.Key))
}

func TestAmendmentUnderANewCertificateKeepsTheScheduledEpochOfAJoiningMeter(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	joining := n.addDevices(1)[0]
	g.rotateEpoch(scheme.ElGamal, firstInterval+8, n.devices)
	joining.route = g.route
	joining.startMeter()
	n.runIntervals(firstInterval, firstInterval+5)
	if !joining.IsSetUp() {
		t.Fatal("the joining meter has not installed its epoch")
	}
	n.issueSecondCertificate()
	amended := requireValue(roster.Schedule(g.rosters).Amend(roster.Amendment{Interval: firstInterval + 7}))
	g.serveRosters(g.signRoster(amended[0], nil), g.signRoster(amended[1], nil))
	joining.startMeter()
	n.runIntervals(firstInterval+6, firstInterval+8)
	g.checkTotal(firstInterval+8, 21)
}

func TestMeterReturnsPastAnAmendmentUnderARevokedCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover, revoked := n.devices[0], n.authority
	source.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{mover.id}})
	n.issueSecondCertificate()
	target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval, firstInterval+3)

	current := n.authority
	n.authority = revoked
	source.amendRoster(roster.Amendment{Interval: firstInterval + 7})
	n.authority = current
	source.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices[:20])
	target.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices[20:])
	target.server.SetForward(mover.key, source.route)
	n.runIntervals(firstInterval+4, firstInterval+7)
	source.checkTotal(firstInterval+7, 20)
}

// No roster that the meter has stored shows its time in former, so only the forward route does.
func TestBacklogOfAFormerNeighborhoodIsReportedAfterAnEarlierSync(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	home, former := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 40)
	others, mover := slices.Clone(n.devices), n.addDevices(1)[0]
	home.amendRoster(roster.Amendment{Interval: firstInterval + 4, Add: listMembers(mover)})
	mover.nextKey = keys.Public{}
	former.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	former.amendRoster(roster.Amendment{Interval: firstInterval + 4, Remove: []string{mover.id}})
	n.devices = others
	n.runIntervals(firstInterval, firstInterval+4)
	home.server.SetForward(mover.key, former.route)
	mover.route, n.devices = home.route, append(others, mover)
	mover.startMeter()
	n.runIntervals(firstInterval+5, firstInterval+6)
	mover.checkError(mover.recordReading(mover.makeReading(firstInterval + 3)))
	n.runIntervals(firstInterval+7, firstInterval+8)
	former.checkTotal(firstInterval+3, 41)
}
