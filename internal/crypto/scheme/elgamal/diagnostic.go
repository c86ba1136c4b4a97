package elgamal

import (
	"encoding/binary"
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
	base  *basePoint
}

func (e *epoch) NewDiagnostic(nonce uint64) scheme.Diagnostic {
	return &diagnostic{epoch: e, base: e.hashDiagnosticPoint(nonce)}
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
	return d.epoch.DigestPads(secrets, func(pad masking.SlotPads) ([]byte, error) {
		return d.epoch.computeResponse(pad, d.base, slotset.NewFull(1))
	})
}

func (d *diagnostic) Respond(state []byte, slots slotset.Set) ([]byte, error) {
	pads, err := masking.GetHolderPads(state)
	if err != nil {
		return nil, err
	}
	return d.epoch.computeResponse(pads, d.base, slots)
}

func (d *diagnostic) Unmask(aggregate []byte, responses []scheme.Response) ([]byte, error) {
	return d.epoch.removeMasks(d.base, aggregate, responses)
}

func (d *decrypter) IsZero(nonce uint64, slots slotset.Set, unmasked []byte) (bool, error) {
	padSum, err := d.epoch.sumPads(d.pads, slots)
	if err != nil {
		return false, err
	}
	point, err := curve.DecodePoint(unmasked)
	padPoint := new(edwards25519.Point).ScalarMult(padSum, &d.epoch.hashDiagnosticPoint(nonce).point)
	return err == nil && curve.IsIdentity(point.MultByCofactor(point.Subtract(&point, padPoint))), nil
}
