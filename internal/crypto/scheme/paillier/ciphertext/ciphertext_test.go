package ciphertext

import (
	"bytes"
	cryptorand "crypto/rand"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestLazyProductMatchesBigIntegers(t *testing.T) {
	random, drawn := rand.NewChaCha8([32]byte{3}), make([]byte, ModulusSize)
	_, _ = random.Read(drawn)
	drawn[0], drawn[ModulusSize-1] = 0x80, 1
	for _, encoded := range [][]byte{drawn, bytes.Repeat([]byte{0xff}, ModulusSize)} {
		modulus, err := ParseModulus(encoded)
		if err != nil {
			t.Fatal(err)
		}
		lazy, expected := modulus.NewProduct(), big.NewInt(1)
		for range 300 {
			uniform, _ := cryptorand.Int(random, modulus.Square)
			factor := []*big.Int{one, big.NewInt(2), new(big.Int).Sub(modulus.Square, one), uniform}[random.Uint64()%4]
			if new(big.Int).ModInverse(factor, modulus.N) == nil {
				continue
			}
			expected.Mul(expected, factor).Mod(expected, modulus.Square)
			if modulus.Join(lazy.Multiply(modulus.Split(factor)).Reduce()).Cmp(expected) != 0 ||
				lazy.unit.BitLen() > foldBits+2 {
				t.Fatalf("product is wrong or has grown to %d bits after the factor %x", lazy.unit.BitLen(), factor)
			}
		}
	}
}
