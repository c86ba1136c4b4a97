package simtest

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

// hasReactive reports whether an epoch of neighborhood under the scheme id has reactive energy.
func (p *Plan) hasReactive(neighborhood uint32, id scheme.ID) bool {
	return id == scheme.ElGamal && int(neighborhood) < len(p.HasReactive) && p.HasReactive[neighborhood]
}

// measuresReactive holds in every neighborhood or in none, because meters move between them.
func (m *meterNode) measuresReactive() bool {
	return slices.Contains(m.sim.HasReactive, true) && !m.lacksReactive
}

// deriveVarh returns the reactive energy that goes with wh, or nil. It draws nothing, so that a seed has the same
// faults with reactive energy as without.
func (m *meterNode) deriveVarh(wh int64) *int64 {
	if !m.measuresReactive() {
		return nil
	}
	return new((wh*wh+int64(m.index))%3001 - 1600)
}
