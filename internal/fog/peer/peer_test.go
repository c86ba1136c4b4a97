package peer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const tolerance, period = 600 * time.Millisecond, 400 * time.Millisecond

// connect returns each node's Peer for the other, after a handshake with the given delay each way.
func connect(delay time.Duration) (atFirst, atSecond *peer.Peer, now time.Duration) {
	atFirst, atSecond = peer.New(2, 0, tolerance), peer.New(1, 0, tolerance)
	for range 2 {
		atSecond.Receive(now+delay, 20, atFirst.TakeEnvelope(now, 10, period))
		atFirst.Receive(now+2*delay, 10, atSecond.TakeEnvelope(now+delay, 20, period))
		now += 2 * delay
	}
	return atFirst, atSecond, now
}

func TestTimeoutFollowsTheRoundTrip(t *testing.T) {
	for _, delay := range []time.Duration{0, 750 * time.Millisecond} {
		p, _, now := connect(delay)
		if expected := period + tolerance + 3*delay; !p.IsReachable() || p.GetExpiry()-now != expected {
			t.Errorf("delay %s: reachable %t for %s, expected true for %s",
				delay, p.IsReachable(), p.GetExpiry()-now, expected)
		}
	}
}

func TestMessagesForAnEarlierIncarnationAndRepeatedOnesAreDropped(t *testing.T) {
	for _, c := range []struct{ incarnation, copyCount, expectedCount int }{{20, 1, 1}, {20, 2, 1}, {21, 1, 0}} {
		sender, receiver, now := connect(0)
		sender.Send(&rpc.GroupMessage{})
		envelope, count := sender.TakeEnvelope(now, 10, period), 0
		for range c.copyCount {
			messages, _ := receiver.Receive(now, uint64(c.incarnation), proto.CloneOf(envelope))
			count += len(messages)
		}
		if count != c.expectedCount {
			t.Errorf("%+v: %d messages were delivered", c, count)
		}
	}
}

func TestTrafficExtendsTheExpiry(t *testing.T) {
	p, _, now := connect(0)
	expiry := p.GetExpiry()
	if p.HandleTraffic(now); p.GetExpiry() != expiry {
		t.Errorf("the bytes of a complete envelope move the expiry to %s, expected %s", p.GetExpiry(), expiry)
	}
	if p.HandleTraffic(expiry); p.GetExpiry() != expiry+tolerance {
		t.Errorf("later bytes move the expiry to %s, expected %s", p.GetExpiry(), expiry+tolerance)
	}
}

func TestProvisionalIncarnationNeverReplacesALiveRegisteredOne(t *testing.T) {
	p, _, now := connect(0)
	provisional := &rpc.Envelope{Incarnation: peer.MakeProvisionalIncarnation(time.Unix(1, 0)), ReceiverIncarnation: 10}
	if _, ok := p.Receive(now, 10, provisional); ok || !p.IsReachable() {
		t.Error("a delayed provisional envelope is accepted, expected it to be dropped")
	}
	if p.Receive(p.GetExpiry(), 10, provisional); !p.IsConnected() || p.IsReachable() {
		t.Errorf("after the expiry: connected %t, reachable %t, expected true, false", p.IsConnected(), p.IsReachable())
	}
	for _, incarnation := range []uint64{19, 21} {
		p.Receive(p.GetExpiry()-1, 10, &rpc.Envelope{Incarnation: incarnation, ReceiverIncarnation: 10})
		if expected := incarnation > 20; p.IsReachable() != expected {
			t.Errorf("incarnation %d after 20: reachable %t, expected %t", incarnation, !expected, expected)
		}
	}
}
