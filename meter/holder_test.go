package meter_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func makeSet(slotCount int, absentSlots ...int) (set slotset.Set) {
	for slot := range slotCount {
		if !slices.Contains(absentSlots, slot) {
			set.Add(slot)
		}
	}
	return set
}

// requestShare sends one authorized request, and returns the response or nil.
func (g *group) requestShare(r *roster.Roster, slot int, interval uint32, included slotset.Set) []byte {
	header, request := g.makeShareRequest(r, slot, interval, included)
	return g.exchangeShareRequest(g.findDevice(r, slot), header, request)
}

func (g *group) exchangeShareRequest(d *device, header wire.Header, request wire.ShareRequest) []byte {
	id := messageID{d, request.Interval}
	delete(g.responses, id)
	g.sendDatagram(d, 2, header, request.Append(nil))
	g.network.runFor(g.network.timing.Cutoff)
	return g.responses[id]
}

func TestHolderAnswersForOneSetPerInterval(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	n.runUntil(firstInterval, 0) // no meter reports
	r := g.getLatestRoster()
	first := g.requestShare(r, 0, firstInterval, makeSet(20, 0))
	if first == nil {
		t.Fatal("a holder that did not report did not answer")
	}
	for _, phase := range []string{"before a reboot", "after a reboot"} {
		if g.requestShare(r, 0, firstInterval, makeSet(20)) != nil {
			t.Errorf("%s, the holder answered for a second set", phase)
		}
		if repeated := g.requestShare(r, 0, firstInterval, makeSet(20, 0)); !bytes.Equal(repeated, first) {
			t.Errorf("%s, the repeated answer is %x, expected %x", phase, repeated, first)
		}
		n.devices[0].startMeter()
	}
}

func TestHolderAnswersOnceAcrossEpochs(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 6)
	n.runUntil(firstInterval+1, 0)
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+1, makeSet(6)) == nil {
		t.Fatal("the holder did not answer in the first epoch")
	}
	g.rotateEpoch(scheme.ElGamal, firstInterval+1, n.devices)
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+1, makeSet(6)) != nil {
		t.Error("the holder answered for the same interval in a second epoch")
	}
	if g.requestShare(g.getLatestRoster(), 1, firstInterval+1, makeSet(6)) == nil {
		t.Error("a holder asked with an unknown epoch did not sync and answer")
	}
}

func TestHolderEnforcesTheRosterLimits(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 41)
	// Holders learn of this amendment from the requests below.
	g.amendRoster(roster.Amendment{Interval: firstInterval, Remove: []string{"m40"}})
	n.runUntil(firstInterval, 0)
	for slot, test := range []struct {
		name       string
		interval   uint32
		included   slotset.Set
		isAnswered bool
	}{
		{"36 of 40", firstInterval, makeSet(36), true},
		{"35 of 40", firstInterval, makeSet(35), false},
		{"35 and a removed slot", firstInterval, makeSet(41, 35, 36, 37, 38, 39), false},
		{"35 and a slot beyond the roster", firstInterval, makeSet(42, 35, 36, 37, 38, 39, 40), false},
		{"before the epoch", firstInterval - 1, makeSet(40), false},
		{"far in the future", firstInterval + 2, makeSet(40), false},
	} {
		isAnswered := g.requestShare(g.getLatestRoster(), slot, test.interval, test.included) != nil
		if isRefused := len(n.devices[slot].listEvents(meter.EventRefused)) > 0; isAnswered != test.isAnswered ||
			isRefused == isAnswered {
			t.Errorf("%s: answered is %t and refused is %t, expected answered to be %t",
				test.name, isAnswered, isRefused, test.isAnswered)
		}
	}
	if g.requestShare(g.getLatestRoster(), 40, firstInterval, makeSet(40)) != nil {
		t.Error("a removed holder answered")
	}
	small := n.startGroup(scheme.ElGamal, 4)
	if small.requestShare(small.getLatestRoster(), 0, firstInterval, makeSet(4)) != nil {
		t.Error("a holder answered for 4 meters")
	}
}

func TestHolderWithASlowClockAnswersByTheCentersTime(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	n.devices[0].skew = -24 * time.Hour
	if g.requestShare(g.getLatestRoster(), 0, firstInterval, makeSet(20)) == nil {
		t.Error("the holder did not answer for an interval that the center's time has reached")
	}
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+2, makeSet(20)) != nil {
		t.Error("the holder answered for an interval in the future")
	}
}

func TestUnauthorizedRequestDoesNotUseTheAnswer(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	header, request := g.makeShareRequest(g.getLatestRoster(), 0, firstInterval, makeSet(20))
	altered := request
	altered.Included = makeSet(19)
	if g.exchangeShareRequest(n.devices[0], header, altered) != nil {
		t.Error("the holder answered for a set that the center had not authorized")
	}
	if g.exchangeShareRequest(n.devices[0], header, request) == nil {
		t.Error("the holder refused the authorized set")
	}
}
