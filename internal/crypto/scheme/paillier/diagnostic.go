package paillier

import (
	"encoding/binary"
	"errors"
	"io"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// diagnostic evaluates every pad, the center's too, at the encoding of nonce.
type diagnostic struct {
	epoch *epoch
	nonce uint64
}

func (e *epoch) NewDiagnostic(nonce uint64) scheme.Diagnostic {
	return &diagnostic{epoch: e, nonce: nonce}
}

// encodeNonce returns an input that is longer than that of any interval.
func encodeNonce(nonce uint64) padInput {
	return binary.BigEndian.AppendUint64([]byte(masking.DiagnosticLabel+"\x00"), nonce)
}

func (d *diagnostic) EncryptZero(random io.Reader, state []byte) ([]byte, error) {
	return d.epoch.encryptAt(random, state, encodeNonce(d.nonce), 0)
}

// ProveReport returns the empty proof: the masks of two inputs are unrelated.
func (*diagnostic) ProveReport(io.Reader, []byte, scheme.MeterSecrets, uint32, int64) ([]byte, error) {
	return nil, nil
}

func (*diagnostic) VerifyReport(_ int, _ uint32, _, _, proof []byte) bool { return len(proof) == 0 }

func (d *diagnostic) DigestPads(secrets scheme.MeterSecrets) ([]byte, error) {
	return d.epoch.DigestPads(secrets, func(pad *masking.Pad) ([]byte, error) {
		return appendElements(nil, element{}.subtract(computeWeightedPad(pad, d.nonce, secrets.Slot))), nil
	})
}

func (d *diagnostic) Respond(state []byte, slots slotset.Set) ([]byte, error) {
	pads, stateErr := masking.GetHolderPads(state)
	sum, sumErr := sumWeightedPads(pads, d.nonce, slots)
	if err := errors.Join(stateErr, sumErr); err != nil {
		return nil, err
	}
	return appendElements(nil, element{}.subtract(sum)), nil
}

func computeWeightedPad(pad *masking.Pad, nonce uint64, slot int) element {
	return evaluatePad(pad, encodeNonce(nonce)).multiply(convertInt64(masking.ComputeWeight(nonce, slot)))
}

func sumWeightedPads(pads masking.SlotPads, nonce uint64, slots slotset.Set) (sum element, err error) {
	if err := pads.CheckSlots(slots); err != nil {
		return sum, err
	}
	for slot := range slots.All() {
		sum = sum.add(computeWeightedPad(pads.Get(slot), nonce, slot))
	}
	return sum, nil
}

func (d *diagnostic) Unmask(samples []scheme.Sample, responses []scheme.Response) ([]byte, error) {
	aggregate, err := masking.CombineSamples(d.epoch, d.nonce, samples)
	if err != nil {
		return nil, err
	}
	return d.epoch.Unmask(0, aggregate, responses)
}

func (d *decrypter) IsZero(nonce uint64, slots slotset.Set, unmasked []byte) (bool, error) {
	padSum, err := sumWeightedPads(d.pads, nonce, slots)
	if err != nil {
		return false, err
	}
	plaintext, isValid := d.key.decrypt(unmasked, plaintextSize+masking.WeightBits/8)
	return isValid&plaintext.subtract(padSum).compareAtMost(0) == 1, nil
}
