package meter_test

import (
	"bytes"
	"net/netip"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func TestMeterFindsItsRouteAtARendezvousNode(t *testing.T) {
	t.Parallel()
	const meterCount, rendezvousNode = 6, 3
	endpoint := roster.Endpoint{Node: rendezvousNode, Address: netip.MustParseAddrPort("127.0.0.1:7003")}
	for name, c := range map[string]struct {
		alterList func(valid []byte) []byte
		isUsable  bool
	}{
		"valid":       {func(valid []byte) []byte { return valid }, true},
		"truncated":   {func(valid []byte) []byte { return valid[:len(valid)-1] }, false},
		"too long":    {func(valid []byte) []byte { return bytes.Repeat(valid, 4) }, false},
		"invalid key": {func([]byte) []byte { return endpoint.Append(nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g, interval := n.addGroup(scheme.ElGamal, n.addDevices(meterCount)), uint32(firstInterval)
			listed := endpoint
			listed.Key = g.fogKeys[rendezvousNode].Public()
			g.server.RendezvousNodes = c.alterList(listed.Append(nil))
			downloadCount, probeCount := 0, 0
			n.observeOutput = func(_ *device, datagram meter.Datagram) {
				if header, body, _ := wire.Split(datagram.Data); rostersync.IsRouteProbe(body) {
					probeCount++
				} else if header.Type == wire.TypeSyncRequest &&
					rostersync.Section(body[keys.Size]) == rostersync.SectionRendezvous {
					downloadCount++
				}
			}
			restartAndRun := func(intervalCount int) {
				for _, d := range n.devices {
					d.startMeter()
				}
				for range intervalCount {
					n.runInterval(interval)
					interval++
				}
			}
			if restartAndRun(4); downloadCount != meterCount || probeCount > 0 {
				t.Errorf("%d downloads and %d probes, expected %d and 0", downloadCount, probeCount, meterCount)
			}
			g.isDown = [4]bool{true, true, true, false}
			g.setRoute(rendezvousNode)
			if restartAndRun(2); probeCount > 0 {
				t.Errorf("%d probes within two intervals of the outage, expected 0", probeCount)
			}
			if restartAndRun(5); c.isUsable {
				g.checkTotal(interval-1, meterCount)
			} else if probeCount > 0 {
				t.Errorf("%d probes from an invalid list, expected 0", probeCount)
			}
		})
	}
}
