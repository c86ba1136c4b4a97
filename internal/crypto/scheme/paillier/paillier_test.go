package paillier

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

var two = big.NewInt(2)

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
	key := testKey{public: must(loadPublicKey(public)), n: new(big.Int).SetBytes(public)}
	key.private = must(loadPrivateKey(private, key.public))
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

func (k testKey) encodeTextbook(value *big.Int) []byte { return k.public.Split(value).Append(nil) }

func (k testKey) decodePair(encoded []byte) *ciphertext.Pair {
	pair := new(ciphertext.Pair)
	return must(pair, k.public.Decode(pair, encoded))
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
		limit := drawEdgeWord(random)
		if isAtMost := x.Cmp(new(big.Int).SetUint64(limit)) <= 0; isAtMost != (a.compareAtMost(limit) == 1) {
			t.Fatalf("compareAtMost(%#x) of %#x is not %t", limit, x, isAtMost)
		}
		if x.Sign() != 0 {
			check("inverse", a.invert(), new(big.Int).ModInverse(x, fieldOrder))
		}
	}
}

func TestCiphertextsInteroperateWithTextbookPaillier(t *testing.T) {
	key, random := getTestKey(), rand.NewChaCha8([32]byte{4})
	for _, plaintext := range []element{{}, {1}, convertInt64(-1)} {
		first := key.decodePair(must(key.public.encrypt(random, plaintext, nil)))
		second := key.decodePair(must(key.public.encrypt(random, plaintext, nil)))
		if decrypted := key.decryptTextbook(key.public.Join(first)); first.Unit.Cmp(&second.Unit) == 0 ||
			decrypted.Cmp(plaintext.toInteger()) != 0 {
			t.Errorf("ciphertext of %x is deterministic, or decrypts to %x", plaintext, decrypted)
		}
	}
	limit := new(big.Int).Lsh(one, 8*uint(diagnosticPlaintexts.size))
	// The last plaintext is P+1, which is small modulo one prime only.
	prime := new(big.Int).SetBytes(key.private.factors[0].exponent)
	for _, plaintext := range []*big.Int{two, fieldOrder, new(big.Int).Sub(limit, one), limit, prime.Add(prime, two)} {
		decrypted, isValid := key.private.decrypt(key.encodeTextbook(key.encryptTextbook(random, plaintext)),
			diagnosticPlaintexts)
		if ok := isValid == 1; ok != (plaintext.Cmp(limit) < 0) || ok && decrypted != convertInteger(plaintext) {
			t.Errorf("plaintext %x decrypts to %x, %t", plaintext, decrypted, ok)
		}
	}
	for _, value := range []*big.Int{new(big.Int), key.n, new(big.Int).SetBytes(key.private.encoded[1:][:primeSize])} {
		if _, isValid := key.private.decrypt(key.encodeTextbook(value), totalPlaintexts); isValid == 1 {
			t.Errorf("decrypt accepted the non-unit %x", value)
		}
	}
}

func TestTotalsDecryptSmallFractionsOfEitherSign(t *testing.T) {
	key, random := getTestKey(), rand.NewChaCha8([32]byte{5})
	large := new(big.Int).Lsh(one, 399)
	for _, test := range []struct {
		numerator   *big.Int
		denominator int64
		isValid     bool
	}{
		{large, 1, true}, {new(big.Int).Neg(large), 1, true}, {one, 2, true}, {big.NewInt(-7), 256 * 251 * 243, true},
		{one, 257, false}, {one, 512, false}, {new(big.Int).Lsh(one, 410), 1, false},
	} {
		denominator := big.NewInt(test.denominator)
		plaintext := new(big.Int).ModInverse(denominator, key.n)
		plaintext.Mul(plaintext, test.numerator).Mod(plaintext, key.n)
		encoded := key.encodeTextbook(key.encryptTextbook(random, plaintext))
		decrypted, isValid := key.private.decrypt(encoded, totalPlaintexts)
		if (isValid == 1) != test.isValid ||
			test.isValid && decrypted.multiply(convertInteger(denominator)) != convertInteger(test.numerator) {
			t.Errorf("%d/%d decrypts to %x with isValid = %d", test.numerator, denominator, decrypted, isValid)
		}
		if _, isValid := key.private.decrypt(encoded, diagnosticPlaintexts); isValid == 1 {
			t.Errorf("%d/%d is accepted in a test", test.numerator, denominator)
		}
	}
}

func TestLoadPrivateKeyRefusesCorruptKeys(t *testing.T) {
	key := getTestKey().private
	for _, position := range []int{0, 1, 2 * primeSize} {
		corrupt := slices.Clone(key.encoded)
		corrupt[position] ^= 2
		for _, encoded := range [][]byte{corrupt, key.encoded[:position]} {
			if _, err := loadPrivateKey(encoded, key.public); err == nil {
				t.Errorf("key that is changed or truncated at byte %d was accepted", position)
			}
		}
	}
}

// BenchmarkPaillier compares each operation with its textbook form.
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
	integer, encoded := key.encryptTextbook(random, two), must(key.public.encrypt(random, element{2}, nil))
	decryptInteger := func() *big.Int { return key.decryptTextbook(integer) }
	decryptPair := func() *big.Int { return key.decryptTextbook(key.public.Join(key.decodePair(encoded))) }
	run("Encrypt/textbook", func() { integer = key.encryptTextbook(random, two) }, decryptInteger)
	run("Encrypt/bigmod", func() { encoded = must(key.public.encrypt(random, element{2}, nil)) }, decryptPair)

	factor := key.encryptTextbook(random, new(big.Int))
	var wide, quotient big.Int
	lazy, splitFactor := key.public.NewProduct().Multiply(key.decodePair(encoded)), key.public.Split(factor)
	run("Combine/math_big", func() { quotient.QuoRem(wide.Mul(integer, factor), key.square, integer) }, decryptInteger)
	run("Combine/tuned", func() { lazy.Multiply(splitFactor) }, func() *big.Int {
		return key.decryptTextbook(key.public.Join(lazy.Reduce()))
	})

	var decrypted element
	run("Decrypt/textbook", func() { decryptInteger() }, decryptInteger)
	run("Decrypt/tuned", func() {
		decrypted, _ = key.private.decrypt(encoded, totalPlaintexts)
	}, func() *big.Int { return decrypted.toInteger() })
}

func BenchmarkLoadPrivateKey(b *testing.B) {
	key := getTestKey().private
	for b.Loop() {
		cachedPrivateKey.Store(nil)
		must(loadPrivateKey(key.encoded, key.public))
	}
}
