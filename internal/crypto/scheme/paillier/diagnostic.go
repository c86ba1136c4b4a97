package paillier

import (
	"errors"
	"io"
	"slices"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// diagnostic takes as a pad's value the one at input plus factor times the one at the interval.
type diagnostic struct {
	epoch     *epoch
	challenge scheme.Challenge
	input     padInput
	factor    element
}

func (e *epoch) NewDiagnostic(challenge scheme.Challenge) scheme.Diagnostic {
	return e.newDiagnostic(challenge)
}

func (e *epoch) newDiagnostic(challenge scheme.Challenge) *diagnostic {
	return &diagnostic{
		epoch: e, challenge: challenge, input: encodeDiagnosticInput(challenge.ComputeInput()),
		factor: convertInt64(int64(challenge.ComputeFactor())),
	}
}

// encodeDiagnosticInput returns an input that is longer than that of any interval.
func encodeDiagnosticInput(input scheme.DiagnosticInput) padInput {
	return append([]byte(masking.DiagnosticLabel+"\x00"), input.Encode()...)
}

func (e *epoch) EncryptDiagnostic(
	random io.Reader, state []byte, input scheme.DiagnosticInput, prover *rangeproof.Prover,
) ([]byte, error) {
	blinding := prover.ComputeBlinding().Bytes()
	slices.Reverse(blinding)
	return e.encryptAt(random, state, encodeDiagnosticInput(input), reduceLongBytes(blinding))
}

func (d *diagnostic) DigestPads(secrets scheme.MeterSecrets) ([]byte, error) {
	return d.epoch.DigestPads(secrets, func(pad *masking.Pad) ([]byte, error) {
		return appendElements(nil, element{}.subtract(d.computeWeightedPad(pad, secrets.Slot))), nil
	})
}

func (d *diagnostic) Respond(state []byte, slots slotset.Set) ([]byte, error) {
	pads, stateErr := masking.GetHolderPads(state)
	sum, sumErr := d.sumWeightedPads(pads, slots)
	if err := errors.Join(stateErr, sumErr); err != nil {
		return nil, err
	}
	return appendElements(nil, element{}.subtract(sum)), nil
}

func (d *diagnostic) computeWeightedPad(pad *masking.Pad, slot int) element {
	value := evaluatePad(pad, encodeInterval(d.challenge.Interval)).multiply(d.factor).add(evaluatePad(pad, d.input))
	return value.multiply(convertInt64(int64(d.challenge.ComputeWeight(slot))))
}

func (d *diagnostic) sumWeightedPads(pads masking.SlotPads, slots slotset.Set) (sum element, err error) {
	if err := pads.CheckSlots(slots); err != nil {
		return sum, err
	}
	for slot := range slots.All() {
		sum = sum.add(d.computeWeightedPad(pads.Get(slot), slot))
	}
	return sum, nil
}

func (d *diagnostic) Unmask(samples []scheme.Sample, responses []scheme.Response) ([]byte, error) {
	aggregate, expected, err := masking.CombineSamples(d.epoch, d.challenge, samples)
	if err != nil {
		return nil, err
	}
	unmasked, err := d.epoch.Unmask(0, aggregate, responses)
	if err != nil {
		return nil, err
	}
	return appendElements(unmasked, convertInteger(expected)), nil
}

func (d *decrypter) CheckDiagnostic(challenge scheme.Challenge, slots slotset.Set, unmasked []byte) (bool, error) {
	padSum, err := d.epoch.newDiagnostic(challenge).sumWeightedPads(d.pads, slots)
	if err != nil || len(unmasked) != ciphertext.Size+elementSize {
		return false, err
	}
	plaintext, isValid := d.key.decrypt(unmasked[:ciphertext.Size], diagnosticPlaintexts)
	difference := plaintext.subtract(padSum).multiply(d.inverseScale).subtract(reduceBytes(unmasked[ciphertext.Size:]))
	return isValid&difference.compareAtMost(0) == 1, nil
}
