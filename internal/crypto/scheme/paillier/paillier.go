// Package paillier implements masked Paillier-2048 encryption.
//
// A meter encrypts (s*x + c + m) mod 2^127-1 under the center's public key,
// where x is its reading, s the epoch's scale, c its pad with the center, and m a
// mask that is shared among the holders. c and m are fresh in every interval.
//
// Privacy rests on m alone. The center can decrypt any single report and may
// choose a malformed modulus, but the plaintext is uniform and independent of x.
// docs/cryptography.md specifies the encodings.
package paillier

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type epoch struct {
	masking.Deriver
	key *publicKey
}

// NewEpoch returns the scheme for params.
func NewEpoch(params scheme.Params) (scheme.Epoch, error) {
	if err := params.Validate(); err != nil {
		return nil, err
	}
	key, err := loadPublicKey(params.PaillierKey)
	if err != nil {
		return nil, err
	}
	truncate := func(material masking.Material) masking.Pad { return masking.Pad(material[:masking.PadSize]) }
	return &epoch{Deriver: masking.Deriver{Params: &params, Reduce: truncate}, key: key}, nil
}

func (e *epoch) Sizes() scheme.Sizes {
	return scheme.Sizes{Report: ciphertext.Size + e.Params.OffsetCount()*elementSize, Response: elementSize}
}

// SetUpMeter returns the state scale || center pad || holder pads || scale. With the
// second copy, a meter detects a damaged scale before it spoils a total.
func (e *epoch) SetUpMeter(secrets scheme.MeterSecrets) (state, offsets []byte, err error) {
	pads, err := e.DeriveMeterPads(secrets)
	if err != nil {
		return nil, nil, err
	}
	scale, centerPad := e.DeriveScale(secrets.Scale), e.DeriveCenterPad(secrets.Center, secrets.Slot)
	state = append(make([]byte, 0, e.getMeterStateSize()), scale[:elementSize]...)
	state = append(state, centerPad[:]...)
	for _, pad := range pads {
		state = append(state, pad[:]...)
	}
	return append(state, scale[:elementSize]...), nil, nil
}

func (e *epoch) getMeterStateSize() int {
	return 2*elementSize + (1+len(e.Params.Committee))*masking.PadSize
}

func (e *epoch) Encrypt(random io.Reader, state []byte, interval uint32, values ...int64) ([]byte, error) {
	if err := e.Params.CheckReading(values); err != nil {
		return nil, err
	}
	return e.encryptAt(random, state, encodeInterval(interval), convertInt64(values[scheme.Active]))
}

func (*epoch) GetReactiveEpoch() scheme.Epoch { return nil }

func (e *epoch) checkMeterState(state []byte) error {
	if len(state) == e.getMeterStateSize()-elementSize {
		return nil // Meter state format 1 has one copy of the scale.
	}
	if err := scheme.CheckSize("meter state", state, e.getMeterStateSize()); err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(state[:elementSize], state[len(state)-elementSize:]) != 1 {
		return errors.New("scale in the meter state differs from its copy")
	}
	return nil
}

func (e *epoch) encryptAt(random io.Reader, state []byte, input padInput, value element) ([]byte, error) {
	if err := e.checkMeterState(state); err != nil {
		return nil, err
	}
	padValues := make([]element, 1+len(e.Params.Committee))
	for index := range padValues {
		padValues[index] = evaluatePad((*masking.Pad)(state[elementSize+index*masking.PadSize:]), input)
	}
	mask, offsets := masking.ComputeOffsets(fieldGroup{}, padValues[1:], e.Params.Threshold)
	plaintext := reduceBytes(state).multiply(value).add(padValues[0]).add(mask)
	encrypted, err := e.key.encrypt(random, plaintext, e.Params.Accelerator)
	if err != nil {
		return nil, err
	}
	return appendElements(encrypted, offsets...), nil
}

func (e *epoch) Respond(state []byte, interval uint32, included slotset.Set) ([]byte, error) {
	pads, err := masking.GetHolderPads(state)
	if err != nil {
		return nil, err
	}
	sum, err := sumPads(pads, encodeInterval(interval), included)
	if err != nil {
		return nil, err
	}
	return appendElements(nil, element{}.subtract(sum)), nil
}

// sumPads returns the sum of the included slots' pad values at input.
func sumPads(pads masking.SlotPads, input padInput, included slotset.Set) (sum element, err error) {
	if err := pads.CheckSlots(included); err != nil {
		return sum, err
	}
	for slot := range included.All() {
		sum = sum.add(evaluatePad(pads.Get(slot), input))
	}
	return sum, nil
}

// padInput is the result of encodeInterval or encodeDiagnosticInput.
type padInput []byte

func encodeInterval(interval uint32) padInput {
	var message [4]byte
	binary.BigEndian.PutUint32(message[:], interval)
	return message[:]
}

// evaluatePad returns a pad's pseudorandom value at input.
func evaluatePad(pad *masking.Pad, input padInput) element {
	output := (*keys.Symmetric)(pad).ComputePRF(input)
	return reduceBytes(output[:])
}
