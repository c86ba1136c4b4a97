package elgamal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// diagnostic replaces the interval's point H by a point D.
type diagnostic struct {
	epoch *epoch
	nonce uint64
	base  *basePoint
}

func (e *epoch) NewDiagnostic(nonce uint64) scheme.Diagnostic {
	return &diagnostic{epoch: e, nonce: nonce, base: e.hashDiagnosticPoint(nonce)}
}

func (e *epoch) hashDiagnosticPoint(nonce uint64) *basePoint {
	return hashToPoint(masking.DiagnosticLabel, e.Params.Context, binary.BigEndian.AppendUint64(nil, nonce))
}

func (d *diagnostic) EncryptZero(_ io.Reader, state []byte) ([]byte, error) {
	key, _, err := parseMeterState(state)
	if err != nil {
		return nil, err
	}
	return d.epoch.multiplyPoints(key, d.base, 0, nil)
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
	share, err := sumWeightedPads(getPad, d.nonce, slots)
	if err != nil {
		return nil, err
	}
	return d.epoch.multiplyPoints(share.Negate(share), d.base, 0, nil)
}

func sumWeightedPads(
	getPad func(slot int) *masking.Pad, nonce uint64, slots slotset.Set,
) (*edwards25519.Scalar, error) {
	var sum, pad edwards25519.Scalar
	for slot := range slots.All() {
		if _, err := pad.SetCanonicalBytes(getPad(slot)[:]); err != nil {
			return nil, fmt.Errorf("pad of slot %d: %w", slot, err)
		}
		sum.MultiplyAdd(curve.ConvertInt64(masking.ComputeWeight(nonce, slot)), &pad, &sum)
	}
	return &sum, nil
}

func (d *diagnostic) Unmask(samples []scheme.Sample, responses []scheme.Response) ([]byte, error) {
	aggregate, err := masking.CombineSamples(d.epoch, d.nonce, samples)
	if err != nil {
		return nil, err
	}
	return d.epoch.removeMasks(d.base, aggregate, responses)
}

func (d *decrypter) IsZero(nonce uint64, slots slotset.Set, unmasked []byte) (bool, error) {
	if err := d.pads.CheckSlots(slots); err != nil {
		return false, err
	}
	padSum, err := sumWeightedPads(d.pads.Get, nonce, slots)
	if err != nil {
		return false, err
	}
	point, err := curve.DecodePoint(unmasked)
	padPoint := new(edwards25519.Point).ScalarMult(padSum, &d.epoch.hashDiagnosticPoint(nonce).point)
	return err == nil && curve.IsIdentity(point.MultByCofactor(point.Subtract(&point, padPoint))), nil
}
