package meter_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// holdReply runs until a fog node sends section to d. It returns that datagram undelivered, and leaves d dark.
func (d *device) holdReply(section rostersync.Section) (reply []byte) {
	n := d.network
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if _, body, _ := wire.Split(datagram); header.Type == wire.TypeSyncReply && body[0] == byte(section) {
			reply, d.isDark, d.wakeup, n.observe = datagram, true, idle, nil
		}
	}
	if n.runFor(n.timing.Interval); reply == nil {
		n.t.Fatalf("the meter has not requested section %d", section)
	}
	return reply
}

func TestDelayedManifestConfirmsNoLaterInterval(t *testing.T) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	n.runUntil(firstInterval+3, 0)
	d.checkError(d.recordReading(d.makeReading(firstInterval + 3)))
	manifest := d.holdReply(rostersync.SectionManifest)
	d.wakeup = idle
	g.rotateEpoch(scheme.ElGamal, firstInterval+8, n.devices)
	n.runUntil(firstInterval+10, 0)
	d.isDark = false
	d.receiveDatagram(manifest)
	d.checkError(d.recordReading(d.makeReading(firstInterval + 9)))
	if n.runFor(n.timing.Interval); g.reports[messageID{d, firstInterval + 9}] == nil {
		t.Errorf("the reading is not reported under the new epoch; events: %v", d.events)
	}
}

// The delay of the reply would put the anchor's midpoint at the error of the wrong clock.
func TestDelayedFogTimeVerifiesNoReading(t *testing.T) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	n.runUntil(firstInterval+5, 0)
	d.skew = -n.timing.Interval
	d.checkError(d.recordReading(d.makeReading(firstInterval + 4)))
	reply := d.holdReply(rostersync.SectionTime)
	n.runFor(n.timing.Interval)
	d.receiveDatagram(reply)
	d.isDark = false
	if n.runFor(time.Hour); g.reports[messageID{d, firstInterval + 4}] != nil {
		t.Errorf("the mislabelled reading is reported; events: %v", d.events)
	}
}
