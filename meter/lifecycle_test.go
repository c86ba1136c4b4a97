package meter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func isSetupTraffic(header wire.Header) bool {
	return header.Type == wire.TypeSyncRequest || header.Type == wire.TypeSyncReply || header.Type == wire.TypeOffsets
}

func TestTotalsAreExactDespiteLossSkewAndReboots(t *testing.T) {
	for _, id := range []scheme.ID{scheme.Paillier, scheme.ElGamal} {
		t.Run(id.String(), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.loss = 0.15
			g := n.startGroup(id, 80)
			for index, d := range n.devices {
				d.skew = time.Duration(index%11-5) * time.Second
			}
			for interval := uint32(firstInterval); interval < firstInterval+3; interval++ {
				n.runInterval(interval)
				for _, d := range n.devices {
					d.startMeter()
				}
				n.runFor(n.timing.MaxBackoff())
				g.checkTotal(interval, 80)
			}
			n.runFor(n.timing.Deadline) // a lost ack is repeated after the deadline
			for _, d := range n.devices {
				if ackCount := len(d.listEvents(meter.EventAcked)); ackCount != 3 || d.PendingCount() != 0 {
					t.Errorf("meter %s has %d acks and %d pending readings, expected 3 and 0",
						d.id, ackCount, d.PendingCount())
				}
			}
		})
	}
}

func TestRotationChangesSchemeOutsideCollectionTime(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.Paillier, 70)
	g.rotateEpoch(scheme.ElGamal, firstInterval+3, n.devices)
	n.observe = func(d *device, header wire.Header, _ []byte) {
		if phase := n.elapsed % n.timing.Interval; isSetupTraffic(header) && phase < n.timing.Deadline {
			t.Errorf("meter %s: %s datagram %s after a close", d.id, header.Type, phase)
		}
	}
	for interval := uint32(firstInterval); interval < firstInterval+5; interval++ {
		n.runInterval(interval)
		if interval != firstInterval+2 {
			g.checkTotal(interval, 70)
		}
	}
	g.checkTotal(firstInterval+2, 70) // needs the old epoch's pads
}

func TestMeterDarkThroughoutTwoRotationsUsesTheRightEpochs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 10)
	n.runInterval(firstInterval)
	dark := n.devices[3]
	dark.isDark = true
	reversed := slices.Clone(n.devices)
	slices.Reverse(reversed)
	g.rotateEpoch(scheme.Paillier, firstInterval+4, reversed)
	for interval := uint32(firstInterval + 1); interval < firstInterval+8; interval++ {
		n.runInterval(interval)
		dark.startMeter()
		if interval == firstInterval+3 {
			g.rotateEpoch(scheme.ElGamal, firstInterval+7, n.devices)
		}
	}
	dark.isDark = false
	n.runFor(3 * time.Minute)
	for interval := uint32(firstInterval); interval < firstInterval+8; interval++ {
		g.checkTotal(interval, 10)
	}
}

func TestSwapNeedsNoRekey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 100)
	joiner := n.addDevices(1)[0]
	joiner.route = g.route
	joiner.startMeter() // before the roster lists it
	n.runFor(time.Minute)
	g.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(joiner), Remove: []string{"m0"}})
	setupBytes := map[*device]int{}
	n.observe = func(d *device, header wire.Header, datagram []byte) {
		if isSetupTraffic(header) {
			setupBytes[d] += len(datagram)
		}
	}
	for interval := uint32(firstInterval); interval < firstInterval+5; interval++ {
		n.runInterval(interval)
		g.checkTotal(interval, 100)
	}
	for _, d := range n.devices[1:100] {
		if setupBytes[d] == 0 || setupBytes[d] > 1300 {
			t.Errorf("meter %s used %d bytes for the amendment, expected 1 to 1300", d.id, setupBytes[d])
		}
	}
	if dropped := joiner.listEvents(meter.EventDropped); len(dropped) != 3 {
		t.Errorf("the joiner dropped intervals %v, expected the 3 before its enrollment", dropped)
	}
}

func TestMoveLosesNoInterval(t *testing.T) {
	for _, isDark := range []bool{false, true} {
		t.Run(fmt.Sprint("dark=", isDark), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			source, target := n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.Paillier, 20)
			mover := n.devices[0]
			mover.isDark = isDark
			source.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{mover.id}})
			target.amendRoster(roster.Amendment{Interval: firstInterval + 3, Add: listMembers(mover)})
			for interval := uint32(firstInterval); interval < firstInterval+5; interval++ {
				n.runInterval(interval)
				mover.startMeter()
				if interval == firstInterval+1 { // after the mover's first sync
					source.server.SetForward(mover.key, target.route)
				}
			}
			mover.isDark = false
			n.runFor(3 * time.Minute)
			source.checkTotal(firstInterval+2, 20)
			source.checkTotal(firstInterval+3, 19)
			target.checkTotal(firstInterval+2, 20)
			target.checkTotal(firstInterval+3, 21)
			target.checkTotal(firstInterval+4, 21)
			if answered := mover.listEvents(meter.EventAnswered); !slices.Equal(answered, []uint32{firstInterval + 2}) {
				t.Errorf("the mover answered for intervals %v, expected only the one before the move", answered)
			}
		})
	}
}

func TestMeterFollowsAndPersistsANewRoute(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 6)
	g.setRoute(3, 1, 2)
	n.runInterval(firstInterval)
	n.runUntil(firstInterval+1, -time.Second)
	g.isDown = [4]bool{true, true, true, false}
	for _, d := range n.devices {
		d.startMeter() // with the old route as Config.Route
	}
	n.runInterval(firstInterval + 1)
	g.checkTotal(firstInterval+1, 6)
}

func TestReadingsWaitForTheRenewalOfAnExpiredRoster(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 6)
	spec := g.makeSpec(scheme.ElGamal, firstInterval+3, n.devices)
	spec.ExpiryInterval = firstInterval + 4
	g.serveRosters(g.rosters[0], g.signRoster(roster.New(spec, n.entropy)))
	for interval := uint32(firstInterval); interval < firstInterval+6; interval++ {
		n.runInterval(interval)
	}
	if len(g.reports) != 4*6 {
		t.Fatalf("%d reports were acked, expected %d", len(g.reports), 4*6)
	}
	g.amendRoster(roster.Amendment{Interval: firstInterval + 9, ExpiryInterval: firstInterval + 100})
	n.runInterval(firstInterval + 6)
	n.runFor(time.Minute)
	for interval := uint32(firstInterval + 4); interval <= firstInterval+6; interval++ {
		g.checkTotal(interval, 6)
	}
}
