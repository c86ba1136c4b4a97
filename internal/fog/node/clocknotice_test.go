package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestLatestClockNoticeOfAMeterReachesTheCenter(t *testing.T) {
	h := newHarness(t, 20, nil)
	for _, clockError := range []time.Duration{time.Hour, -2 * time.Hour} {
		notice := rostersync.AppendClockNotice(nil, h.members[3].Key, clockError)
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 3, notice))
	}
	if h.advanceTime(h.timing.Cutoff); len(h.clockNotices) != 1 || h.clockNotices[0].Slot != 3 ||
		h.clockNotices[0].ErrorS != -7200 {
		t.Errorf("the center has the notices %v, expected one of slot 3 with -7200 s", h.clockNotices)
	}
}
