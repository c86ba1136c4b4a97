// Package publickey is exponential ElGamal under the center's public key Y, with
// ciphertexts of 64 bytes: r*G and M + r*Y, where M is the masked point of the
// elgamal scheme. The design lost: see journal/public-key-elgamal.md.
package publickey

import (
	"errors"
	"io"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

const tableRows = 32

var generatorTable = comb.NewTable(comb.Generator, tableRows)

// DrawScalar returns a private key or an encryption nonce.
func DrawScalar(random io.Reader) (*edwards25519.Scalar, error) {
	var wide [64]byte
	_, err := io.ReadFull(random, wide[:])
	return curve.ReduceScalar(wide), err
}

// DerivePublicKey returns Y, with the table that makes encryption fastest.
func DerivePublicKey(privateKey *edwards25519.Scalar) comb.Table {
	return comb.NewTable(generatorTable.Multiply(privateKey), tableRows)
}

// Encrypt encrypts a report of the elgamal scheme.
func Encrypt(random io.Reader, publicKey comb.Table, masked []byte) ([]byte, error) {
	nonce, nonceErr := DrawScalar(random)
	point, pointErr := comb.DecodePoint(masked)
	if err := errors.Join(nonceErr, pointErr); err != nil {
		return nil, err
	}
	products := comb.AppendProducts(nil, nonce, generatorTable, publicKey)
	return append(products[0].Bytes(), point.Add(&products[1]).Bytes()...), nil
}

// Combine returns the sum of the first components, and the aggregate of the second.
func Combine(epoch scheme.Epoch, reports, offsets [][]byte) (nonceSum *comb.Point, aggregate []byte, err error) {
	nonceSum = comb.NewIdentity()
	aggregator := epoch.NewAggregator()
	for slot, report := range reports {
		nonce, err := comb.DecodePoint(report[:min(len(report), comb.PointSize)])
		if err != nil {
			return nil, nil, err
		}
		if err := aggregator.Add(report[comb.PointSize:], offsets[slot]); err != nil {
			return nil, nil, err
		}
		nonceSum.Add(&nonce)
	}
	return nonceSum, aggregator.Bytes(), nil
}

// Decrypt returns the input for the elgamal scheme's decrypter.
func Decrypt(privateKey *edwards25519.Scalar, nonceSum *comb.Point, unmasked []byte) ([]byte, error) {
	point, err := comb.DecodePoint(unmasked)
	if err != nil {
		return nil, err
	}
	return point.Subtract(comb.SumTerms(comb.NewTerm(privateKey, nonceSum))).Bytes(), nil
}
