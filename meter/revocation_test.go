package meter_test

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// The source has unsettled totals, so the target forwards to it while it serves the new certificate.
func TestForwardRouteToAFormerNeighborhoodDelaysNoRevocation(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 20)
	mover, revoked := n.devices[0], n.authority
	source.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{mover.id}})
	target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	source.server.SetForward(mover.key, target.route)
	n.runIntervals(firstInterval, firstInterval+3)

	n.issueSecondCertificate()
	target.amendRoster(roster.Amendment{Interval: firstInterval + 7})
	target.server.SetForward(mover.key, source.route)
	n.runIntervals(firstInterval+4, firstInterval+5)

	n.authority = revoked
	forged := n.addGroup(scheme.ElGamal, append(n.addDevices(19), mover))
	mover.route = forged.route
	mover.startMeter()
	n.runFor(n.timing.Interval)
	if forged.offsets[messageID{mover, 1}] != nil {
		t.Error("the meter has installed a roster under the revoked certificate")
	}
}

// The next neighborhood answers first, and only its roster has the new certificate.
func TestRevocationWaitsForTheRosterOfAFormerNeighborhood(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	home, former := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 40)
	next, mover := n.startGroup(scheme.ElGamal, 20), n.devices[0]
	mover.isDark = true
	home.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{mover.id}})
	former.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
	former.amendRoster(roster.Amendment{Interval: firstInterval + 4, Remove: []string{mover.id}})
	n.issueSecondCertificate()
	mover.nextKey = keys.Public{}
	next.amendRoster(roster.Amendment{Interval: firstInterval + 4, Add: listMembers(mover)})
	n.runIntervals(firstInterval, firstInterval+4)
	home.server.SetForward(mover.key, slices.Concat(next.route, former.route))
	mover.isDark, former.isDown = false, allDown
	n.runIntervals(firstInterval+5, firstInterval+5)
	next.checkTotal(firstInterval+4, 21)
	former.isDown = [4]bool{}
	n.runIntervals(firstInterval+6, firstInterval+7)
	former.checkTotal(firstInterval+3, 41)
}
