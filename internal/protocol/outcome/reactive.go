package outcome

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
)

// Reactive is the reactive energy of the meters that a published total includes. It is the zero value in every other
// outcome, and in a neighborhood without reactive energy.
type Reactive struct {
	IsPresent bool
	// TotalVarh is import minus export, so it is positive for an inductive load.
	TotalVarh int64
	// Signature is separate from that of the outcome, which a client without reactive energy verifies as ever.
	// It covers the outcome's signed fields too.
	Signature [ed25519.SignatureSize]byte
}

// ComputePowerFactor returns |wh| / sqrt(wh² + varh²), rounded to four decimals. ok is false if both are 0.
func ComputePowerFactor(wh, varh int64) (powerFactor float64, ok bool) {
	if wh == 0 && varh == 0 {
		return 0, false
	}
	// The conversions prevent a fused multiply-add, so that every architecture gets the same result.
	active, reactive := float64(wh), float64(varh)
	apparent := math.Sqrt(float64(active*active) + float64(reactive*reactive))
	return math.Round(10_000*math.Abs(active)/apparent) / 10_000, true
}

// appendResult appends the fields that are both stored and signed.
func (r *Reactive) appendResult(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(r.TotalVarh))
}

// cut decodes the result of appendResult and the signature at the start of data, and returns the rest.
func (r *Reactive) cut(data []byte) (rest []byte, err error) {
	const totalSize = 8
	if len(data) < totalSize+len(r.Signature) {
		return nil, errors.New("the stored reactive energy is truncated")
	}
	r.IsPresent, r.TotalVarh = true, int64(binary.BigEndian.Uint64(data))
	return data[totalSize+copy(r.Signature[:], data[totalSize:]):], nil
}
