package paillier

import (
	"encoding/binary"
	"errors"
	"io"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// diagnostic evaluates every pad, the center's too, at input.
type diagnostic struct {
	epoch *epoch
	input padInput
}

func (e *epoch) NewDiagnostic(nonce uint64) scheme.Diagnostic {
	return &diagnostic{epoch: e, input: encodeNonce(nonce)}
}

// encodeNonce returns an input that is longer than that of any interval.
func encodeNonce(nonce uint64) padInput {
	return binary.BigEndian.AppendUint64([]byte(masking.DiagnosticLabel+"\x00"), nonce)
}

func (d *diagnostic) EncryptZero(random io.Reader, state []byte) ([]byte, error) {
	return d.epoch.encryptAt(random, state, d.input, 0)
}

// ProveReport returns the empty proof: the masks of two inputs are unrelated.
func (*diagnostic) ProveReport(io.Reader, []byte, scheme.MeterSecrets, uint32, int64) ([]byte, error) {
	return nil, nil
}

func (*diagnostic) VerifyReport(_ int, _ uint32, _, _, proof []byte) bool { return len(proof) == 0 }

func (d *diagnostic) DigestPads(secrets scheme.MeterSecrets) ([]byte, error) {
	return d.epoch.DigestPads(secrets, func(pad masking.SlotPads) ([]byte, error) {
		return computeResponse(pad, d.input, slotset.NewFull(1))
	})
}

func (d *diagnostic) Respond(state []byte, slots slotset.Set) ([]byte, error) {
	pads, err := masking.GetHolderPads(state)
	if err != nil {
		return nil, err
	}
	return computeResponse(pads, d.input, slots)
}

func (d *diagnostic) Unmask(aggregate []byte, responses []scheme.Response) ([]byte, error) {
	return d.epoch.Unmask(0, aggregate, responses)
}

func (d *decrypter) IsZero(nonce uint64, slots slotset.Set, unmasked []byte) (bool, error) {
	total, err := d.decryptAt(encodeNonce(nonce), slots, unmasked)
	if errors.Is(err, scheme.ErrUndecodable) {
		return false, nil
	}
	return err == nil && total == 0, err
}
