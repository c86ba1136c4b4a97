package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type decrypter struct {
	epoch *epoch
	pads  masking.SlotPads
	// paddedSlots has the slots with a pad, and fullPadSum the sum of those pads.
	paddedSlots  slotset.Set
	fullPadSum   *edwards25519.Scalar
	inverseScale *edwards25519.Scalar
	logarithms   *logarithmTable
}

// NewDecrypter builds the process-wide logarithm table on first use, so that no
// total waits for it.
func (e *epoch) NewDecrypter(secrets scheme.CenterSecrets) (scheme.Decrypter, error) {
	scale := curve.ReduceScalar(e.DeriveScale(secrets.Scale))
	d := &decrypter{
		epoch:        e,
		pads:         e.DeriveCenterPads(secrets.Meters),
		inverseScale: scale.Invert(scale),
		logarithms:   getLogarithmTable(),
	}
	for slot := range secrets.Meters {
		if *d.pads.Get(slot) != (masking.Pad{}) {
			d.paddedSlots.Add(slot)
		}
	}
	var err error
	d.fullPadSum, err = e.sumPads(d.pads, d.paddedSlots)
	return d, err
}

// sumPads reads only the pads that included lacks, if those are fewer. The set is public.
func (d *decrypter) sumPads(included slotset.Set) (*edwards25519.Scalar, error) {
	omitted := d.paddedSlots.Subtract(included)
	includedCount, omittedCount := included.Count(), omitted.Count()
	if isSubset := includedCount+omittedCount == d.paddedSlots.Count(); !isSubset || includedCount <= omittedCount {
		return d.epoch.sumPads(d.pads, included)
	}
	omittedSum, err := d.epoch.sumPads(d.pads, omitted)
	if err != nil {
		return nil, err
	}
	return omittedSum.Subtract(d.fullPadSum, omittedSum), nil
}

func (d *decrypter) GetReactiveDecrypter() scheme.Decrypter {
	if !d.epoch.Params.HasReactive {
		return nil
	}
	reactive := *d
	reactive.epoch = d.epoch.byQuantity[scheme.Reactive]
	return &reactive
}

func (*decrypter) GetUnmaskedSize() int { return curve.PointSize }

func (d *decrypter) Decrypt(interval uint32, included slotset.Set, unmasked []byte, hintWh int64) (int64, error) {
	padSum, err := d.sumPads(included)
	if err != nil {
		return 0, err
	}
	point, err := curve.DecodePoint(unmasked)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", scheme.ErrUndecodable, err)
	}
	target := d.removePadsAndScale(&point, padSum, &d.epoch.getIntervalPoint(interval).point)
	total, ok := d.logarithms.findLogarithm(target, hintWh, int64(included.Count())*scheme.MaxReadingWh)
	if !ok {
		return 0, scheme.ErrUndecodable
	}
	return total, nil
}

// removePadsAndScale returns 8 * (unmasked - padSum*base) / scale, which is the plaintext times 8*G.
func (d *decrypter) removePadsAndScale(
	unmasked *edwards25519.Point, padSum *edwards25519.Scalar, base *edwards25519.Point,
) *edwards25519.Point {
	padFactor := edwards25519.NewScalar().Multiply(padSum, d.inverseScale)
	point := edwards25519.NewIdentityPoint().MultiScalarMult(
		[]*edwards25519.Scalar{d.inverseScale, padFactor.Negate(padFactor)}, []*edwards25519.Point{unmasked, base})
	return point.MultByCofactor(point)
}
