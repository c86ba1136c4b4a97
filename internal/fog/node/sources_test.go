package node_test

import (
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// replayAddress gets no deliveries from the harness.
var replayAddress = netip.MustParseAddrPort("203.0.113.1:9")

func (h *harness) sendPolls(source netip.AddrPort, poll wire.Poll) {
	for slot := range meterCount {
		h.HandleDatagram(source, h.buildDatagram(wire.TypePoll, slot, poll.Append(nil)))
	}
}

// Whichever source is heard first, the leader cannot tell the replays from the meters' own polls.
func TestReplaysBehindANATDoNotRedirectRequests(t *testing.T) {
	for name, first := range map[string]netip.AddrPort{"meters first": meterAddress, "replays first": replayAddress} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
			h.respond, h.datagramTime = h.answerDatagram, time.Millisecond
			h.sendPolls(first, wire.Poll{Interval: interval})
			h.requireTimelyFreeze(meterCount, func() {
				h.sendPolls(meterAddress, wire.Poll{Interval: interval})
				h.sendPolls(replayAddress, wire.Poll{Interval: interval})
			})
		})
	}
}

// A holder sends its keepalive to the successor, which may have begun to lead since the holder's last ack.
func TestKeepaliveToTheLeaderMakesAHolderReachable(t *testing.T) {
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	h.respond, h.datagramTime = h.answerDatagram, time.Millisecond
	h.advanceTime(time.Second)
	h.sendPolls(meterAddress, wire.Poll{})
	h.requireTimelyFreeze(meterCount, nil)
}
