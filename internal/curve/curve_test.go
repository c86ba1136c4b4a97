package curve

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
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

func requireVectorUnit(tb testing.TB) {
	if !hasVectorUnit {
		tb.Skip("this processor or build has no AVX-512 IFMA, so the vector code is unused")
	}
}

func TestDecodePointAcceptsOnlyCanonicalEncodings(t *testing.T) {
	for _, edge := range edgeEncodings {
		encoded, _ := hex.DecodeString(edge.text)
		if point, err := DecodePoint(encoded); (err == nil) != edge.isValid || err == nil && !bytes.Equal(point.Bytes(), encoded) {
			t.Errorf("DecodePoint(%s) returned error %v, expected validity %t", edge.text, err, edge.isValid)
		}
	}
}

// Random inputs almost never reach the limits of a carry chain, so this test
// draws each limb from the ends of its permitted range.
func TestVectorArithmeticAtLimbBounds(t *testing.T) {
	requireVectorUnit(t)
	const limbLimit = 1<<limbBits + 1<<15
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	convertLane := func(v *vector, lane int) *big.Int {
		value := new(big.Int)
		for _, limbs := range slices.Backward(v[lane/8][:]) {
			if limbs[lane%8] >= limbLimit {
				t.Fatalf("limb %#x exceeds the invariant", limbs[lane%8])
			}
			value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limbs[lane%8]))
		}
		return value
	}
	random := rand.New(rand.NewPCG(1, 1))
	drawVector := func() (v vector) {
		for index := range 5 * laneCount {
			choices := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask, limbMask + 1, limbLimit - 1, limbLimit - 1, random.Uint64N(limbLimit)}
			v[index/40][index/8%5][index%8] = choices[random.IntN(len(choices))]
		}
		return v
	}
	for range 2000 {
		a, b := drawVector(), drawVector()
		sum, difference, product, square := a, b, a, a
		addVectors(&sum, &sum, &b)
		subtractVectors(&difference, &a, &difference)
		multiplyVectors(&product, &product, &b)
		squareVector(&square, &square)
		for lane := range laneCount {
			x, y := convertLane(&a, lane), convertLane(&b, lane)
			for result, expected := range map[*vector]*big.Int{
				&a: new(big.Int).Set(x), &sum: new(big.Int).Add(x, y), &difference: new(big.Int).Sub(x, y),
				&product: new(big.Int).Mul(x, y), &square: new(big.Int).Mul(x, x),
			} {
				convertLane(result, lane)
				encoded := result.encodeLane(lane)
				slices.Reverse(encoded[:])
				if new(big.Int).SetBytes(encoded[:]).Cmp(expected.Mod(expected, prime)) != 0 {
					t.Fatalf("operands %x and %x: result %x, expected %x", x, y, encoded, expected)
				}
			}
		}
	}
}

// FuzzVectorsMatchLibraries splits the input into points.
func FuzzVectorsMatchLibraries(f *testing.F) {
	requireVectorUnit(f)
	random := rand.NewChaCha8([32]byte{1})
	for index := range 60 {
		data := make([]byte, index*PointSize)
		_, _ = random.Read(data)
		data, _ = hex.AppendDecode(data, []byte(edgeEncodings[index%len(edgeEncodings)].text))
		f.Add(data, random.Uint64())
	}
	f.Fuzz(func(t *testing.T, data []byte, seed uint64) {
		encodings := slices.Collect(slices.Chunk(data[:min(len(data), 64*PointSize)], PointSize))
		sum, invalid := sumPointsVector(encodings)
		expectedSum, expectedInvalid := sumPointsGeneric(encodings)
		if sum.Equal(expectedSum) != 1 || !slices.Equal(invalid, expectedInvalid) {
			t.Errorf("sum differs; invalid = %v, expected %v", invalid, expectedInvalid)
		}

		random := rand.NewChaCha8([32]byte(new(big.Int).SetUint64(seed).FillBytes(make([]byte, 32))))
		var coefficients []*big.Int
		for range encodings {
			coefficient := new(big.Int).SetBytes(drawScalar(random).Bytes()[:random.Uint64()%32])
			coefficients = append(coefficients, coefficient.Mul(coefficient, big.NewInt(int64(random.Uint64()&2)-1)))
		}
		sum, invalid = combinePointsVector(coefficients, encodings)
		if expectedSum, _ = combinePointsGeneric(coefficients, encodings); sum.Equal(expectedSum) != 1 || !slices.Equal(invalid, expectedInvalid) {
			t.Errorf("combination differs; invalid = %v, expected %v", invalid, expectedInvalid)
		}
		checkSharedSecrets(t, random, encodings)
	})
}

func checkSharedSecrets(t *testing.T, random *rand.ChaCha8, encodings [][]byte) {
	var scalar [32]byte
	_, _ = random.Read(scalar[:])
	key, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	peers := make([][32]byte, len(encodings)+minVectorCount)
	for index, encoded := range encodings {
		copy(peers[index][:], encoded)
	}
	secrets, _ := ComputeSharedSecrets[[32]byte](scalar, peers)
	for index, peer := range peers {
		peerKey, _ := ecdh.X25519().NewPublicKey(peer[:])
		var expected [32]byte
		if secret, err := key.ECDH(peerKey); err == nil {
			expected = [32]byte(secret)
		}
		if secrets[index] != expected {
			t.Errorf("X25519(%x, %x) = %x, expected %x", scalar, peer, secrets[index], expected)
		}
	}
}

func TestTableMatchesScalarMult(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	base := drawPoint(random)
	table := NewTable(base)
	for value := range 256 {
		repeated := new(big.Int).SetBytes(bytes.Repeat([]byte{byte(value)}, 31))
		for _, scalar := range []*edwards25519.Scalar{ConvertInteger(big.NewInt(int64(value - 128))), ConvertInteger(repeated), drawScalar(random)} {
			if table.Multiply(scalar).Equal(new(edwards25519.Point).ScalarMult(scalar, base)) != 1 {
				t.Fatalf("product differs for scalar %x", scalar.Bytes())
			}
		}
	}
}

func BenchmarkCurve(b *testing.B) {
	random := rand.NewChaCha8([32]byte{3})
	base, scalar, operand := drawPoint(random), drawScalar(random), *vectorD
	table := NewTable(base)
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	run("ScalarMult", func() { new(edwards25519.Point).ScalarMult(scalar, base) })
	run("NewTable", func() { NewTable(base) })
	run("TableMultiply", func() { table.Multiply(scalar) })
	if hasVectorUnit {
		run("SquareRoots16", func() { raiseToRootExponent(&operand, &operand) })
	}
}
