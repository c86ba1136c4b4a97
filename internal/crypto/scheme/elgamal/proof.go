package elgamal

// A Schnorr proof of knowledge of (k, y) with diagnostic = k*D and report = y*G + k*H.
// The two terms of the report share one commitment. A textbook Chaum-Pedersen proof
// would publish k*H, and so the reading.
//
// Invariant: the prover's statement is true, and is about the report that Encrypt
// returned. From a proof about y'*G + k*H, a verifier could search for y' - y.

import (
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	challengeLabel  = "fogsum/v2/proof-challenge"
	proofNonceLabel = "fogsum/v2/proof-nonce"

	// A proof is the challenge, the response for k and the response for y.
	proofScalarCount = 3
)

func (d *diagnostic) ProveReport(
	random io.Reader, state []byte, secrets scheme.MeterSecrets, interval uint32, wh int64,
) ([]byte, error) {
	key, scalePoint, err := parseMeterState(state)
	if err != nil {
		return nil, err
	}
	scale := curve.ReduceScalar(d.epoch.DeriveScale(secrets.Scale))
	grantedPoint := encodeAffine(new(edwards25519.Point).ScalarBaseMult(scale))
	if subtle.ConstantTimeCompare(grantedPoint, scalePoint) != 1 {
		return nil, errors.New("scale seed is not that of the meter state")
	}
	var entropy [32]byte
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return nil, fmt.Errorf("read proof randomness: %w", err)
	}
	plaintext := scale.Multiply(scale, curve.ConvertInt64(wh))
	statement := d.encodeStatement(secrets.Slot, interval, d.mapWitness(interval, key, plaintext))
	keyNonce := hashToScalar(proofNonceLabel, []byte{0}, key.Bytes(), plaintext.Bytes(), entropy[:], statement)
	plaintextNonce := hashToScalar(proofNonceLabel, []byte{1}, key.Bytes(), plaintext.Bytes(), entropy[:], statement)
	challenge := hashToScalar(challengeLabel, statement, d.mapWitness(interval, keyNonce, plaintextNonce))
	return slices.Concat(challenge.Bytes(), key.MultiplyAdd(challenge, key, keyNonce).Bytes(),
		plaintext.MultiplyAdd(challenge, plaintext, plaintextNonce).Bytes()), nil
}

func (d *diagnostic) VerifyReport(slot int, interval uint32, report, diagnostic, proof []byte) bool {
	scalars, proofErr := decodeScalars("proof", proof, proofScalarCount)
	diagnosticPoint, diagnosticErr := curve.DecodePoint(diagnostic)
	reportPoint, reportErr := curve.DecodePoint(report)
	if errors.Join(proofErr, diagnosticErr, reportErr) != nil {
		return false
	}
	challenge, keyResponse, plaintextResponse := &scalars[0], &scalars[1], &scalars[2]
	factors := []*edwards25519.Scalar{edwards25519.NewScalar().Negate(challenge), keyResponse, plaintextResponse}
	first := new(edwards25519.Point).VarTimeMultiScalarMult(factors[:2],
		[]*edwards25519.Point{&diagnosticPoint, &d.base.point})
	second := new(edwards25519.Point).VarTimeMultiScalarMult(factors,
		[]*edwards25519.Point{
			&reportPoint, &d.epoch.getIntervalPoint(interval).point, edwards25519.NewGeneratorPoint(),
		})
	statement := d.encodeStatement(slot, interval, slices.Concat(diagnostic, report))
	return hashToScalar(challengeLabel, statement, first.Bytes(), second.Bytes()).Equal(challenge) == 1
}

// mapWitness returns the encodings of key*D and plaintext*G + key*H, in constant time.
func (d *diagnostic) mapWitness(interval uint32, key, plaintext *edwards25519.Scalar) []byte {
	second := edwards25519.NewIdentityPoint().MultiScalarMult([]*edwards25519.Scalar{plaintext, key},
		[]*edwards25519.Point{edwards25519.NewGeneratorPoint(), &d.epoch.getIntervalPoint(interval).point})
	return slices.Concat(new(edwards25519.Point).ScalarMult(key, &d.base.point).Bytes(), second.Bytes())
}

// encodeStatement returns context || slot || D || H || diagnostic || report.
func (d *diagnostic) encodeStatement(slot int, interval uint32, diagnosticAndReport []byte) []byte {
	return slices.Concat(d.epoch.Params.Context[:], binary.BigEndian.AppendUint16(nil, uint16(slot)),
		d.base.encoded[:], d.epoch.getIntervalPoint(interval).encoded[:], diagnosticAndReport)
}

// hashToScalar needs no separators, because each part has a fixed length.
func hashToScalar(label string, parts ...[]byte) *edwards25519.Scalar {
	return curve.ReduceScalar(sha512.Sum512(append([]byte(label+"\x00"), slices.Concat(parts...)...)))
}
