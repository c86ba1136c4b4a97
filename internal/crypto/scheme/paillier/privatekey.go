package paillier

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"sync/atomic"

	"filippo.io/bigmod"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	privateKeyVersion = 1
	primeSize         = modulusSize / 2
	// plaintextSize holds a sum of up to 2^17 field elements.
	plaintextSize = elementSize + 2
)

// cachedPrivateKey is the most recently loaded key, which all epochs share.
var cachedPrivateKey atomic.Pointer[privateKey]

// GenerateKey returns a key pair that depends only on the bytes read from random.
// The public key is the 2048-bit modulus N = P*Q, big-endian. The private key is
// a version byte, P and Q. As fixed-base encryption requires, P = Q = 3 modulo 4
// and gcd(P-1, Q-1) = 2.
func GenerateKey(random io.Reader) (publicKey, privateKey []byte, err error) {
	p, err := generatePrime(random, one)
	if err != nil {
		return nil, nil, err
	}
	q, err := generatePrime(random, new(big.Int).Rsh(p, 1))
	if err != nil {
		return nil, nil, err
	}
	return new(big.Int).Mul(p, q).Bytes(), slices.Concat([]byte{privateKeyVersion}, p.Bytes(), q.Bytes()), nil
}

// generatePrime returns a prime P = 3 modulo 4 with its two top bits set and
// (P-1)/2 coprime to coprime.
func generatePrime(random io.Reader, coprime *big.Int) (*big.Int, error) {
	candidate := make([]byte, primeSize)
	for {
		if _, err := io.ReadFull(random, candidate); err != nil {
			return nil, fmt.Errorf("generate paillier key: %w", err)
		}
		candidate[0] |= 0xc0
		candidate[primeSize-1] |= 3
		prime := new(big.Int).SetBytes(candidate)
		divisor := new(big.Int).GCD(nil, nil, new(big.Int).Rsh(prime, 1), coprime)
		if divisor.Cmp(one) == 0 && prime.ProbablyPrime(20) {
			return prime, nil
		}
	}
}

type privateKey struct {
	encoded, modulus []byte
	square           *bigmod.Modulus
	factors          [2]*primeFactor
}

// primeFactor decrypts modulo one prime P of the modulus, in constant time.
type primeFactor struct {
	prime, square *bigmod.Modulus
	// exponent is P-1.
	exponent []byte
	// An exact division by P is a multiplication by primeInverse modulo the
	// auxiliary modulus P+2, which exceeds the quotient.
	auxiliary    *bigmod.Modulus
	primeInverse *bigmod.Nat
	// cofactorInverse is -1/Q modulo P.
	cofactorInverse *bigmod.Nat
}

func loadPrivateKey(encoded, modulus []byte) (*privateKey, error) {
	key := cachedPrivateKey.Load()
	if key != nil && subtle.ConstantTimeCompare(key.encoded, encoded) == 1 && bytes.Equal(key.modulus, modulus) {
		return key, nil
	}
	if err := scheme.CheckSize("paillier private key", encoded, 1+2*primeSize); err != nil {
		return nil, err
	}
	if encoded[0] != privateKeyVersion {
		return nil, fmt.Errorf("paillier private key has version %d, expected %d", encoded[0], privateKeyVersion)
	}
	p, q := new(big.Int).SetBytes(encoded[1:][:primeSize]), new(big.Int).SetBytes(encoded[1+primeSize:])
	if !bytes.Equal(new(big.Int).Mul(p, q).Bytes(), modulus) {
		return nil, errors.New("paillier private key does not match the deployment's modulus")
	}
	first, firstErr := newPrimeFactor(p, q)
	second, secondErr := newPrimeFactor(q, p)
	square, squareErr := bigmod.NewModulusProduct(modulus, modulus)
	if err := errors.Join(firstErr, secondErr, squareErr); err != nil {
		return nil, fmt.Errorf("paillier private key: %w", err)
	}
	key = &privateKey{
		encoded: bytes.Clone(encoded), modulus: modulus, square: square, factors: [2]*primeFactor{first, second},
	}
	cachedPrivateKey.Store(key)
	return key, nil
}

func newPrimeFactor(prime, cofactor *big.Int) (*primeFactor, error) {
	auxiliary := new(big.Int).Add(prime, two)
	cofactorInverse := new(big.Int).ModInverse(new(big.Int).Neg(cofactor), prime)
	if cofactorInverse == nil {
		return nil, errors.New("factors are not coprime")
	}
	factor := &primeFactor{exponent: new(big.Int).Sub(prime, one).Bytes()}
	var errs [3]error
	factor.prime, errs[0] = bigmod.NewModulus(prime.Bytes())
	factor.square, errs[1] = bigmod.NewModulusProduct(prime.Bytes(), prime.Bytes())
	factor.auxiliary, errs[2] = bigmod.NewModulus(auxiliary.Bytes())
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	// P = -2 modulo P+2, so its inverse is (P+1)/2.
	factor.primeInverse, errs[0] = bigmod.NewNat().SetBytes(auxiliary.Rsh(auxiliary, 1).Bytes(), factor.auxiliary)
	factor.cofactorInverse, errs[1] = bigmod.NewNat().SetBytes(cofactorInverse.Bytes(), factor.prime)
	return factor, errors.Join(errs[:]...)
}

// decrypt returns the plaintext m modulo P, from value^(P-1) = 1 - m*Q*P
// modulo P^2.
func (f *primeFactor) decrypt(value *bigmod.Nat) []byte {
	power := bigmod.NewNat().Exp(bigmod.NewNat().Mod(value, f.square), f.exponent, f.square)
	quotient := bigmod.NewNat().Mod(power.SubOne(f.square), f.auxiliary).Mul(f.primeInverse, f.auxiliary)
	return bigmod.NewNat().Mod(quotient, f.prime).Mul(f.cofactorInverse, f.prime).Bytes(f.prime)
}

// decrypt returns the plaintext modulo the field order. ok is false if the
// plaintext exceeds maxSize <= 32 bytes. A smaller one is below both primes, so
// by the Chinese remainder theorem it equals both of its residues.
func (k *privateKey) decrypt(textbookForm *big.Int, maxSize int) (plaintext element, ok bool) {
	value, err := bigmod.NewNat().SetBytes(textbookForm.Bytes(), k.square)
	if err != nil {
		return element{}, false
	}
	first, second := k.factors[0].decrypt(value), k.factors[1].decrypt(value)
	zeros := make([]byte, primeSize-maxSize)
	isValid := subtle.ConstantTimeCompare(first, second) & subtle.ConstantTimeCompare(first[:len(zeros)], zeros)
	// 2^128 = 2 modulo the field order.
	high := reduceBytes(first[primeSize-2*elementSize:])
	return reduceBytes(first[primeSize-elementSize:]).add(high).add(high), isValid == 1
}
