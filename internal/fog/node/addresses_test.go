package node_test

import (
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func (h *harness) buildAnnouncement(header wire.Header, sentAt time.Time) []byte {
	header.Type = wire.TypeAnswer
	return h.authenticate(header, (&wire.Answer{Interval: interval - 1, RetryDelay: 3, Time: sentAt}).Append(nil))
}

// The meters answer only at meterAddress, so a total is complete only if that is the stored address.
func TestOnlyTheNewestAnnouncementMovesAnAddress(t *testing.T) {
	type step struct {
		source netip.AddrPort
		age    time.Duration
	}
	for name, steps := range map[string][]step{
		"a move and a return":    {{otherAddress, time.Second}, {meterAddress, 0}},
		"a replay":               {{meterAddress, 0}, {otherAddress, 0}},
		"a delayed one":          {{meterAddress, 0}, {otherAddress, time.Minute}},
		"a clock that was ahead": {{otherAddress, time.Second}, {otherAddress, -time.Hour}, {meterAddress, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, meterCount, nil)
			now := h.getWallTime()
			for _, s := range steps {
				for slot := range uint16(meterCount) {
					header := wire.Header{Neighborhood: neighborhood, Epoch: 1, Slot: slot}
					h.HandleDatagram(s.source, h.buildAnnouncement(header, now.Add(-s.age)))
				}
				h.mesh.Fence++ // the next leader has only what is stored
				h.advanceTime(time.Second)
			}
			h.respond = h.answerDatagram
			h.requireTimelyFreeze(meterCount, nil)
		})
	}
}

func TestSyncFromANewAddressIsAnsweredWhileTheOldOnesAreSilent(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	for slot := range uint16(meterCount) {
		header := wire.Header{Neighborhood: neighborhood, Epoch: 1, Slot: slot}
		h.HandleDatagram(otherAddress, h.buildAnnouncement(header, h.getWallTime()))
	}
	h.advanceTime(closeAt + h.timing.Cutoff - h.now)
	isAnswered := false
	h.respond = func(header wire.Header, _ []byte) { isAnswered = isAnswered || header.Type == wire.TypeSyncReply }
	request := rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, h.members[0].Key)
	h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 0, request))
	if h.advanceTime(h.timing.RadioTimeout()); !isAnswered {
		t.Errorf("no sync reply within %s", h.timing.RadioTimeout())
	}
}
