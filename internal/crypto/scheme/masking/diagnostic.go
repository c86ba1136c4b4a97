package masking

import (
	"errors"
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	// DiagnosticLabel separates the inputs of diagnostics from those of intervals.
	DiagnosticLabel = "fogsum/v3/diagnostic"

	proofSeedLabel = "fogsum/v3/range-proof"
)

// NewProver implements the method of scheme.Epoch.
func (d *Deriver) NewProver(key *keys.Private, input scheme.DiagnosticInput, value int64) *rangeproof.Prover {
	var seed [rangeproof.SeedSize]byte
	keys.Secret(key.Bytes()).DeriveInto(seed[:], proofSeedLabel, slices.Concat(d.Params.Context[:], input.Encode()))
	return rangeproof.NewProver(seed, value)
}

// term is a report or an aggregate, with its per-epoch offsets and its factor in a sum.
type term struct {
	factor           uint32
	payload, offsets []byte
}

// CombineSamples returns the aggregate of weight * (diagnostic + c*report) over samples, and
// the plaintext that their range proofs have shown for it.
func CombineSamples(
	epoch scheme.Epoch, challenge scheme.Challenge, samples []scheme.Sample,
) (aggregate []byte, expected *big.Int, err error) {
	// Per-epoch offsets apply to the combined base, so only the diagnostics contribute them.
	sizes, expected := epoch.Sizes(), new(big.Int)
	noOffsets := make([]byte, sizes.Offsets)
	var reports, diagnostics []term
	for _, sample := range samples {
		weight := challenge.ComputeWeight(sample.Slot)
		reports = append(reports, term{weight, sample.Report, noOffsets})
		diagnostics = append(diagnostics, term{weight, sample.Diagnostic, sample.Offsets})
		expected.Add(expected, new(big.Int).Mul(big.NewInt(int64(weight)), sample.Opened))
	}
	if aggregate, err = sumTerms(epoch, reports); err == nil {
		reportSum := term{challenge.ComputeFactor(), aggregate[:sizes.Report], noOffsets}
		aggregate, err = sumTerms(epoch, append(diagnostics, reportSum))
	}
	return aggregate, expected, err
}

// sumTerms doubles and adds. In both schemes an aggregate has the layout of a report followed by its offsets.
func sumTerms(epoch scheme.Epoch, terms []term) ([]byte, error) {
	sum, size := epoch.NewAggregator().Bytes(), epoch.Sizes().Report
	for bit := uint32(1) << 31; bit != 0; bit >>= 1 {
		aggregator := epoch.NewAggregator()
		err := errors.Join(aggregator.Add(sum[:size], sum[size:]), aggregator.Add(sum[:size], sum[size:]))
		for _, t := range terms {
			if t.factor&bit != 0 {
				err = errors.Join(err, aggregator.Add(t.payload, t.offsets))
			}
		}
		if err != nil {
			return nil, err
		}
		sum = aggregator.Bytes()
	}
	return sum, nil
}

// DigestPads implements the method of scheme.Diagnostic. respond returns the
// response of a holder for a set of one meter, with which it shares pad.
func (d *Deriver) DigestPads(secrets scheme.MeterSecrets, respond func(pad *Pad) ([]byte, error)) ([]byte, error) {
	pads, err := d.DeriveMeterPads(secrets)
	if err != nil {
		return nil, err
	}
	digests := make([]byte, 0, len(pads)*scheme.DigestSize)
	for index := range pads {
		value, err := respond(&pads[index])
		if err != nil {
			return nil, err
		}
		digests = append(digests, scheme.DigestResponse(value)...)
	}
	return digests, nil
}
