package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Each reply that the leader relays states a time that is an hour behind.
func TestFollowerStatesItsOwnCenterTime(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond = h.answerDatagram
	h.advanceTime(h.timing.Interval / 3)
	alteredCount := 0
	h.alterEnvelope = func(_ uint32, envelope replica.Envelope) {
		for _, message := range envelope.Message.Messages {
			header, body, err := wire.ParseHeader(message.GetDownlink().GetDatagram())
			if err == nil && header.Type == wire.TypeSyncReply {
				alteredCount++
				rostersync.SetCenterTime(body, h.getWallTime().Add(-time.Hour))
			}
		}
	}
	download := rostersync.NewDownload(rostersync.SectionTime, 1, nil)
	h.respond = func(header wire.Header, body []byte) {
		if h.answerDatagram(header, body); header.Type == wire.TypeSyncReply {
			schemetest.Must(download.HandleReply(body))
		}
	}
	request := download.AppendRequest(nil, h.members[3].Key)
	h.nodes[1].HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 3, request))
	h.advanceTime(time.Minute)
	times, err := rostersync.ParseTime(download.GetResult())
	if err != nil || alteredCount != 1 || h.getWallTime().Sub(times.Center).Abs() > time.Minute {
		t.Errorf("the time is %s with error %v after %d replies of the leader, expected about %s after 1",
			times.Center, err, alteredCount, h.getWallTime())
	}
}
