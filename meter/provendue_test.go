package meter_test

// See journal/bug-fast-boot-drops-backlog.md.

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

// The meter has a final ack, goes dark, loses power after darkCount readings, and then records a reading.
func TestFinalAckOfAnEarlierStartProvesAReadingDue(t *testing.T) {
	const hour = time.Hour
	fastBoot, off := clockStep{hour, 0, time.Minute}, clockStep{downtime: hour}
	for name, c := range map[string]struct {
		labelSkew time.Duration
		steps     []clockStep
	}{
		"right, ahead from a restart":   {0, []clockStep{fastBoot, {}}},
		"right, behind until a restart": {0, []clockStep{{-hour, 0, 0}, off}},
		"corrected, then off":           {hour, []clockStep{{}, off}},
		"off, then corrected":           {hour, []clockStep{{hour, 0, hour}, {}}},
	} {
		// The last restart is late in its interval, so only a periodic save gives a recent bound.
		for darkCount, delay := range map[uint32]time.Duration{1: time.Minute, 5: 12 * time.Minute} {
			t.Run(fmt.Sprintf("%s/%d", name, darkCount), func(t *testing.T) {
				n := newNetwork(t)
				g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
				n.runInterval(firstInterval)
				d.isDark = true
				for interval := uint32(firstInterval + 1); interval <= firstInterval+darkCount; interval++ {
					n.runUntil(interval, 0)
					d.checkError(d.recordReading(d.makeReading(interval)))
				}
				n.runFor(delay)
				d.skew = c.labelSkew
				d.restartAfter(time.Minute)
				if isReported := g.runDarkReading(d, c.steps...); isReported != (c.labelSkew == 0) {
					t.Errorf("isReported is %t with a labelSkew of %s", isReported, c.labelSkew)
				}
			})
		}
	}
}

// A Client runs for most of an interval without a reading or an ack, and is then stopped.
func TestCleanStopKeepsTheProofOfAFinalAck(t *testing.T) {
	socket := requireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	requireNoError(socket.Close()) // The meter is dark.
	synctest.Test(t, func(t *testing.T) {
		const uptime = 12 * time.Minute
		n := newNetwork(t)
		g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
		n.runInterval(firstInterval)
		d.isDark = true
		n.runUntil(firstInterval+1, 0)
		d.checkError(d.recordReading(d.makeReading(firstInterval + 1)))
		time.Sleep(time.Until(n.getWallTime()))
		config := meter.Config{Deployment: n.deployment, Route: d.route, Storage: d.storage}
		client := requireValue(meter.NewClient(config, socket, func(meter.Event) {}))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		requireNoError(client.Run(ctx))
		time.Sleep(uptime)
		requireNoError(client.Run(ctx))
		d.restartAfter(uptime + time.Minute)
		if !g.runDarkReading(d, clockStep{meterSkew: time.Hour, downtime: time.Minute}, clockStep{}) {
			t.Error("the reading is lost")
		}
	})
}

// One meter is off for an hour, records a true reading, and boots an hour ahead. The other boots an hour ahead at once,
// records a wrong reading, and is off for an hour. Both are then corrected at the same time, with the same state.
func TestFastBootAfterALongDowntimeLeavesNoEvidence(t *testing.T) {
	var states [][]byte
	for _, labelSkew := range []time.Duration{0, time.Hour} {
		n := newNetwork(t)
		n.startGroup(scheme.ElGamal, 1)
		d := n.devices[0]
		n.runInterval(firstInterval)
		n.runUntil(firstInterval+1, 0)
		d.checkError(d.recordReading(d.makeReading(firstInterval + 1)))
		d.isDark, d.skew = true, labelSkew
		d.restartAfter(time.Hour + n.timing.Interval - labelSkew)
		d.checkError(d.recordReading(d.makeReading(firstInterval + 6)))
		d.skew = time.Hour
		d.restartAfter(time.Minute + labelSkew)
		d.skew = 0
		d.checkError(d.callMeter(d.Tick))
		state := requireValue(d.storage.(*meter.MemoryStorage).MarshalBinary())
		states = append(states, fmt.Append(state, n.getWallTime()))
	}
	if !bytes.Equal(states[0], states[1]) {
		t.Error("the states or times differ, so the meter could tell the wrong clock")
	}
}
