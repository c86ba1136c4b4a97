package fogarithmetic

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

// variants maps a name to one implementation of an operation.
type variants map[string]func() []byte

func drawPoints(count int) (encodings [][]byte, factors []*big.Int) {
	random := rand.NewChaCha8([32]byte{1})
	for range count {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		encodings = append(encodings, new(edwards25519.Point).ScalarBaseMult(curve.ReduceScalar(wide)).Bytes())
		factors = append(factors, new(big.Int).SetBytes(wide[:24]))
	}
	return encodings, factors
}

// listAdditions decodes and adds 500 reports.
func listAdditions() variants {
	reports, _ := drawPoints(500)
	return variants{
		"library": func() []byte {
			sum := edwards25519.NewIdentityPoint()
			for _, report := range reports {
				point := schemetest.Must(curve.DecodePoint(report))
				sum.Add(sum, &point)
			}
			return sum.Bytes()
		},
		"own": func() []byte {
			sum := comb.NewIdentity()
			for _, report := range reports {
				point := schemetest.Must(comb.DecodePoint(report))
				sum.Add(&point)
			}
			return sum.Bytes()
		},
	}
}

// listInterpolations combines 44 responses with coefficients of 192 bits.
func listInterpolations() variants {
	responses, factors := drawPoints(44)
	return variants{
		"library": func() []byte {
			var scalars []*edwards25519.Scalar
			var points []*edwards25519.Point
			for index, response := range responses {
				scalars = append(scalars, curve.ConvertInteger(factors[index]))
				points = append(points, new(schemetest.Must(curve.DecodePoint(response))))
			}
			return new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points).Bytes()
		},
		"own": func() []byte {
			var points []comb.Point
			for _, response := range responses {
				points = append(points, schemetest.Must(comb.DecodePoint(response)))
			}
			return SumPublicTerms(factors, points).Bytes()
		},
	}
}

// listTags authenticates a report of 45 bytes with crypto/hmac.
func listTags() variants {
	key, message, sum := keys.Symmetric{1}, make([]byte, 45), make([]byte, 0, sha256.Size)
	cached := hmac.New(sha256.New, key[:])
	computeSum := func(mac hash.Hash) []byte {
		mac.Write(message)
		return mac.Sum(sum)
	}
	return variants{
		"library": func() []byte { return computeSum(hmac.New(sha256.New, key[:])) },
		"reused_digests": func() []byte {
			result := key.ComputePRF(message)
			return append(sum, result[:]...)
		},
		"state_per_key": func() []byte {
			cached.Reset()
			return computeSum(cached)
		},
	}
}

// listOffsetSums adds the 21 share offsets of 500 meters.
func listOffsetSums() variants {
	offsets := bytes.Repeat(curve.ConvertInt64(-12345).Bytes(), 21*500)
	return variants{
		"library": func() []byte {
			var sum, term edwards25519.Scalar
			for offset := range slices.Chunk(offsets, curve.ScalarSize) {
				sum.Add(&sum, schemetest.Must(term.SetCanonicalBytes(offset)))
			}
			return sum.Bytes()
		},
		"own": func() []byte {
			var sum curve.PublicSum
			for offset := range slices.Chunk(offsets, curve.ScalarSize) {
				sum.Add(offset)
			}
			return sum.Reduce().Bytes()
		},
	}
}

var operations = map[string]variants{
	"offsets": listOffsetSums(), "add": listAdditions(), "interpolate": listInterpolations(), "tag": listTags(),
}

func TestVariantsMatchLibrary(t *testing.T) {
	for operation, implementations := range operations {
		expected := bytes.Clone(implementations["library"]())
		for name, compute := range implementations {
			if result := compute(); !bytes.Equal(result, expected) {
				t.Errorf("%s/%s = %x, expected %x", operation, name, result, expected)
			}
		}
	}
}

func BenchmarkVariants(b *testing.B) {
	for operation, implementations := range operations {
		for name, compute := range implementations {
			b.Run(operation+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				expected := bytes.Clone(implementations["library"]())
				for b.Loop() {
					if !bytes.Equal(compute(), expected) {
						b.Fatal("result differs from the library's")
					}
				}
			})
		}
	}
}
