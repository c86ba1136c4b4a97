package ledger_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestOnlyCopiesOfOneRegistrationShareAnIncarnation(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, scriptMeterCount))
	previous := c.Incarnations[0]
	checkRegistration := func(name string, nonce uint64, expectsNew bool) {
		t.Helper()
		actual := schemetest.Must(c.Exchange(0, &rpc.ExchangeRequest{
			RegistrationNonce: nonce, Version: centertest.FogVersion,
		})).Incarnation
		if actual < previous || (actual > previous) != expectsNew {
			t.Errorf("%s: incarnation is %d after %d, expected a new one: %t", name, actual, previous, expectsNew)
		}
		previous = actual
	}
	checkRegistration("first request", 7, true)
	checkRegistration("copy", 7, false)
	c = centertest.NewCenter(c.Store)
	checkRegistration("copy after a center restart", 7, false)
	checkRegistration("different nonce", 8, true)

	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	previous = c.Ledger().GetState().GetFogNode(0).Incarnation
	checkRegistration("copy after a restore", 8, true)
	checkRegistration("no nonce", 0, true)
	checkRegistration("no nonce again", 0, true)
}

func TestNodeThatIsAddedAgainAfterARestoreLearnsThatItIsStale(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(7)}))
	if !schemetest.Must(c.Exchange(6, &rpc.ExchangeRequest{Incarnation: 20})).StaleIncarnation {
		t.Error("a read with an incarnation of the previous center is not stale")
	}
	c.RegisterNodes(6)
	if schemetest.Must(c.Exchange(6, &rpc.ExchangeRequest{Incarnation: c.Incarnations[6]})).StaleIncarnation {
		t.Error("the new incarnation is stale")
	}
}
