package privacytest

// Attacks on a total's value by a party that has one meter's key, and so the epoch's scale.

import (
	"math/big"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/recovery"
)

const shiftWh = 5000

func (e *epoch) computeShift() *big.Int {
	return schemetest.ScaleReading(e.schemeID, (&masking.Deriver{Params: &e.params}).DeriveScale(e.center.Scale),
		shiftWh)
}

// addToResponse returns value plus numerator/denominator, in the scheme's field.
func addToResponse(id scheme.ID, value []byte, numerator, denominator *big.Int) []byte {
	if id == scheme.Paillier {
		order := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))
		sum := new(big.Int).Mul(numerator, new(big.Int).ModInverse(denominator, order))
		return sum.Add(sum, new(big.Int).SetBytes(value)).Mod(sum, order).FillBytes(make([]byte, len(value)))
	}
	quotient := new(edwards25519.Scalar).Invert(curve.ConvertInteger(denominator))
	term := new(edwards25519.Point).ScalarBaseMult(quotient.Multiply(quotient, curve.ConvertInteger(numerator)))
	return term.Add(term, schemetest.Must(new(edwards25519.Point).SetBytes(value))).Bytes()
}

// shiftTotalAsHolder has one holder guess the other responders of an honest fog node's
// recovery, and scale an error so that the total stays in range.
func shiftTotalAsHolder(f *fixture) (*int64, int64) {
	e := f.startEpoch(f.makeSpec(f.addDevices(meterCount-1, 1)))
	aggregator := e.scheme.NewAggregator()
	for _, report := range e.collectReports(targetInterval) {
		f.requireNoError(aggregator.Add(report.Report, report.Offsets))
	}
	responses := e.requestShareCount(targetInterval, everyone, meterCount)
	numerators, denominator, err := masking.ComputeCoefficients(&e.params, responses[:e.roster.Threshold])
	f.requireNoError(err)
	responses[0].Value = addToResponse(f.schemeID, responses[0].Value, denominator.Mul(denominator, e.computeShift()),
		numerators[0])

	config := recovery.Config{
		Epoch: e.scheme, Timing: f.deployment.Timing, Threshold: e.roster.Threshold, Interval: targetInterval,
		Aggregate: aggregator.Bytes(),
	}
	for holder := range e.roster.Committee {
		config.Holders = append(config.Holders, recovery.Holder{Index: holder, HasReported: true})
	}
	session := recovery.NewSession(config)
	for _, response := range responses {
		session.AddResponse(response.Holder, response.Value)
		for attempt := session.SelectAttempt(); attempt != nil; attempt = session.SelectAttempt() {
			if total := e.decryptUnmasked(targetInterval, everyone, attempt.Unmasked); total != nil {
				return reportSuccess(*total != e.sumReadings(everyone))
			}
			session.Reject()
		}
	}
	f.t.Fatal("the recovery gave no total")
	return nil, 0
}

// This is the limit that the threat model states.
func TestFogNodeWithOneMeterKeyCanShiftATotal(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		e := newFixture(t, id).startNeighborhood()
		unmasked := e.unmaskSum(targetInterval, everyone, e.collectReports(targetInterval),
			e.requestShares(targetInterval, everyone))
		decryptShifted := func(shift *big.Int) *int64 {
			return e.decryptUnmasked(targetInterval, everyone,
				schemetest.TransformPlaintext(&e.params, unmasked, big.NewInt(1), shift))
		}
		next := e.makeSpec(e.listMembers())
		next.Epoch, next.Version, next.FirstInterval = 2, 2, targetInterval+1
		if total := decryptShifted(e.computeShift()); total == nil || *total != e.sumReadings(everyone)+shiftWh ||
			decryptShifted(e.startEpoch(next).computeShift()) != nil {
			t.Error("expected a shifted total with the scale of its epoch, and none with that of another")
		}
	})
}
