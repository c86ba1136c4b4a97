package curve

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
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
	return ReduceScalar(wide)
}

func drawPoint(random *rand.ChaCha8) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(drawScalar(random))
}

func TestDecodePointAcceptsOnlyCanonicalEncodings(t *testing.T) {
	for _, edge := range edgeEncodings {
		encoded, _ := hex.DecodeString(edge.text)
		if point, err := DecodePoint(encoded); (err == nil) != edge.isValid || err == nil && !bytes.Equal(point.Bytes(), encoded) {
			t.Errorf("DecodePoint(%s) returned error %v, expected validity %t", edge.text, err, edge.isValid)
		}
	}
}

var rowCounts = []int{1, 4, 8, 16, 32, 64}

func TestTableMatchesScalarMult(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for _, rowCount := range rowCounts {
		base := drawPoint(random)
		table := NewTable(base, rowCount)
		for value := range 256 {
			repeated := new(big.Int).SetBytes(bytes.Repeat([]byte{byte(value)}, 31))
			for _, scalar := range []*edwards25519.Scalar{ConvertInteger(big.NewInt(int64(value - 128))), ConvertInteger(repeated), drawScalar(random)} {
				if table.Multiply(new(edwards25519.Point), scalar).Equal(new(edwards25519.Point).ScalarMult(scalar, base)) != 1 {
					t.Fatalf("%d rows: product differs for scalar %x", rowCount, scalar.Bytes())
				}
			}
		}
	}
}

func BenchmarkCurve(b *testing.B) {
	random := rand.NewChaCha8([32]byte{3})
	base, scalar, product := drawPoint(random), drawScalar(random), new(edwards25519.Point)
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	encoded := base.Bytes()
	run("DecodePoint", func() { _, _ = DecodePoint(encoded) })
	run("ScalarMult", func() { product.ScalarMult(scalar, base) })
	for _, rowCount := range rowCounts {
		table := NewTable(base, rowCount)
		run(fmt.Sprint("NewTable/", rowCount), func() { NewTable(base, rowCount) })
		run(fmt.Sprint("Multiply/", rowCount), func() { table.Multiply(product, scalar) })
	}
}
