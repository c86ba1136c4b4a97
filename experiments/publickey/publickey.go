// Package publickey is exponential ElGamal under the center's public key Y, with
// ciphertexts of 64 bytes: r*G and M + r*Y, where M is the masked point of the
// elgamal scheme. The design lost: see journal/public-key-elgamal.md.
package publickey

import (
	"errors"
	"io"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/curve"
	"fogsum.example/fogsum/internal/scheme"
)

// DrawScalar returns a private key or an encryption nonce.
func DrawScalar(random io.Reader) (*edwards25519.Scalar, error) {
	var wide [64]byte
	_, err := io.ReadFull(random, wide[:])
	return curve.ReduceScalar(wide), err
}

// DerivePublicKey returns Y, with the table that makes encryption fastest.
func DerivePublicKey(privateKey *edwards25519.Scalar) curve.Table {
	return curve.NewTable(new(edwards25519.Point).ScalarBaseMult(privateKey), 32)
}

// Encrypt encrypts a report of the elgamal scheme.
func Encrypt(random io.Reader, publicKey curve.Table, masked []byte) ([]byte, error) {
	nonce, nonceErr := DrawScalar(random)
	point, pointErr := curve.DecodePoint(masked)
	if err := errors.Join(nonceErr, pointErr); err != nil {
		return nil, err
	}
	point.Add(&point, publicKey.Multiply(new(edwards25519.Point), nonce))
	return append(new(edwards25519.Point).ScalarBaseMult(nonce).Bytes(), point.Bytes()...), nil
}

// Combine returns the sum of the first components, and the aggregate of the second.
func Combine(epoch scheme.Epoch, reports, offsets [][]byte) (nonceSum *edwards25519.Point, aggregate []byte, err error) {
	nonceSum = edwards25519.NewIdentityPoint()
	aggregator := epoch.NewAggregator()
	for slot, report := range reports {
		nonce, err := curve.DecodePoint(report[:min(len(report), curve.PointSize)])
		if err != nil {
			return nil, nil, err
		}
		if err := aggregator.Add(report[curve.PointSize:], offsets[slot]); err != nil {
			return nil, nil, err
		}
		nonceSum.Add(nonceSum, &nonce)
	}
	return nonceSum, aggregator.Bytes(), nil
}

// Decrypt returns the input for the elgamal scheme's decrypter.
func Decrypt(privateKey *edwards25519.Scalar, nonceSum *edwards25519.Point, unmasked []byte) ([]byte, error) {
	point, err := curve.DecodePoint(unmasked)
	if err != nil {
		return nil, err
	}
	return point.Subtract(&point, new(edwards25519.Point).ScalarMult(privateKey, nonceSum)).Bytes(), nil
}
