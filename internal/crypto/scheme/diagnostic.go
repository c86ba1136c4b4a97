package scheme

import (
	"crypto/sha256"
	"io"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// DigestSize is the length in bytes of the result of DigestResponse.
const DigestSize = 8

// Diagnostic is an epoch's masking at an input that no interval has. Meters encrypt
// only zero there, so its masks hide no reading, and holders may answer for any
// sets, any number of times. docs/diagnosis.md specifies it.
type Diagnostic interface {
	// EncryptZero returns a meter's diagnostic, which has the format of a report.
	EncryptZero(random io.Reader, state []byte) ([]byte, error)
	// ProveReport returns a proof of Sizes.Proof bytes that the meter's diagnostic
	// and its report of wh for interval have the same key. A verifier can test
	// guesses of that report against the proof, so call it only for a report that
	// the meter has already produced from state.
	ProveReport(random io.Reader, state []byte, secrets MeterSecrets, interval uint32, wh int64) ([]byte, error)
	// VerifyReport reports whether proof is a valid result of ProveReport.
	VerifyReport(slot int, interval uint32, report, diagnostic, proof []byte) bool
	// DigestPads returns, by committee index, the DigestResponse of what each holder
	// must respond for this meter alone.
	DigestPads(secrets MeterSecrets) ([]byte, error)

	// Respond is Epoch.Respond for the diagnostics of slots. Each has a pseudorandom
	// weight, so that the errors of two meters do not cancel.
	Respond(state []byte, slots slotset.Set) ([]byte, error)
	// Unmask is Epoch.Unmask for the weighted aggregate of samples.
	Unmask(samples []Sample, responses []Response) ([]byte, error)
}

// Sample is a meter's diagnostic, with its per-epoch share offsets.
type Sample struct {
	Slot                int
	Ciphertext, Offsets []byte
}

// DigestResponse shortens a holder's response for comparison.
func DigestResponse(value []byte) []byte {
	sum := sha256.Sum256(value)
	return sum[:DigestSize]
}
