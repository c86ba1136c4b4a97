package meter_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

const awayInterval = firstInterval + 5

// startRoundTrip moves the dark n.devices[0] to away for awayInterval, and back with the second of three epochs.
// The center has dropped the first epoch, whose end the meter has never seen, when its radio returns.
func (n *network) startRoundTrip() (home, away *group, dropped *roster.Roster) {
	home, away = n.startGroup(scheme.ElGamal, 20), n.startGroup(scheme.ElGamal, 40)
	mover := n.devices[0]
	mover.isDark = true
	home.amendRoster(roster.Amendment{Interval: awayInterval, Remove: []string{mover.id}})
	away.amendRoster(roster.Amendment{Interval: awayInterval, Add: listMembers(mover)})
	away.amendRoster(roster.Amendment{Interval: awayInterval + 1, Remove: []string{mover.id}})
	mover.nextKey = keys.Public{}
	home.rotateEpoch(scheme.ElGamal, awayInterval+1, n.devices[:20])
	n.runIntervals(firstInterval, awayInterval)
	home.rotateEpoch(scheme.ElGamal, awayInterval+4, n.devices[:20])
	n.runIntervals(awayInterval+1, awayInterval+5)
	dropped, home.forwards = home.rosters[0], map[keys.Public][]byte{mover.key: away.route}
	home.serveRosters(home.rosters[1:]...)
	mover.isDark = false
	return home, away, dropped
}

// See journal/bugs/roster-delivery/restart-revives-dropped-epoch.md.
func TestReadingOfARoundTripWaitsForItsOwnEpoch(t *testing.T) {
	for _, name := range []string{"restart", "restart before an ack", "slow clock", "outdated replica"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			home, away, dropped := n.startRoundTrip()
			mover := n.devices[0]
			away.isDown = [4]bool{true, true, true}
			switch name {
			case "restart before an ack":
				home.status = wire.StatusPending
			case "slow clock":
				mover.skew = -2 * time.Hour
			}
			if mover.skew == 0 {
				n.runIntervals(awayInterval+6, awayInterval+7)
			}
			n.runUntil(awayInterval+8, 0)
			switch home.status, mover.skew = 0, 0; name {
			case "restart", "restart before an ack":
				mover.startMeter()
			case "outdated replica":
				home.rosters = append([]*roster.Roster{dropped}, home.rosters...)
				home.setRoute(0, 1, 2) // The new generation starts a sync.
			}
			n.runIntervals(awayInterval+9, awayInterval+10)
			away.isDown = [4]bool{}
			n.runIntervals(awayInterval+11, awayInterval+13)
			if away.reports[messageID{mover, awayInterval}] == nil {
				t.Errorf("the other neighborhood has no report; events: %v", mover.events)
			}
		})
	}
}

func TestMeterThatFollowsARoundTripReportsNoLackOfEnrollment(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	home, _, first := n.startRoundTrip()
	home.serveRosters(append([]*roster.Roster{first}, home.rosters...)...)
	n.runIntervals(awayInterval+6, awayInterval+8)
	if count := len(n.devices[0].listEvents(meter.EventNotEnrolled)); count > 0 {
		t.Errorf("%d not_enrolled events, expected none", count)
	}
}

// See journal/bugs/roster-delivery/forged-manifest-silences-meter.md.
func TestMeterRecoversFromAManifestWithAFalseFirstInterval(t *testing.T) {
	const addressSize, prefixSize = 7, 11
	for _, servedFrom := range []uint32{math.MaxUint32 - 1, math.MaxUint32} {
		t.Run(fmt.Sprint(servedFrom), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
			g.schedule.RoundTime = 400 // On a busy link, the meter lets a request confirm its roster.
			n.runInterval(firstInterval)
			g.alterBody = func(_ *device, body []byte) []byte {
				manifest, err := rostersync.ParseManifest(body[min(len(body), prefixSize):])
				if err != nil || body[0] != byte(rostersync.SectionManifest) {
					return body
				}
				manifest.Epochs[0].FirstInterval, g.alterBody = servedFrom, nil
				manifest.Epochs = append(manifest.Epochs, manifest.Epochs[0])
				section := manifest.Append(nil)
				return append(binary.BigEndian.AppendUint32(body[:addressSize], uint32(len(section))), section...)
			}
			g.setRoute(0, 1, 2) // The new generation starts a sync.
			if n.runIntervals(firstInterval+1, firstInterval+4); g.alterBody != nil {
				t.Fatal("the meter has requested no manifest")
			}
			if g.reports[messageID{d, firstInterval + 4}] == nil || len(d.listEvents(meter.EventNotEnrolled)) > 0 {
				t.Errorf("the meter has stopped reporting; events: %v", d.events)
			}
		})
	}
}
