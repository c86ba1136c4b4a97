package scheme

// A test of a report has two rounds. The meter first gets a DiagnosticInput, commits to a
// range proof, and encrypts that proof's blinding u at the input: its diagnostic. It then gets the
// Challenge, and opens z = u + c*x. The holders unmask diagnostic + c*report, which must be z.
//
// A report with reactive energy has a proof and a diagnostic for each quantity. One test covers both: it adds the
// reactive terms, times a weight that the meter did not know when it committed, to the active ones.
//
// Invariant: an input contains a hash of its challenge, so every mask and blinding meets one c
// only. The combination therefore hides the report's mask, and meters and holders may answer any
// number of times, for any sets. docs/diagnosis.md specifies it.

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// DigestSize is the length in bytes of the result of DigestResponse.
	DigestSize = 8

	nonceHashLabel = "fogsum/v3/diagnostic-nonce"
	factorLabel    = "fogsum/v3/diagnostic-challenge"
	weightLabel    = "fogsum/v3/diagnostic-weight"
	reactiveLabel  = "fogsum/v4/diagnostic-reactive"
)

// Challenge selects one test of the reports of Interval. The fog keeps Nonce secret until the
// meters have committed.
type Challenge struct {
	Interval uint32
	Nonce    uint64
}

// DiagnosticInput is the part of a Challenge that a meter gets before it commits.
type DiagnosticInput struct {
	Interval  uint32
	NonceHash [sha256.Size]byte
	// Quantity separates the masks and blindings of one report. A shared one would reveal the difference of its values.
	Quantity Quantity
}

// Encode returns the bytes from which the masks and the blinding are derived.
func (i DiagnosticInput) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint32(nil, i.Interval), i.NonceHash[:]...)
	if i.Quantity != Active {
		encoded = append(encoded, byte(i.Quantity))
	}
	return encoded
}

// ComputeInput returns the input of the quantity Active that belongs to c.
func (c Challenge) ComputeInput() DiagnosticInput {
	return DiagnosticInput{Interval: c.Interval, NonceHash: [sha256.Size]byte(c.hashNonce(nonceHashLabel))}
}

// ComputeFactor returns the challenge of the range proof, which is also the factor of the reports.
func (c Challenge) ComputeFactor() uint32 { return binary.BigEndian.Uint32(c.hashNonce(factorLabel)) }

// ComputeWeight returns the factor of the meter in slot in a sum over a group, so that the
// errors of two meters do not cancel.
func (c Challenge) ComputeWeight(slot int) uint32 {
	return binary.BigEndian.Uint32(c.hashNonce(weightLabel, byte(slot>>8), byte(slot))) | 1<<31
}

// ComputeReactiveWeight returns the factor of the reactive terms, so that the errors of a meter's two quantities do
// not cancel.
func (c Challenge) ComputeReactiveWeight() uint32 {
	return binary.BigEndian.Uint32(c.hashNonce(reactiveLabel)) | 1<<31
}

// VerifyProofs checks the concatenated range proofs of a report, one for each quantity. It returns Sample.Opened, or
// nil if a proof is invalid.
func (c Challenge) VerifyProofs(commitments, openings []byte) *big.Int {
	if len(commitments) != 2*rangeproof.CommitmentSize || len(openings) != 2*rangeproof.OpeningSize {
		return rangeproof.Verify(commitments, openings, c.ComputeFactor())
	}
	active := c.VerifyProofs(commitments[:rangeproof.CommitmentSize], openings[:rangeproof.OpeningSize])
	reactive := c.VerifyProofs(commitments[rangeproof.CommitmentSize:], openings[rangeproof.OpeningSize:])
	if active == nil || reactive == nil {
		return nil
	}
	return active.Add(active, reactive.Mul(reactive, big.NewInt(int64(c.ComputeReactiveWeight()))))
}

func (c Challenge) hashNonce(label string, suffix ...byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(label+"\x00"), binary.BigEndian.AppendUint64(nil, c.Nonce), suffix))
	return sum[:]
}

// Diagnostic is an epoch's masking of diagnostic + c*report, for one Challenge.
type Diagnostic interface {
	// DigestPads returns, by committee index, the DigestResponse of what each holder
	// must respond for this meter alone.
	DigestPads(secrets MeterSecrets) ([]byte, error)
	// Respond is Epoch.Respond for the weighted sum over slots.
	Respond(state []byte, slots slotset.Set) ([]byte, error)
	// Unmask is Epoch.Unmask for the weighted sum of samples. It appends the plaintext that
	// their range proofs have shown.
	Unmask(samples []Sample, responses []Response) ([]byte, error)
}

// Sample is a meter's report and diagnostic, with its per-epoch share offsets.
type Sample struct {
	Slot                        int
	Report, Diagnostic, Offsets []byte
	// Opened is the result of Challenge.VerifyProofs.
	Opened *big.Int
}

// DigestResponse shortens a holder's response for comparison.
func DigestResponse(value []byte) []byte {
	sum := sha256.Sum256(value)
	return sum[:DigestSize]
}
