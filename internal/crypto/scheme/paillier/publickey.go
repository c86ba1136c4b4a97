package paillier

// Encryption is the variant of Damgård, Jurik and Nielsen: (1 + m*N) * b^r
// modulo N^2, for a fixed N-th residue b and a random r of half the length of N.
// It runs in constant time. Only the finished ciphertext reaches math/big.

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"math/big"
	"sync"
	"sync/atomic"

	"filippo.io/bigmod"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

// cachedPublicKey is the most recently loaded key. A deployment has one, so all the
// epochs in a process share it.
var cachedPublicKey atomic.Pointer[publicKey]

type publicKey struct {
	*ciphertext.Modulus
	square *bigmod.Modulus
	// getBase derives b on first use, because only meters need it.
	getBase func() *bigmod.Nat
}

func loadPublicKey(encoded []byte) (*publicKey, error) {
	if key := cachedPublicKey.Load(); key != nil && bytes.Equal(key.Encoded, encoded) {
		return key, nil
	}
	modulus, err := ciphertext.ParseModulus(encoded)
	if err != nil {
		return nil, err
	}
	square, err := bigmod.NewModulusProduct(encoded, encoded)
	if err != nil {
		return nil, err
	}
	key := &publicKey{Modulus: modulus, square: square, getBase: sync.OnceValue(func() *bigmod.Nat {
		return loadResidue(modulus.DeriveBase().Bytes(), square)
	})}
	cachedPublicKey.Store(key)
	return key, nil
}

// loadResidue converts a big-endian integer that is known to be below modulus.
func loadResidue(value []byte, modulus *bigmod.Modulus) *bigmod.Nat {
	residue, err := bigmod.NewNat().SetBytes(value, modulus)
	if err != nil {
		panic(fmt.Sprintf("paillier: load a residue of %d bytes: %v", len(value), err))
	}
	return residue
}

// encrypt returns an encoded ciphertext. It uses crypto/rand if random is nil. accelerator may be nil.
func (k *publicKey) encrypt(random io.Reader, plaintext element, accelerator scheme.Accelerator) ([]byte, error) {
	if random == nil {
		random = rand.Reader
	}
	randomness, message := make([]byte, ciphertext.RandomnessSize), appendElements(nil, plaintext)
	if _, err := io.ReadFull(random, randomness); err != nil {
		return nil, fmt.Errorf("read encryption randomness: %w", err)
	}
	if accelerator != nil {
		return accelerator.EncryptPaillier(k.Encoded, message, randomness), nil
	}
	value := loadResidue(message, k.square).Mul(loadResidue(k.Encoded, k.square), k.square)
	value.Add(loadResidue([]byte{1}, k.square), k.square)
	value.Mul(bigmod.NewNat().Exp(k.getBase(), randomness, k.square), k.square)
	return k.Split(new(big.Int).SetBytes(value.Bytes(k.square))).Append(nil), nil
}
