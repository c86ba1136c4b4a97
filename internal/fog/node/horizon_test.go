package node_test

import (
	"bytes"
	"testing"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestResumedHostWithholdsTheManifestUntilTheCenterResponds(t *testing.T) {
	h := newHarness(t, 10, nil)
	isWithheld := func(datagrams []gateway.Datagram, request []byte) bool {
		for _, datagram := range datagrams {
			if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeSyncReply {
				return bytes.Equal(body, rostersync.MakeEmptyReply(request))
			}
		}
		t.Fatal("the manifest request has no reply")
		return false
	}
	for slot, isExpected := range []bool{false, true} {
		if isExpected {
			h.SetTime(h.getWallTime().Add(4*h.timing.Interval), h.now)
		}
		request := rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, h.members[slot].Key)
		h.HandleDatagram(h.getAddress(slot), h.buildDatagram(wire.TypeSyncRequest, slot, request))
		if actual := isWithheld(h.Step().Datagrams, request); actual != isExpected {
			t.Errorf("withheld is %t, expected %t", actual, isExpected)
		}
	}
}

// The center may have revoked the second epoch since its last response.
func TestWrongEpochNeedsARecentResponseOfTheCenter(t *testing.T) {
	h := newHarness(t, 10, nil)
	h.addEpoch(interval)
	requireReply := func(slot int, expected wire.Status) {
		t.Helper()
		h.acks = nil
		h.HandleDatagram(h.getAddress(slot), h.buildReport(slot, interval))
		h.advanceTime(h.timing.Cutoff)
		h.requireAcks(expected)
	}
	h.advanceTime(h.timing.Deadline)
	requireReply(0, wire.StatusWrongEpoch)

	h.now += h.timing.Deadline // A pause of the node.
	h.SetTime(h.getWallTime(), h.now)
	requireReply(1, wire.StatusPending)
	requireReply(1, wire.StatusWrongEpoch)

	h.isCenterDown = true
	h.advanceTime(h.timing.Deadline)
	requireReply(2, wire.StatusPending)
}
