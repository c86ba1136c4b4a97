package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

type aggregator struct {
	ciphertext edwards25519.Point
	offsets    []curve.PublicSum
}

func (e *epoch) NewAggregator() scheme.Aggregator {
	return &aggregator{
		ciphertext: *edwards25519.NewIdentityPoint(), offsets: make([]curve.PublicSum, e.Params.OffsetCount()),
	}
}

func (a *aggregator) Add(report, offsets []byte) error {
	if err := a.checkOffsets(offsets); err != nil {
		return err
	}
	point, err := curve.DecodePoint(report)
	if err != nil {
		return fmt.Errorf("report: %w", err)
	}
	a.ciphertext.Add(&a.ciphertext, &point)
	for index := range a.offsets {
		a.offsets[index].Add(offsets[index*scalarSize : index*scalarSize+scalarSize])
	}
	return nil
}

// checkOffsets returns an error unless offsets consists of canonical scalars.
// All but a fraction 2^-127 of those are below 2^252, which one byte shows.
func (a *aggregator) checkOffsets(offsets []byte) error {
	var highBytes byte
	for position := scalarSize - 1; position < len(offsets); position += scalarSize {
		highBytes |= offsets[position]
	}
	if highBytes < 0x10 && len(offsets) == len(a.offsets)*scalarSize {
		return nil
	}
	_, err := decodeScalars("offsets payload", offsets, len(a.offsets))
	return err
}

func (a *aggregator) Bytes() []byte {
	encoded := append(make([]byte, 0, curve.PointSize+len(a.offsets)*scalarSize), a.ciphertext.Bytes()...)
	for index := range a.offsets {
		encoded = append(encoded, a.offsets[index].Reduce().Bytes()...)
	}
	return encoded
}

// decodeAggregate is the inverse of aggregator.Bytes.
func (e *epoch) decodeAggregate(
	encoded []byte,
) (ciphertext edwards25519.Point, offsets []edwards25519.Scalar, err error) {
	if err := scheme.CheckSize("aggregate", encoded, curve.PointSize+e.Sizes().Offsets); err != nil {
		return ciphertext, nil, err
	}
	if ciphertext, err = curve.DecodePoint(encoded[:curve.PointSize]); err != nil {
		return ciphertext, nil, fmt.Errorf("aggregate: %w", err)
	}
	offsets, err = decodeScalars("aggregate", encoded[curve.PointSize:], e.Params.OffsetCount())
	return ciphertext, offsets, err
}
