// Package scheme defines masked additively homomorphic encryption with
// secret-shared dropout recovery. It does no I/O and enforces no policy: the
// privacy floor and the answer-once rules belong to package meter.
package scheme

import (
	"errors"
	"io"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// MaxReadingWh bounds a reading: -MaxReadingWh <= wh <= MaxReadingWh.
const MaxReadingWh = rangeproof.Bound

// ErrUndecodable means that the masks did not cancel: the aggregate, the
// included set or a holder's response is wrong.
var ErrUndecodable = errors.New("aggregate does not decrypt to a total in range")

// ErrInconsistent means that the responses contain more errors than their
// redundancy can locate.
var ErrInconsistent = errors.New("holder responses are inconsistent")

// Params are the public parameters of one epoch of one neighborhood.
type Params struct {
	Scheme ID
	// Context is a hash of the deployment, neighborhood, epoch, scheme,
	// threshold and committee. Every derivation is bound to it.
	Context   [32]byte
	Threshold int
	// Committee lists the holders' keys. Holder j has Shamir coordinate j+1.
	Committee []keys.Public
	// PaillierKey is the center's modulus.
	PaillierKey []byte
	// HasReactive adds the quantity Reactive to every report. It needs the scheme ElGamal.
	HasReactive bool
	// Accelerator is nil outside the simulators.
	Accelerator Accelerator
}

// ScaleSeed derives the secret per-epoch scale on readings. The center and the
// meters know it, and fog nodes do not.
type ScaleSeed [16]byte

// MeterSecrets are the secret inputs of one meter in one epoch.
type MeterSecrets struct {
	Slot int
	Key  *keys.Private
	// Center is the secret that the meter shares with the center.
	Center keys.Secret
	Scale  ScaleSeed
}

// CenterSecrets are the secret inputs of the center in one epoch.
type CenterSecrets struct {
	// PaillierKey is the encoded Paillier private key.
	PaillierKey []byte
	// Meters holds the secret shared with the meter in each slot.
	Meters []keys.Secret
	Scale  ScaleSeed
}

// Sizes are the exact lengths in bytes of an epoch's payloads.
type Sizes struct {
	// Offsets is the length of a meter's per-epoch share offsets. It is 0 if
	// the scheme sends none, or sends them in every report.
	Offsets int
	// Report covers every quantity, and Response is the length of one value of a holder.
	Report, Response int
}

// Response is the answer of the holder with committee index Holder.
type Response struct {
	Holder int
	Value  []byte
}

// Quantity is what one value of a reading measures.
type Quantity uint8

// The quantities, in their order in a report. The values enter hashes, so they never change.
const (
	// Active is net active energy in Wh.
	Active Quantity = iota
	// Reactive is net reactive energy in varh. It has the same bound.
	Reactive
)

// Epoch is a scheme instantiated with Params. It holds public precomputation
// only, is cheap to construct, and is safe for concurrent use, so the simulated
// meters of a neighborhood may share one.
type Epoch interface {
	Sizes() Sizes
	// GetReactiveEpoch returns nil without Params.HasReactive. Otherwise its result is this epoch, except that Respond,
	// Unmask and FindFaultyHolders handle the quantity Reactive instead of Active.
	GetReactiveEpoch() Epoch

	// SetUpMeter runs a meter's key agreement with the committee. It returns
	// the secret state for Encrypt, and the public per-epoch share offsets.
	// Both are deterministic.
	SetUpMeter(secrets MeterSecrets) (state, offsets []byte, err error)
	// Encrypt returns the report payload for a reading, which has exactly one value for each quantity of the epoch.
	// Two different payloads for one interval reveal the difference of their readings.
	Encrypt(random io.Reader, state []byte, interval uint32, values ...int64) ([]byte, error)

	// SetUpHolder runs the key agreement of the holder with committee index
	// holder with every member, by slot. It returns the secret state for
	// Respond. previousState, if not nil, is the state for a prefix of members,
	// and is refused if it was derived from other secrets.
	SetUpHolder(secrets MeterSecrets, holder int, members []keys.Public, previousState []byte) ([]byte, error)
	// Respond returns the holder's share of the closing mask plus the masks of
	// the meters outside included. Responses for two sets in one interval
	// reveal a share of the masks of their difference.
	Respond(state []byte, interval uint32, included slotset.Set) ([]byte, error)

	// NewAggregator returns an empty aggregator.
	NewAggregator() Aggregator
	// Unmask interpolates Threshold or more responses, and returns the aggregate
	// ciphertext with its masks removed. If any of them is inconsistent with the
	// others, the result is undecodable. With exactly Threshold, one holder can
	// shift the total, because it knows the scale.
	Unmask(interval uint32, aggregate []byte, responses []Response) ([]byte, error)
	// FindFaultyHolders returns the committee indexes of the wrong responses,
	// malformed ones included. It locates e wrong values among Threshold+2e
	// responses, for e up to 3, and otherwise returns ErrInconsistent.
	FindFaultyHolders(interval uint32, aggregate []byte, responses []Response) ([]int, error)

	// NewProver returns the range proof of the meter with the epoch key key, for its value of input.Quantity.
	// It is deterministic, so the meter stores nothing between the two rounds of a test.
	NewProver(key *keys.Private, input DiagnosticInput, value int64) *rangeproof.Prover
	// EncryptDiagnostic encrypts the blinding of prover, like input.Quantity in a report. With the
	// opening, that yields the meter's report for input.Interval, so call it only for a
	// report that the meter has already produced from state.
	EncryptDiagnostic(random io.Reader, state []byte, input DiagnosticInput, prover *rangeproof.Prover) ([]byte, error)
	// NewDiagnostic returns the holders' and the fog's side of a test.
	NewDiagnostic(challenge Challenge) Diagnostic

	// NewDecrypter returns the center's side of the epoch.
	NewDecrypter(secrets CenterSecrets) (Decrypter, error)
}

// Aggregator combines the reports of one interval without decrypting them.
type Aggregator interface {
	// Add combines one meter's report and per-epoch offsets. After an error,
	// which means that either is malformed, the aggregator is unchanged.
	Add(report, offsets []byte) error
	// Bytes encodes the combined ciphertext and the summed share offsets, which
	// is all that Unmask needs. Add may be called again afterwards.
	Bytes() []byte
}

// Decrypter decrypts totals. It is safe for concurrent use.
type Decrypter interface {
	// Decrypt returns the sum of the readings of included, or ErrUndecodable.
	// hintWh is an estimate of the total, and affects only the running time.
	// Any other error means that the decrypter lacks an included slot.
	Decrypt(interval uint32, included slotset.Set, unmasked []byte, hintWh int64) (int64, error)
	// GetReactiveDecrypter returns the decrypter for the results of Epoch.GetReactiveEpoch, or nil.
	GetReactiveDecrypter() Decrypter
	// GetUnmaskedSize returns the length in bytes of the result of Epoch.Unmask.
	GetUnmaskedSize() int
	// CheckDiagnostic reports whether unmasked, from Diagnostic.Unmask for slots, decrypts to the
	// plaintext that it states. An error means that the decrypter lacks one of the slots.
	CheckDiagnostic(challenge Challenge, slots slotset.Set, unmasked []byte) (bool, error)
}
