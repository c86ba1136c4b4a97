// Package elgamal implements secret-key exponential ElGamal on edwards25519.
//
// Meter i reports the point (s*x)*G + (e + k)*H, where x is its reading, s the
// epoch's scale, e its pad with the center, k its mask key, which is shared among
// the holders, and H a hash of the epoch and interval. Under the decisional
// Diffie-Hellman assumption k*H is a fresh mask in every interval.
//
// With reactive energy a report has a second point, with the same s, e and k and another H.
//
// Points from other parties may have a component of low order. It is cleared
// before any comparison, so it affects no result.
// docs/cryptography.md specifies the encodings.
package elgamal

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type epoch struct {
	masking.Deriver
	// quantity is the one that Respond, Unmask, FindFaultyHolders and Decrypt handle.
	quantity scheme.Quantity
	// byQuantity has the epoch of each quantity, this one included.
	byQuantity  []*epoch
	latestPoint atomic.Pointer[intervalPoint]
}

// NewEpoch returns the scheme for params.
func NewEpoch(params scheme.Params) (scheme.Epoch, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	reduce := func(material masking.Material) masking.Pad { return masking.Pad(curve.ReduceScalar(material).Bytes()) }
	deriver, byQuantity := masking.Deriver{Params: &params, Reduce: reduce}, make([]*epoch, params.CountQuantities())
	for quantity := range byQuantity {
		byQuantity[quantity] = &epoch{Deriver: deriver, quantity: scheme.Quantity(quantity), byQuantity: byQuantity}
	}
	return byQuantity[scheme.Active], nil
}

func (e *epoch) GetReactiveEpoch() scheme.Epoch {
	if !e.Params.HasReactive {
		return nil
	}
	return e.byQuantity[scheme.Reactive]
}

func (e *epoch) Sizes() scheme.Sizes {
	return scheme.Sizes{
		Offsets: e.Params.OffsetCount() * scalarSize, Report: len(e.byQuantity) * curve.PointSize,
		Response: curve.PointSize,
	}
}

// SetUpMeter returns the state e + k || s*G.
func (e *epoch) SetUpMeter(secrets scheme.MeterSecrets) (state, offsets []byte, err error) {
	pads, err := e.DeriveMeterPads(secrets)
	if err != nil {
		return nil, nil, err
	}
	var values [scheme.MaxCommitteeSize]edwards25519.Scalar
	for index := range pads {
		if _, err := values[index].SetCanonicalBytes(pads[index][:]); err != nil {
			return nil, nil, err
		}
	}
	mask, offsetValues := masking.ComputeOffsets(scalarGroup{}, values[:len(pads)], e.Params.Threshold)
	centerPad := e.DeriveCenterPad(secrets.Center, secrets.Slot)
	key, err := new(edwards25519.Scalar).SetCanonicalBytes(centerPad[:])
	if err != nil {
		return nil, nil, err
	}
	key.Add(key, &mask)
	offsets = slices.Grow(offsets, e.Sizes().Offsets)
	for index := range offsetValues {
		offsets = append(offsets, offsetValues[index].Bytes()...)
	}
	scalePoint := new(edwards25519.Point).ScalarBaseMult(curve.ReduceScalar(e.DeriveScale(secrets.Scale)))
	return slices.Concat(key.Bytes(), encodeAffine(scalePoint)), offsets, nil
}

func parseMeterState(state []byte) (key *edwards25519.Scalar, scalePoint []byte, err error) {
	if err := scheme.CheckSize("meter state", state, scalarSize+affineSize); err != nil {
		return nil, nil, err
	}
	if key, err = edwards25519.NewScalar().SetCanonicalBytes(state[:scalarSize]); err != nil {
		return nil, nil, fmt.Errorf("meter state: %w", err)
	}
	return key, state[scalarSize:], nil
}

// Encrypt is deterministic.
func (e *epoch) Encrypt(_ io.Reader, state []byte, interval uint32, values ...int64) (report []byte, _ error) {
	if err := e.Params.CheckReading(values); err != nil {
		return nil, err
	}
	key, scalePoint, err := parseMeterState(state)
	if err != nil {
		return nil, err
	}
	for quantity, value := range values {
		point, err := e.multiplyPoints(key, e.byQuantity[quantity].getIntervalPoint(interval), value, scalePoint)
		if err != nil {
			return nil, fmt.Errorf("scale in the meter state: %w", err)
		}
		report = append(report, point...)
	}
	return report, nil
}

func (e *epoch) Respond(state []byte, interval uint32, included slotset.Set) ([]byte, error) {
	pads, err := masking.GetHolderPads(state)
	if err != nil {
		return nil, err
	}
	share, err := e.sumPads(pads, included)
	if err != nil {
		return nil, err
	}
	return e.multiplyPoints(share.Negate(share), e.getIntervalPoint(interval), 0, nil)
}
