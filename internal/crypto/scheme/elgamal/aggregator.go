package elgamal

import (
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

type aggregator struct {
	// ciphertexts is indexed by quantity.
	ciphertexts []edwards25519.Point
	offsets     []curve.PublicSum
}

func (e *epoch) NewAggregator() scheme.Aggregator {
	return &aggregator{
		ciphertexts: slices.Repeat([]edwards25519.Point{*edwards25519.NewIdentityPoint()}, len(e.byQuantity)),
		offsets:     make([]curve.PublicSum, e.Params.OffsetCount()),
	}
}

func (a *aggregator) Add(report, offsets []byte) error {
	if err := a.checkOffsets(offsets); err != nil {
		return err
	}
	points, err := decodeCiphertexts("report", report, len(a.ciphertexts))
	if err != nil {
		return err
	}
	for quantity := range a.ciphertexts {
		a.ciphertexts[quantity].Add(&a.ciphertexts[quantity], &points[quantity])
	}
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
	encoded := make([]byte, 0, len(a.ciphertexts)*curve.PointSize+len(a.offsets)*scalarSize)
	for quantity := range a.ciphertexts {
		encoded = append(encoded, a.ciphertexts[quantity].Bytes()...)
	}
	for index := range a.offsets {
		encoded = append(encoded, a.offsets[index].Reduce().Bytes()...)
	}
	return encoded
}

// ciphertexts has a point for each quantity of an epoch.
type ciphertexts [scheme.Reactive + 1]edwards25519.Point

func decodeCiphertexts(name string, encoded []byte, quantityCount int) (points ciphertexts, err error) {
	if err := scheme.CheckSize(name, encoded, quantityCount*curve.PointSize); err != nil {
		return points, err
	}
	for quantity := range quantityCount {
		if points[quantity], err = curve.DecodePoint(encoded[quantity*curve.PointSize:][:curve.PointSize]); err != nil {
			return points, fmt.Errorf("%s: %w", name, err)
		}
	}
	return points, nil
}

// decodeAggregate is the inverse of aggregator.Bytes.
func (e *epoch) decodeAggregate(encoded []byte) (points ciphertexts, offsets []edwards25519.Scalar, err error) {
	sizes := e.Sizes()
	if err := scheme.CheckSize("aggregate", encoded, sizes.Report+sizes.Offsets); err != nil {
		return points, nil, err
	}
	if points, err = decodeCiphertexts("aggregate", encoded[:sizes.Report], len(e.byQuantity)); err != nil {
		return points, nil, err
	}
	offsets, err = decodeScalars("aggregate", encoded[sizes.Report:], e.Params.OffsetCount())
	return points, offsets, err
}
