package paillier

// Invariant: the primes, and every value derived from them, reach only the
// constant-time functions of filippo.io/bigmod and crypto/subtle.

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"

	"filippo.io/bigmod"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

const (
	privateKeyVersion = 1
	primeSize         = ciphertext.ModulusSize / 2
)

var (
	// cachedPrivateKey is the most recently loaded key, which all epochs share.
	cachedPrivateKey atomic.Pointer[privateKey]

	// An exact division by a prime P is a multiplication by its inverse modulo the prime
	// 2^1279-1, which exceeds the quotient. NewModulus fails only for a value below 2.
	quotientModulus, _ = bigmod.NewModulus(new(big.Int).Sub(new(big.Int).Lsh(one, 1279), one).Bytes())
)

type privateKey struct {
	encoded []byte
	public  *publicKey
	factors [2]*primeFactor
}

// primeFactor decrypts modulo one prime P of the modulus P*Q.
type primeFactor struct {
	prime, square *bigmod.Modulus
	// exponent is P-1.
	exponent []byte
	// primeInverse is 1/P modulo quotientModulus, and cofactorInverse is -1/Q modulo P.
	primeInverse, cofactorInverse *bigmod.Nat
}

func loadPrivateKey(encoded []byte, public *publicKey) (*privateKey, error) {
	key := cachedPrivateKey.Load()
	if key != nil && subtle.ConstantTimeCompare(key.encoded, encoded) == 1 &&
		bytes.Equal(key.public.Encoded, public.Encoded) {
		return key, nil
	}
	if err := scheme.CheckSize("paillier private key", encoded, 1+2*primeSize); err != nil {
		return nil, err
	}
	if encoded[0] != privateKeyVersion {
		return nil, fmt.Errorf("paillier private key has version %d, expected %d", encoded[0], privateKeyVersion)
	}
	p, q := encoded[1:][:primeSize], encoded[1+primeSize:]
	// A match also shows that both factors are odd and have primeSize bytes.
	if product, err := bigmod.NewModulusProduct(p, q); err != nil ||
		subtle.ConstantTimeCompare(product.Nat().Bytes(product), public.Encoded) != 1 {
		return nil, errors.New("paillier private key does not match the deployment's modulus")
	}
	first, firstErr := newPrimeFactor(p, q)
	second, secondErr := newPrimeFactor(q, p)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return nil, fmt.Errorf("paillier private key: %w", err)
	}
	key = &privateKey{encoded: bytes.Clone(encoded), public: public, factors: [2]*primeFactor{first, second}}
	cachedPrivateKey.Store(key)
	return key, nil
}

func newPrimeFactor(encodedPrime, encodedCofactor []byte) (*primeFactor, error) {
	prime, primeErr := bigmod.NewModulus(encodedPrime)
	square, squareErr := bigmod.NewModulusProduct(encodedPrime, encodedPrime)
	if err := errors.Join(primeErr, squareErr); err != nil {
		return nil, err
	}
	cofactor := bigmod.NewNat().Mod(loadResidue(encodedCofactor, square), prime)
	negatedCofactor := bigmod.NewNat().ExpandFor(prime).Sub(cofactor, prime)
	cofactorInverse := invertResidue(negatedCofactor, prime)
	if negatedCofactor.Mul(cofactorInverse, prime).IsOne() == 0 {
		return nil, errors.New("factors are not distinct primes")
	}
	return &primeFactor{
		prime: prime, square: square, exponent: prime.Nat().SubOne(prime).Bytes(prime),
		primeInverse:    invertResidue(loadResidue(encodedPrime, quotientModulus), quotientModulus),
		cofactorInverse: cofactorInverse,
	}, nil
}

// invertResidue returns value^(prime-2), which is its inverse by Fermat's little theorem.
func invertResidue(value *bigmod.Nat, prime *bigmod.Modulus) *bigmod.Nat {
	return bigmod.NewNat().Exp(value, prime.Nat().SubOne(prime).SubOne(prime).Bytes(prime), prime)
}

// decrypt returns factor*m + bias modulo P. The plaintext m follows from value^(P-1) = 1 - m*Q*P modulo P^2.
func (f *primeFactor) decrypt(value *bigmod.Nat, accepted *plaintextSet) []byte {
	power := bigmod.NewNat().Exp(bigmod.NewNat().Mod(value, f.square), f.exponent, f.square)
	quotient := bigmod.NewNat().Mod(power.SubOne(f.square), quotientModulus).Mul(f.primeInverse, quotientModulus)
	plaintext := bigmod.NewNat().Mod(quotient, f.prime).Mul(f.cofactorInverse, f.prime)
	plaintext.Mul(loadResidue(accepted.factor.Bytes(), f.prime), f.prime)
	return plaintext.Add(loadResidue(accepted.bias.Bytes(), f.prime), f.prime).Bytes(f.prime)
}

// decrypt returns the plaintext modulo the field order. isValid is 1 if encoded is well-formed
// and its plaintext is in accepted, and otherwise 0. An integer that is below both primes equals
// both of its residues, by the Chinese remainder theorem.
func (k *privateKey) decrypt(encoded []byte, accepted *plaintextSet) (plaintext element, isValid uint) {
	var pair ciphertext.Pair
	if k.public.Decode(&pair, encoded) != nil {
		return element{}, 0
	}
	value := loadResidue(k.public.Join(&pair).Bytes(), k.public.square)
	first, second := k.factors[0].decrypt(value, accepted), k.factors[1].decrypt(value, accepted)
	zeros := make([]byte, primeSize-accepted.size)
	isValid = uint(subtle.ConstantTimeCompare(first, second) & subtle.ConstantTimeCompare(first[:len(zeros)], zeros))
	scaled := reduceLongBytes(first).subtract(convertInteger(accepted.bias))
	return scaled.multiply(convertInteger(accepted.factor).invert()), isValid
}
