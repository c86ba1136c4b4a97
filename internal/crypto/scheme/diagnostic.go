package scheme

// A test of a report has two rounds. The meter first gets a DiagnosticInput, commits to a
// range proof, and encrypts that proof's blinding u at the input: its diagnostic. It then gets the
// Challenge, and opens z = u + c*x. The holders unmask diagnostic + c*report, which must be z.
//
// Invariant: an input contains a hash of its challenge, so every mask and blinding meets one c
// only. The combination therefore hides the report's mask, and meters and holders may answer any
// number of times, for any sets. docs/diagnosis.md specifies it.

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// DigestSize is the length in bytes of the result of DigestResponse.
	DigestSize = 8

	nonceHashLabel = "fogsum/v3/diagnostic-nonce"
	factorLabel    = "fogsum/v3/diagnostic-challenge"
	weightLabel    = "fogsum/v3/diagnostic-weight"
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
}

// Encode returns the bytes from which the masks and the blinding are derived.
func (i DiagnosticInput) Encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, i.Interval), i.NonceHash[:]...)
}

// ComputeInput returns the input that belongs to c.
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
	// Opened is the result of rangeproof.Verify.
	Opened *big.Int
}

// DigestResponse shortens a holder's response for comparison.
func DigestResponse(value []byte) []byte {
	sum := sha256.Sum256(value)
	return sum[:DigestSize]
}
