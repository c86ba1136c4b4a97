package curve

import (
	"math/big"

	"filippo.io/edwards25519"
)

// minVectorCount is the smallest batch for which a full vector is faster.
const minVectorCount = 3

// SumPoints decodes public points and returns their sum. It omits the encodings
// that DecodePoint refuses, and returns their indexes in ascending order.
func SumPoints(encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	if hasVectorUnit && len(encodings) >= minVectorCount {
		return sumPointsVector(encodings)
	}
	return sumPointsGeneric(encodings)
}

// CombinePoints is like SumPoints, but multiplies each point by its integer
// coefficient. It runs in variable time. The component of low order of the
// result is unspecified if a coefficient's magnitude reaches the group order.
func CombinePoints(coefficients []*big.Int, encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	if hasVectorUnit && len(encodings) >= minVectorCount {
		return combinePointsVector(coefficients, encodings)
	}
	return combinePointsGeneric(coefficients, encodings)
}

// ComputeSharedSecrets returns X25519(privateKey, peer) for each peer, in
// constant time. The result for a peer of low order is zero. ok is false if
// vectors would not be faster than crypto/ecdh, which the caller then uses.
func ComputeSharedSecrets[Secret, Public ~[32]byte](privateKey [32]byte, peers []Public) (secrets []Secret, ok bool) {
	if !hasVectorUnit || len(peers) < minVectorCount {
		return nil, false
	}
	secrets = make([]Secret, len(peers))
	for first := 0; first < len(peers); first += laneCount {
		batch := peers[first:min(first+laneCount, len(peers))]
		var coordinates vector
		for lane, peer := range batch {
			coordinates.setLane(lane, peer[:])
		}
		runLadder(&coordinates, privateKey)
		for lane := range batch {
			secrets[first+lane] = coordinates.encodeLane(lane)
		}
	}
	return secrets, true
}

func sumPointsGeneric(encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	sum = edwards25519.NewIdentityPoint()
	for index, encoded := range encodings {
		if point, err := DecodePoint(encoded); err != nil {
			invalid = append(invalid, index)
		} else {
			sum.Add(sum, &point)
		}
	}
	return sum, invalid
}

func combinePointsGeneric(coefficients []*big.Int, encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	var scalars []*edwards25519.Scalar
	var points []*edwards25519.Point
	for index, encoded := range encodings {
		point, err := DecodePoint(encoded)
		if err != nil {
			invalid = append(invalid, index)
			continue
		}
		// Negating the point keeps a short coefficient short.
		if coefficients[index].Sign() < 0 {
			point.Negate(&point)
		}
		scalars, points = append(scalars, ConvertInteger(new(big.Int).Abs(coefficients[index]))), append(points, &point)
	}
	return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points), invalid
}
