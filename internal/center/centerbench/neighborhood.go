package main

import (
	"bytes"
	"crypto/rand"
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/elgamal"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// neighborhood stands in for the meters and holders of one. It produces unmasked aggregates at the cost of one
// encryption: such an aggregate is the report of a meter whose key is the sum of the included pads.
type neighborhood struct {
	number        uint32
	epoch         scheme.Epoch
	state         []byte
	aggregateSize int
	included      slotset.Set
	// setHash and the key of the last holder verify the center's authorization.
	setHash          [32]byte
	authorizationKey keys.Symmetric
	// freeze and publish are those of the current interval.
	freeze  *rpc.Freeze
	publish *rpc.Publish
}

var meterKey = centertest.DeriveKey("meter")

// newNeighborhood takes the secret that the center shares with each slot of r.
func newNeighborhood(fleet *centertest.Fleet, r *roster.Roster, secrets []keys.Secret) *neighborhood {
	params := r.SchemeParams(fleet.Deployment)
	sizes := schemetest.Must(elgamal.NewEpoch(params)).Sizes()
	n := &neighborhood{
		number: r.Neighborhood, aggregateSize: sizes.Report + sizes.Offsets, included: drawIncluded(r.Neighborhood, 0),
		authorizationKey: centerlink.DeriveAuthorizationKey(secrets[r.Committee[r.CommitteeSize-1]], params.Context),
	}
	n.setHash = centerlink.HashIncludedSet(params.Context, r.ListEpochKeys(), n.included)
	deriver := masking.Deriver{Params: &params, Reduce: func(m masking.Material) masking.Pad {
		return masking.Pad(curve.ReduceScalar(m).Bytes())
	}}
	key := edwards25519.NewScalar()
	for slot := range n.included.All() {
		pad := deriver.DeriveCenterPad(secrets[slot], slot)
		key.Add(key, schemetest.Must(edwards25519.NewScalar().SetCanonicalBytes(pad[:])))
	}
	// The mask is replaced below, so a committee of one saves 63 key agreements.
	params.Committee, params.Threshold = []keys.Public{params.Committee[0]}, 1
	n.epoch = schemetest.Must(elgamal.NewEpoch(params))
	state, _, err := n.epoch.SetUpMeter(scheme.MeterSecrets{
		Key: meterKey, Scale: centerlink.DeriveScaleSeed(fleet.Secrets.Agreement, params.Context),
	})
	n.state = schemetest.Must(state, err)
	copy(n.state, key.Bytes())
	return n
}

func (n *neighborhood) buildOperations(interval uint32, fence uint64) {
	// The center stores the masked aggregate without interpreting it.
	aggregate := make([]byte, n.aggregateSize)
	schemetest.Must(rand.Read(aggregate))
	n.freeze = &rpc.Freeze{Fence: fence, Interval: interval, Epoch: 1, Included: n.included, Aggregate: aggregate}
	n.publish = &rpc.Publish{
		Fence: fence, Interval: interval,
		Unmasked: schemetest.Must(n.epoch.Encrypt(nil, n.state, interval, computeTotalWh(n.number, interval))),
	}
}

// checkFrozen panics unless frozen is the proposed set, with a valid authorization.
func (n *neighborhood) checkFrozen(frozen *rpc.Frozen) {
	tag := centerlink.AuthorizeSet(&n.authorizationKey, n.freeze.Interval, n.setHash)
	if !bytes.Equal(frozen.Included, bytes.TrimRight(n.included, "\x00")) ||
		!bytes.Equal(frozen.Aggregate, n.freeze.Aggregate) || !bytes.HasSuffix(frozen.Authorizations, tag[:]) {
		panic(fmt.Sprintf("neighborhood %d has the frozen set %v, expected %v", n.number, frozen, n.freeze))
	}
}
