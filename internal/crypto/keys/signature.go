package keys

// An X25519 key pair is also an Ed25519 one, as in XEdDSA: the Ed25519 public key is
// the Edwards form of the X25519 key with sign 0. See journal/epoch-keys.md.

import (
	"crypto/ed25519"
	"crypto/sha512"
	"crypto/subtle"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const nonceLabel = "fogsum/v3/signature-nonce\x00"

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// SignatureRandomness is the input Z of XEdDSA.
type SignatureRandomness [64]byte

// Sign returns a signature of message. crypto/ed25519 cannot compute it, because it
// takes a seed, and no seed hashes to an existing X25519 key.
//
// randomness must be fresh if another party can have one message signed twice. With equal
// randomness both signatures have the same nonce, and a hardware fault in one reveals the key.
func (p *Private) Sign(message []byte, randomness SignatureRandomness) Signature {
	key := p.convertToEdwards()
	return key.signWithNonce(key.deriveNonce(message, randomness), message)
}

type edwardsKey struct {
	secret *edwards25519.Scalar
	public []byte
}

// convertToEdwards negates the scalar, in constant time, if its point has sign 1.
func (p *Private) convertToEdwards() edwardsKey {
	secret, _ := edwards25519.NewScalar().SetBytesWithClamping(p.Bytes()) // the length is fixed
	public, encoded := new(edwards25519.Point).ScalarBaseMult(secret).Bytes(), secret.Bytes()
	subtle.ConstantTimeCopy(int(public[Size-1]>>7), encoded, secret.Negate(secret).Bytes())
	public[Size-1] &= 0x7f
	secret, _ = secret.SetCanonicalBytes(encoded) // Bytes is canonical
	return edwardsKey{secret, public}
}

func (k edwardsKey) deriveNonce(message []byte, randomness SignatureRandomness) *edwards25519.Scalar {
	return hashToScalar([]byte(nonceLabel), k.secret.Bytes(), message, randomness[:])
}

func (k edwardsKey) signWithNonce(nonce *edwards25519.Scalar, message []byte) Signature {
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, k.public, message), k.secret, nonce)
	return Signature(slices.Concat(commitment, response.Bytes()))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // the length is fixed
	return scalar
}

// Verify reports whether the private half of p signed message.
func (p Public) Verify(message []byte, signature Signature) bool {
	return p.Validate() == nil && ed25519.Verify(p.encodeEdwards(), message, signature[:])
}

// encodeEdwards returns y = (u - 1) / (u + 1), with sign 0.
func (p Public) encodeEdwards() []byte {
	u, _ := new(field.Element).SetBytes(p[:]) // the length is fixed
	one := new(field.Element).One()
	inverse := new(field.Element).Add(u, one)
	return u.Multiply(u.Subtract(u, one), inverse.Invert(inverse)).Bytes()
}

// CheckSubgroup returns an error unless p passes Validate and is in the subgroup of
// prime order, as every generated key is. Outside it, each private key has seven more
// public keys that give the same secrets. It costs one scalar multiplication.
func (p Public) CheckSubgroup() error {
	if err := p.Validate(); err != nil {
		return err
	}
	if point, err := new(edwards25519.Point).SetBytes(p.encodeEdwards()); err == nil {
		// Scalars are reduced modulo the order L, so L*P = 0 is tested as (L-1)*P = -P.
		one, _ := edwards25519.NewScalar().SetCanonicalBytes(new(field.Element).One().Bytes())
		product := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(one.Negate(one), point, edwards25519.NewScalar())
		if product.Equal(point.Negate(point)) == 1 {
			return nil
		}
	}
	return fmt.Errorf("public key %s is not in the prime-order subgroup", p)
}
