package paillier

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// testKey holds a key pair, and the values for textbook Paillier.
type testKey struct {
	public             *publicKey
	private            *privateKey
	n, square, totient *big.Int
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var getTestKey = sync.OnceValue(func() testKey {
	public, private, _ := GenerateKey(rand.NewChaCha8([32]byte{1}))
	key := testKey{
		public: must(loadPublicKey(public)), private: must(loadPrivateKey(private, public)),
		n: new(big.Int).SetBytes(public),
	}
	key.square = new(big.Int).Mul(key.n, key.n)
	key.totient = new(big.Int).SetBytes(key.private.factors[0].exponent)
	key.totient.Mul(key.totient, new(big.Int).SetBytes(key.private.factors[1].exponent))
	return key
})

func (k testKey) encryptTextbook(random *rand.ChaCha8, plaintext *big.Int) *big.Int {
	ciphertext := new(big.Int).Mul(plaintext, k.n)
	ciphertext.Add(ciphertext, one).Mul(ciphertext, new(big.Int).Exp(must(cryptorand.Int(random, k.n)), k.n, k.square))
	return ciphertext.Mod(ciphertext, k.square)
}

func (k testKey) decryptTextbook(ciphertext *big.Int) *big.Int {
	plaintext := new(big.Int).Exp(ciphertext, k.totient, k.square)
	plaintext.Div(plaintext, k.n).Mul(plaintext, new(big.Int).ModInverse(k.totient, k.n))
	return plaintext.Mod(plaintext, k.n)
}

func drawEdgeWord(random *rand.ChaCha8) uint64 {
	choices := []uint64{
		0, 1, math.MaxInt64, 1 << 63, math.MaxUint64 - 1, math.MaxUint64, math.MaxUint64, random.Uint64(),
	}
	return choices[random.Uint64()%uint64(len(choices))]
}

func TestFieldMatchesBigIntegers(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	check := func(name string, result element, expected *big.Int) {
		if result.toInteger().Cmp(expected.Mod(expected, fieldOrder)) != 0 {
			t.Fatalf("%s = %x, expected %x", name, result, expected)
		}
	}
	for range 20000 {
		drawWords := func() []byte {
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, drawEdgeWord(random)),
				drawEdgeWord(random))
		}
		words, signed := drawWords(), int64(drawEdgeWord(random))
		a, b := reduceBytes(words), reduceBytes(drawWords())
		x, y := a.toInteger(), b.toInteger()
		check("reduction", a, new(big.Int).SetBytes(words))
		check("conversion", convertInt64(signed), big.NewInt(signed))
		check("sum", a.add(b), new(big.Int).Add(x, y))
		check("difference", a.subtract(b), new(big.Int).Sub(x, y))
		check("product", a.multiply(b), new(big.Int).Mul(x, y))
		if x.Sign() != 0 {
			check("inverse", a.invert(), new(big.Int).ModInverse(x, fieldOrder))
		}
	}
}

func TestLazyProductMatchesBigIntegers(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	for _, encoded := range [][]byte{getTestKey().public.encoded, bytes.Repeat([]byte{0xff}, modulusSize)} {
		key := must(loadPublicKey(encoded))
		lazy, expected := key.newProduct(), big.NewInt(1)
		for range 300 {
			factor := []*big.Int{
				one, two, new(big.Int).Sub(key.square, one), must(cryptorand.Int(random, key.square)),
			}[random.Uint64()%4]
			if new(big.Int).ModInverse(factor, key.n) == nil {
				continue
			}
			expected.Mul(expected, factor).Mod(expected, key.square)
			if key.joinCiphertext(lazy.multiplyBy(key.splitCiphertext(factor)).reduceProduct()).Cmp(expected) != 0 ||
				lazy.unit.BitLen() > foldBits+2 {
				t.Fatalf("product is wrong or has grown to %d bits after the factor %x", lazy.unit.BitLen(), factor)
			}
		}
	}
}

