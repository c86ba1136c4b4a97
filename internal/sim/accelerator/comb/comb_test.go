package comb

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
)

// edgeEncodings maps encodings at the limits of the format to their validity.
var edgeEncodings = []struct {
	text    string
	isValid bool
}{
	{"0100000000000000000000000000000000000000000000000000000000000000", true},  // identity
	{"0100000000000000000000000000000000000000000000000000000000000080", false}, // identity with a sign
	{"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", true},  // order 2
	{"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff", false}, // order 2 with a sign
	{"0000000000000000000000000000000000000000000000000000000000000080", true},  // order 4
	{"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", false}, // y = p
	{"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", false}, // y = p+1
	{"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", true},  // order 8
	{"0200000000000000000000000000000000000000000000000000000000000000", false}, // not on the curve
	{"01", false},
	{"", false},
}

func drawScalar(random *rand.ChaCha8) *edwards25519.Scalar {
	var wide [64]byte
	_, _ = random.Read(wide[:])
	return curve.ReduceScalar(wide)
}

func drawPoint(random *rand.ChaCha8) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(drawScalar(random))
}

func TestDecodePointAcceptsOnlyCanonicalEncodings(t *testing.T) {
	for _, edge := range edgeEncodings {
		encoded, _ := hex.DecodeString(edge.text)
		if point, err := DecodePoint(encoded); (err == nil) != edge.isValid ||
			err == nil && !bytes.Equal(point.Bytes(), encoded) {
			t.Errorf("DecodePoint(%s) returned error %v, expected validity %t", edge.text, err, edge.isValid)
		}
	}
}

// convertPoint returns the library's point with denominators other than 1.
func convertPoint(tb testing.TB, point *edwards25519.Point) *Point {
	decoded, err := DecodePoint(point.Bytes())
	if err != nil {
		tb.Fatal(err)
	}
	return decoded.Add(&Generator).Subtract(&Generator)
}

func checkPoint(t *testing.T, operation string, actual *Point, expected *edwards25519.Point) {
	t.Helper()
	if !bytes.Equal(actual.Bytes(), expected.Bytes()) ||
		actual.IsIdentity() != (expected.Equal(edwards25519.NewIdentityPoint()) == 1) {
		t.Fatalf("%s = %x, expected %x", operation, actual.Bytes(), expected.Bytes())
	}
}

// listScalars returns small scalars of both signs, every repeated byte, and random ones.
func listScalars(random *rand.ChaCha8) (scalars []*edwards25519.Scalar) {
	for value := range 256 {
		repeated := new(big.Int).SetBytes(bytes.Repeat([]byte{byte(value)}, 31))
		scalars = append(scalars, curve.ConvertInteger(big.NewInt(int64(value-128))), curve.ConvertInteger(repeated),
			drawScalar(random))
	}
	return scalars
}

func FuzzPointMatchesLibrary(f *testing.F) {
	var seeds [][]byte
	for _, edge := range edgeEncodings {
		encoded, _ := hex.DecodeString(edge.text)
		hash := sha256.Sum256(encoded)
		seeds = append(seeds, encoded, hash[:])
	}
	for _, first := range seeds {
		for _, second := range seeds {
			f.Add(first, second)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var points [2]Point
		var expected [2]edwards25519.Point
		for index, encoded := range [][]byte{first, second} {
			_, err := expected[index].SetBytes(encoded)
			isValid := err == nil && bytes.Equal(expected[index].Bytes(), encoded)
			if points[index], err = DecodePoint(encoded); (err == nil) != isValid {
				t.Fatalf("DecodePoint(%x) returned error %v, expected validity %t", encoded, err, isValid)
			}
			if _, err := curve.DecodePoint(encoded); (err == nil) != isValid {
				t.Fatalf("curve.DecodePoint(%x) returned error %v, expected validity %t", encoded, err, isValid)
			}
			if !isValid {
				return
			}
		}
		checkPoint(t, "Add", new(points[0]).Add(&points[1]), new(edwards25519.Point).Add(&expected[0], &expected[1]))
		checkPoint(t, "Subtract", new(points[0]).Subtract(&points[1]),
			new(edwards25519.Point).Subtract(&expected[0], &expected[1]))
		checkPoint(t, "ClearCofactor", points[0].ClearCofactor(), expected[0].MultByCofactor(&expected[0]))
	})
}

func TestCoordinateEncodingsMatchLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var points []Point
	var expected []*edwards25519.Point
	for index := range 50 {
		expected = append(expected, drawPoint(random))
		points = append(points, *convertPoint(t, expected[index]))
	}
	for index, u := range AppendMontgomery([][32]byte{}, points) {
		x, y, z, _ := expected[index].ExtendedCoordinates()
		z.Invert(z)
		affine := [AffineSize]byte(append(x.Multiply(x, z).Bytes(), y.Multiply(y, z).Bytes()...))
		if !bytes.Equal(u[:], expected[index].BytesMontgomery()) {
			t.Fatalf("point %d has u = %x, which differs from the library's", index, u)
		}
		if point, err := DecodeMontgomery(u); err != nil || AppendMontgomery([][32]byte{}, []Point{point})[0] != u {
			t.Fatalf("DecodeMontgomery(%x) returned another u, or error %v", u, err)
		}
		point, err := DecodeAffine(affine)
		if err != nil {
			t.Fatal(err)
		}
		checkPoint(t, "DecodeAffine", &point, expected[index])
		affine[index] ^= 1
		if _, err := DecodeAffine(affine); err == nil {
			t.Fatalf("DecodeAffine accepted coordinates with byte %d changed", index)
		}
	}
}

var rowCounts = []int{1, 2, 4, 8, 16, 64}

func TestTableMatchesLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	base := drawPoint(random)
	var tables []Table
	for _, rowCount := range rowCounts {
		tables = append(tables, NewTable(*convertPoint(t, base), rowCount))
	}
	for _, scalar := range listScalars(random) {
		expected := new(edwards25519.Point).ScalarMult(scalar, base)
		for index, product := range AppendProducts(nil, scalar, tables...) {
			checkPoint(t, fmt.Sprintf("product of %d rows and %x", rowCounts[index], scalar.Bytes()), &product,
				expected)
		}
	}
}

func TestSumTermsMatchesLibrary(t *testing.T) {
	const limit = 1<<ShortFactorBits - 1
	random := rand.NewChaCha8([32]byte{4})
	edgeFactors := []int64{0, 1, -1, 2, -2, limit, -limit, limit - 1, 1 - limit}
	for index, scalar := range listScalars(random) {
		factor := rand.New(random).Int64N(2*limit+1) - limit
		if index < len(edgeFactors) {
			factor = edgeFactors[index]
		}
		first, second := drawPoint(random), drawPoint(random)
		checkPoint(t, fmt.Sprintf("sum with factors %x and %d", scalar.Bytes(), factor),
			SumTerms(NewTerm(scalar, convertPoint(t, first)), NewShortTerm(factor, convertPoint(t, second))),
			edwards25519.NewIdentityPoint().MultiScalarMult([]*edwards25519.Scalar{
				scalar, curve.ConvertInteger(big.NewInt(factor)),
			}, []*edwards25519.Point{first, second}))
	}
}

func BenchmarkCurve(b *testing.B) {
	random := rand.NewChaCha8([32]byte{3})
	libraryBase, scalar := drawPoint(random), drawScalar(random)
	base, encoded := convertPoint(b, libraryBase), libraryBase.Bytes()
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	run("library/SetBytes", func() { _, _ = new(edwards25519.Point).SetBytes(encoded) })
	run("DecodePoint", func() { _, _ = DecodePoint(encoded) })
	run("library/ScalarMult", func() { new(edwards25519.Point).ScalarMult(scalar, libraryBase) })
	run("SumTerms", func() { SumTerms(NewTerm(scalar, base)) })
	for _, rowCount := range rowCounts {
		table := NewTable(*base, rowCount)
		run(fmt.Sprint("NewTable/", rowCount), func() { NewTable(*base, rowCount) })
		run(fmt.Sprint("Multiply/", rowCount), func() { table.Multiply(scalar) })
	}
}
