package address

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/served/servedtest"
)

var (
	ownAddress   = netip.MustParseAddrPort("[2001:db8::1]:4059")
	otherAddress = netip.MustParseAddrPort("[2001:db8::2]:4059")
)

// newRouter returns a router that has heard the meter in slot 0 of the first epoch at ownAddress.
func newRouter(hasNAT bool) (*Router, served.Meter) {
	mesh := servedtest.NewMesh(hasNAT)
	r, m := NewRouter(mesh, nil, &Keepalives{}), mesh.Epochs[0].GetMember(0)
	r.RecordSource(makeUplink(m, ownAddress))
	return r, m
}

func makeUplink(m served.Meter, source netip.AddrPort) served.Uplink {
	return served.Uplink{Meter: m, Message: gateway.Message{From: gateway.Path{Address: source}}}
}

func checkAddress(t *testing.T, r *Router, m served.Meter, expected netip.AddrPort) {
	t.Helper()
	if actual := r.SelectPath(m).Address; actual != expected {
		t.Errorf("the path leads to %s, expected %s", actual, expected)
	}
}

func TestOnlyADatagramThatCannotBeAReplayMovesAnAddress(t *testing.T) {
	for _, hasNAT := range []bool{false, true} {
		r, m := newRouter(hasNAT)
		r.RecordSource(makeUplink(m, otherAddress))
		checkAddress(t, r, m, ownAddress)
		r.ConfirmSource(makeUplink(m, otherAddress), 0)
		checkAddress(t, r, m, otherAddress)
	}
}

func TestMoveAppliesToEveryEpochOfTheMeter(t *testing.T) {
	r, m := newRouter(false)
	r.ConfirmSource(makeUplink(m, otherAddress), 0)
	checkAddress(t, r, r.mesh.Epochs[1].GetMember(servedtest.MeterCount-1), otherAddress)
}

func TestAnnouncementMustBeNewAndNotFarInTheFuture(t *testing.T) {
	r, m := newRouter(false)
	for index, test := range []struct {
		source  netip.AddrPort
		offset  time.Duration
		isFresh bool
	}{
		{otherAddress, 0, true}, {ownAddress, 0, false}, {ownAddress, -time.Second, false},
		{ownAddress, r.mesh.Timing.Deadline, false}, {ownAddress, time.Second, true},
	} {
		if r.HandleAnnouncement(makeUplink(m, test.source), r.mesh.Origin.Add(test.offset)) != test.isFresh ||
			IsStored(m, test.source) != test.isFresh {
			t.Errorf("announcement %d: expected its acceptance to be %t", index, test.isFresh)
		}
	}
}

func TestMoveIsBackedUpAfterOneRadioTimeout(t *testing.T) {
	r, m := newRouter(false)
	r.ConfirmSource(makeUplink(m, otherAddress), 0)
	for expectedCount, delay := range []time.Duration{r.mesh.Timing.RadioTimeout() - 1, 1} {
		servedtest.Advance(r.mesh, delay)
		if r.BackUp(); m.Neighborhood.CountOperations() != expectedCount {
			t.Errorf("%d operations are queued, expected %d", m.Neighborhood.CountOperations(), expectedCount)
		}
	}
}

func TestGatewaysSkipUnreachableReplicas(t *testing.T) {
	r, _ := newRouter(false)
	servedtest.Connect(r.mesh, 2)
	actual := []uint32{r.FindGateway(0), r.FindGateway(1), r.FindGateway(2)}
	if !slices.Equal(actual, []uint32{0, 2, 0}) {
		t.Errorf("gateways are %v, expected [0 2 0]", actual)
	}
}

func TestNewReplicaSendsThroughAnOlderOneWhileThatIsReachable(t *testing.T) {
	r, m := newRouter(false)
	m.Neighborhood.ReplicaSince = []uint32{r.mesh.OpenInterval, 0, 0}
	servedtest.Connect(r.mesh, 1)
	r.UpdateDefaultGateway(true)
	first := r.SelectPath(m).Gateway
	r.mesh.Peers.Find(1).Disconnect()
	r.UpdateDefaultGateway(false)
	if second := r.SelectPath(m).Gateway; first != 1 || second != 0 {
		t.Errorf("gateways are %d and %d, expected 1 and 0", first, second)
	}
}

func TestAlternateSourceIsTriedAfterTimeoutsWhileItsBindingIsOpen(t *testing.T) {
	const bindingTime = 25 * time.Second
	own, other := contact{Path: gateway.Path{Address: ownAddress}}, contact{Path: gateway.Path{Address: otherAddress}}
	unconfirmed := sources{}.add(own, bindingTime).add(other, bindingTime)
	for name, test := range map[string]struct {
		sources  sources
		now      time.Duration
		expected []int
	}{
		"unconfirmed":         {unconfirmed, 0, []int{1, 3}},
		"superseded":          {unconfirmed.confirm(own), 0, []int{3}},
		"superseded replayed": {unconfirmed.confirm(own).add(other, bindingTime), 0, []int{3}},
		"expired":             {unconfirmed, bindingTime, nil},
	} {
		var actual []int
		for timeoutCount := range 4 {
			if test.sources.selectContact(timeoutCount, test.now, bindingTime) == other {
				actual = append(actual, timeoutCount)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the alternate is tried after %v timeouts, expected %v", name, actual, test.expected)
		}
	}
}

func TestRecentKeepaliveMakesAHolderReachable(t *testing.T) {
	for _, isRecent := range []bool{true, false} {
		r, _ := newRouter(true)
		m := r.mesh.Epochs[0].GetMember(1)
		r.keepalives.Add(gateway.Uplink{Meter: m.Meter, Message: makeUplink(m, otherAddress).Message})
		if !isRecent {
			servedtest.Advance(r.mesh, r.mesh.Timing.BindingTime())
		}
		if r.ApplyKeepalives(m.Served); m.GetState().IsReachable() != isRecent {
			t.Errorf("IsReachable is %t, expected %t", !isRecent, isRecent)
		}
	}
}