func TestCiphertextsInteroperateWithTextbookPaillier(t *testing.T) {
	key, random := getTestKey(), rand.NewChaCha8([32]byte{4})
	for _, plaintext := range []element{{}, {1}, convertInt64(-1)} {
		first, second := must(key.public.encrypt(random, plaintext)), must(key.public.encrypt(random, plaintext))
		if decrypted := key.decryptTextbook(key.public.joinCiphertext(first)); first.unit.Cmp(&second.unit) == 0 ||
			decrypted.Cmp(plaintext.toInteger()) != 0 {
			t.Errorf("ciphertext of %x is deterministic, or decrypts to %x", plaintext, decrypted)
		}
	}
	limit := new(big.Int).Lsh(one, 8*plaintextSize)
	// The last plaintext is P+1, which is small modulo one prime only.
	prime := new(big.Int).SetBytes(key.private.factors[0].exponent)
	for _, plaintext := range []*big.Int{two, fieldOrder, new(big.Int).Sub(limit, one), limit, prime.Add(prime, two)} {
		decrypted, ok := key.private.decrypt(key.encryptTextbook(random, plaintext), plaintextSize)
		if ok != (plaintext.Cmp(limit) < 0) || ok && decrypted != convertInteger(plaintext) {
			t.Errorf("plaintext %x decrypts to %x, %t", plaintext, decrypted, ok)
		}
	}
	for _, value := range []*big.Int{new(big.Int), key.n, key.square} {
		if _, ok := key.private.decrypt(value, plaintextSize); ok {
			t.Errorf("decrypt accepted the non-unit %x", value)
		}
	}
}

// A comb that lost exponent bits would still decrypt correctly.
func TestCombUsesEveryExponentBit(t *testing.T) {
	key, digits, exponent := getTestKey(), make([]byte, combRounds*combTables), new(big.Int)
	_, _ = rand.NewChaCha8([32]byte{5}).Read(digits)
	for position, digit := range digits {
		round, table := position/combTables, position%combTables
		for tooth := range combTeeth {
			exponent.SetBit(exponent, (table*combTeeth+tooth+1)*combRounds-1-round, uint(digit>>tooth&1))
		}
	}
	expected := new(big.Int).Exp(key.public.deriveBase(), exponent, key.square)
	if key.public.joinCiphertext(must(key.public.encrypt(bytes.NewReader(digits), element{}))).Cmp(expected) != 0 ||
		exponent.BitLen() < 1020 {
		t.Errorf("ciphertext is not the base to the power of the %d-bit exponent", exponent.BitLen())
	}
}

func TestLoadPrivateKeyRefusesCorruptKeys(t *testing.T) {
	key := getTestKey().private
	for _, position := range []int{0, 1, 2 * primeSize} {
		corrupt := slices.Clone(key.encoded)
		corrupt[position] ^= 2
		for _, encoded := range [][]byte{corrupt, key.encoded[:position]} {
			if _, err := loadPrivateKey(encoded, key.modulus); err == nil {
				t.Errorf("key that is changed or truncated at byte %d was accepted", position)
			}
		}
	}
}

// BenchmarkPaillier compares each tuned operation with its textbook form.
func BenchmarkPaillier(b *testing.B) {
	key, random := getTestKey(), rand.NewChaCha8([32]byte{6})
	run := func(name string, operation func(), getPlaintext func() *big.Int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
			if getPlaintext().Cmp(two) != 0 {
				b.Fatal("result has the wrong plaintext")
			}
		})
	}
	integer, pair := key.encryptTextbook(random, two), must(key.public.encrypt(random, element{2}))
	decryptInteger := func() *big.Int { return key.decryptTextbook(integer) }
	decryptPair := func() *big.Int { return key.decryptTextbook(key.public.joinCiphertext(pair)) }
	run("Encrypt/textbook", func() { integer = key.encryptTextbook(random, two) }, decryptInteger)
	run("Encrypt/tuned", func() { pair = must(key.public.encrypt(random, element{2})) }, decryptPair)

	factor := key.encryptTextbook(random, new(big.Int))
	var wide, quotient big.Int
	lazy, splitFactor := key.public.newProduct().multiplyBy(pair), key.public.splitCiphertext(factor)
	run("Combine/math_big", func() { quotient.QuoRem(wide.Mul(integer, factor), key.square, integer) }, decryptInteger)
	run("Combine/tuned", func() { lazy.multiplyBy(splitFactor) }, func() *big.Int {
		return key.decryptTextbook(key.public.joinCiphertext(lazy.reduceProduct()))
	})

	var decrypted element
	run("Decrypt/textbook", func() { decryptInteger() }, decryptInteger)
	run("Decrypt/tuned", func() {
		decrypted, _ = key.private.decrypt(key.public.joinCiphertext(pair), plaintextSize)
	}, func() *big.Int { return decrypted.toInteger() })
}
