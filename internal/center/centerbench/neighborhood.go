package main

import (
	"math/rand/v2"
	"slices"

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
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const meterCount = 500

// neighborhood produces unmasked aggregates at the cost of one encryption: such an
// aggregate is the report of a meter whose key is the sum of the included pads.
type neighborhood struct {
	epoch    scheme.Epoch
	state    []byte
	included slotset.Set
}

// newNeighborhood takes the secret that the center shares with each slot of r.
func newNeighborhood(fleet *centertest.Fleet, r *roster.Roster, secrets []keys.Secret) neighborhood {
	params := r.SchemeParams(fleet.Deployment)
	n := neighborhood{epoch: schemetest.Must(elgamal.NewEpoch(params)), included: drawIncluded(r.Neighborhood, 0)}
	deriver := masking.Deriver{Params: &params, Reduce: func(m masking.Material) masking.Pad {
		return masking.Pad(curve.ReduceScalar(m).Bytes())
	}}
	key := edwards25519.NewScalar()
	for slot := range n.included.All() {
		pad := deriver.DeriveCenterPad(secrets[slot], slot)
		key.Add(key, schemetest.Must(edwards25519.NewScalar().SetCanonicalBytes(pad[:])))
	}
	state, _, err := n.epoch.SetUpMeter(scheme.MeterSecrets{
		Key:   centertest.DeriveEpochKey(r.Members[0].ID),
		Scale: centerlink.DeriveScaleSeed(fleet.Secrets.Agreement, params.Context),
	})
	n.state = schemetest.Must(state, err)
	copy(n.state, key.Bytes())
	return n
}

// drawIncluded omits up to 1% of the meters, or in one case of twenty up to 9%.
func drawIncluded(number, interval uint32) slotset.Set {
	random := rand.New(rand.NewPCG(uint64(number), uint64(interval)))
	dropout := 0.01 * random.Float64()
	if random.IntN(20) == 0 {
		dropout *= 9
	}
	included := slices.Clone(allSlots)
	for range int(dropout * meterCount) {
		slot := random.IntN(meterCount)
		included[slot/8] &^= 1 << (slot % 8)
	}
	return included
}

var allSlots = schemetest.NewSlotRange(0, meterCount)

// computeTotalWh returns a total between 50 and 150 kWh that is independent of the previous one.
func computeTotalWh(number, interval uint32) int64 {
	return 50_000 + rand.New(rand.NewPCG(uint64(interval), uint64(number))).Int64N(100_000)
}
