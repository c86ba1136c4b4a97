package scheme

import (
	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Accelerator computes the same bytes as the cryptographic libraries, from tables
// that the meters of a simulated neighborhood share. Only simulators have one. It
// is safe for concurrent use.
type Accelerator interface {
	// AgreeAll returns the result of key.AgreeAll(peers).
	AgreeAll(key *keys.Private, peers []keys.Public) ([]keys.Secret, error)
	// DeriveMaterial returns 64 bytes of secret.DeriveBytes.
	DeriveMaterial(secret keys.Secret, label string, context []byte) [64]byte
	// SumScalars returns the sum of the included elements of an array of encoded scalars.
	SumScalars(scalars []byte, included slotset.Set) *edwards25519.Scalar
	// MultiplyPoints returns the encoding of factor*base + wh*scalePoint. base is
	// the encoding of a point of prime order. scalePoint has the coordinates x || y,
	// or is nil if there is no second term.
	MultiplyPoints(factor *edwards25519.Scalar, base [32]byte, wh int64, scalePoint []byte) ([]byte, error)
	// EncryptPaillier returns the encoded ciphertext of plaintext, in which the fixed base
	// has the exponent randomness. All three arguments are big-endian integers.
	EncryptPaillier(modulus, plaintext, randomness []byte) []byte
}
