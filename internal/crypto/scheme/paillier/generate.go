package paillier

// Key generation runs once, and is the only use of math/big on the primes.

import (
	"fmt"
	"io"
	"math/big"
	"slices"
)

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
