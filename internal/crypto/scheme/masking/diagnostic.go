package masking

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

// DiagnosticLabel separates the inputs of diagnostics from those of intervals.
const DiagnosticLabel = "fogsum/v2/diagnostic"

const weightLabel = "fogsum/v2/diagnostic-weight"

// WeightBits is the bit length of a weight.
const WeightBits = 32

// ComputeWeight returns the public factor of the meter in slot in a sum of diagnostics.
func ComputeWeight(nonce uint64, slot int) int64 {
	message := binary.BigEndian.AppendUint64([]byte(weightLabel+"\x00"), nonce)
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(message, uint16(slot)))
	return int64(binary.BigEndian.Uint32(sum[:]) | 1<<(WeightBits-1))
}

// CombineSamples returns the weighted aggregate of samples, by doubling and adding. In both
// schemes an aggregate has the layout of a report followed by its offsets.
func CombineSamples(epoch scheme.Epoch, nonce uint64, samples []scheme.Sample) ([]byte, error) {
	weights := make([]int64, len(samples))
	for index, sample := range samples {
		weights[index] = ComputeWeight(nonce, sample.Slot)
	}
	sum, size := epoch.NewAggregator().Bytes(), epoch.Sizes().Report
	for bit := WeightBits - 1; bit >= 0; bit-- {
		aggregator := epoch.NewAggregator()
		err := errors.Join(aggregator.Add(sum[:size], sum[size:]), aggregator.Add(sum[:size], sum[size:]))
		for index, sample := range samples {
			if weights[index]>>bit&1 == 1 {
				err = errors.Join(err, aggregator.Add(sample.Ciphertext, sample.Offsets))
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
