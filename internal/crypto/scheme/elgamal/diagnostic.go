package elgamal

import (
	"errors"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// diagnostic has the base D + c*H, where the point D is a hash of the input. With reactive energy it is the
// weighted sum of both quantities' bases.
type diagnostic struct {
	epoch     *epoch
	challenge scheme.Challenge
	base      *basePoint
}

func (e *epoch) NewDiagnostic(challenge scheme.Challenge) scheme.Diagnostic {
	return &diagnostic{epoch: e, challenge: challenge, base: newBasePoint(e.combineBases(challenge))}
}

func (e *epoch) combineBases(challenge scheme.Challenge) *edwards25519.Point {
	var bases ciphertexts
	input, factor := challenge.ComputeInput(), curve.ConvertInt64(int64(challenge.ComputeFactor()))
	for quantity, quantityEpoch := range e.byQuantity {
		input.Quantity = scheme.Quantity(quantity)
		base := bases[quantity].ScalarMult(factor, &quantityEpoch.getIntervalPoint(challenge.Interval).point)
		base.Add(base, e.hashDiagnosticPoint(input))
	}
	return e.combineQuantities(challenge, bases)
}

// combineQuantities returns the active point plus any reactive one times its weight.
func (e *epoch) combineQuantities(challenge scheme.Challenge, points ciphertexts) *edwards25519.Point {
	sum := &points[scheme.Active]
	if e.Params.HasReactive {
		weight := curve.ConvertInt64(int64(challenge.ComputeReactiveWeight()))
		sum.Add(sum, new(edwards25519.Point).ScalarMult(weight, &points[scheme.Reactive]))
	}
	return sum
}

func (e *epoch) hashDiagnosticPoint(input scheme.DiagnosticInput) *edwards25519.Point {
	return e.hashToPoint(masking.DiagnosticLabel, input.Encode())
}

func (e *epoch) EncryptDiagnostic(
	_ io.Reader, state []byte, input scheme.DiagnosticInput, prover *rangeproof.Prover,
) ([]byte, error) {
	key, encodedScale, err := parseMeterState(state)
	if err != nil {
		return nil, err
	}
	scalePoint, err := decodeAffine(encodedScale)
	if err != nil {
		return nil, fmt.Errorf("scale in the meter state: %w", err)
	}
	return edwards25519.NewIdentityPoint().MultiScalarMult([]*edwards25519.Scalar{prover.ComputeBlinding(), key},
		[]*edwards25519.Point{scalePoint, e.hashDiagnosticPoint(input)}).Bytes(), nil
}

func (d *diagnostic) DigestPads(secrets scheme.MeterSecrets) ([]byte, error) {
	return d.epoch.DigestPads(secrets, func(pad *masking.Pad) ([]byte, error) {
		return d.computeResponse(func(int) *masking.Pad { return pad }, slotset.New(secrets.Slot))
	})
}

func (d *diagnostic) Respond(state []byte, slots slotset.Set) ([]byte, error) {
	pads, err := masking.GetHolderPads(state)
	if err := errors.Join(err, pads.CheckSlots(slots)); err != nil {
		return nil, err
	}
	return d.computeResponse(pads.Get, slots)
}

func (d *diagnostic) computeResponse(getPad func(slot int) *masking.Pad, slots slotset.Set) ([]byte, error) {
	share, err := sumWeightedPads(getPad, d.challenge, slots)
	if err != nil {
		return nil, err
	}
	return d.epoch.multiplyPoints(share.Negate(share), d.base, 0, nil)
}

func sumWeightedPads(
	getPad func(slot int) *masking.Pad, challenge scheme.Challenge, slots slotset.Set,
) (*edwards25519.Scalar, error) {
	var sum, pad edwards25519.Scalar
	for slot := range slots.All() {
		if _, err := pad.SetCanonicalBytes(getPad(slot)[:]); err != nil {
			return nil, fmt.Errorf("pad of slot %d: %w", slot, err)
		}
		sum.MultiplyAdd(curve.ConvertInt64(int64(challenge.ComputeWeight(slot))), &pad, &sum)
	}
	return &sum, nil
}

func (d *diagnostic) Unmask(samples []scheme.Sample, responses []scheme.Response) ([]byte, error) {
	aggregate, expected, err := masking.CombineSamples(d.epoch, d.challenge, samples)
	if err != nil {
		return nil, err
	}
	points, offsets, err := d.epoch.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	unmasked, err := d.epoch.removeMasks(d.base, *d.epoch.combineQuantities(d.challenge, points), offsets, responses)
	if err != nil {
		return nil, err
	}
	return append(unmasked, curve.ConvertInteger(expected).Bytes()...), nil
}

func (d *decrypter) CheckDiagnostic(challenge scheme.Challenge, slots slotset.Set, unmasked []byte) (bool, error) {
	if err := d.pads.CheckSlots(slots); err != nil {
		return false, err
	}
	padSum, err := sumWeightedPads(d.pads.Get, challenge, slots)
	if err != nil || len(unmasked) != curve.PointSize+scalarSize {
		return false, err
	}
	point, pointErr := curve.DecodePoint(unmasked[:curve.PointSize])
	expected, expectedErr := edwards25519.NewScalar().SetCanonicalBytes(unmasked[curve.PointSize:])
	if errors.Join(pointErr, expectedErr) != nil {
		return false, nil
	}
	plaintext := d.removePadsAndScale(&point, padSum, d.epoch.combineBases(challenge))
	expectedPoint := new(edwards25519.Point).ScalarBaseMult(expected)
	return plaintext.Equal(expectedPoint.MultByCofactor(expectedPoint)) == 1, nil
}
