package elgamal

// Baby-step giant-step search for small discrete logarithms to the base 8*G.
//
// Invariant: a table match is only a candidate. A logarithm is returned after it
// has been verified by a scalar multiplication, so fingerprint collisions cost
// time and never cause a wrong total. The running time depends on the total,
// which is about to be published.

import (
	"encoding/binary"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const (
	// babyStepBits gives a table of 4 MiB. See journal/decryption.md.
	babyStepBits = 18
	// The giant steps in one batch share a field inversion. Batches start small,
	// because a useful hint ends the search in the first one.
	firstBatchSize = 8
	maxBatchSize   = 256
)

var getLogarithmTable = sync.OnceValue(func() *logarithmTable { return newLogarithmTable(babyStepBits) })

// logarithmTable maps the y coordinate of j*8*G to j, for 0 <= j < stepCount.
// A point and its negation share y, so it covers -stepCount < j < stepCount.
type logarithmTable struct {
	// entries is a hash table with linear probing, indexed by the low bits of the
	// fingerprint. An entry is its high 32 bits and j+1, or 0 if empty.
	entries   []uint64
	stride    int64
	giantStep *edwards25519.Point
}

func newLogarithmTable(stepBits int) *logarithmTable {
	stepCount := 1 << stepBits
	table := &logarithmTable{entries: make([]uint64, 2*stepCount), stride: int64(2*stepCount - 1)}
	table.giantStep = multiplyBase(table.stride)
	indexMask := uint64(len(table.entries) - 1)
	base, current := multiplyBase(1), edwards25519.NewIdentityPoint()
	points := make([]edwards25519.Point, min(maxBatchSize, stepCount))
	for first := 0; first < stepCount; first += len(points) {
		for position := range points {
			points[position] = *current
			current.Add(current, base)
		}
		for position, fingerprint := range computeFingerprints(points) {
			index := fingerprint & indexMask
			for table.entries[index] != 0 {
				index = (index + 1) & indexMask
			}
			table.entries[index] = fingerprint>>32<<32 | uint64(first+position+1)
		}
	}
	return table
}

// findLogarithm returns the x with |x| <= bound and target = x*8*G. It searches
// outward from hint.
func (t *logarithmTable) findLogarithm(target *edwards25519.Point, hint, bound int64) (int64, bool) {
	start := target
	if hint = min(max(hint, -bound), bound); max(hint, -hint) < t.stride {
		hint = 0 // The first batch covers it, and the multiplication would cost more than that batch.
	} else {
		start = new(edwards25519.Point).Subtract(target, multiplyBase(hint))
	}
	// Each cursor keeps point = target - center*8*G.
	var cursors [2]struct {
		center, stride int64
		point, step    edwards25519.Point
	}
	up, down := &cursors[0], &cursors[1]
	up.center, up.stride, down.center, down.stride = hint, t.stride, hint-t.stride, -t.stride
	up.step, down.step = *new(edwards25519.Point).Negate(t.giantStep), *t.giantStep
	up.point.Set(start)
	down.point.Add(&up.point, t.giantStep)

	var points []edwards25519.Point
	var centers []int64
	for batchSize := firstBatchSize; ; batchSize = min(2*batchSize, maxBatchSize) {
		points, centers = points[:0], centers[:0]
		for step := range batchSize {
			if cursor := &cursors[step%2]; max(cursor.center, -cursor.center) <= bound+t.stride/2 {
				points, centers = append(points, cursor.point), append(centers, cursor.center)
				cursor.point.Add(&cursor.point, &cursor.step)
				cursor.center += cursor.stride
			}
		}
		if len(points) == 0 {
			return 0, false
		}
		for position, fingerprint := range computeFingerprints(points) {
			if logarithm, ok := t.matchFingerprint(target, centers[position], fingerprint); ok {
				return logarithm, max(logarithm, -logarithm) <= bound
			}
		}
	}
}

// matchFingerprint returns the logarithm of target if it is within the table's
// range of center. fingerprint is that of target - center*8*G.
func (t *logarithmTable) matchFingerprint(target *edwards25519.Point, center int64, fingerprint uint64) (int64, bool) {
	indexMask := uint64(len(t.entries) - 1)
	for index := fingerprint & indexMask; t.entries[index] != 0; index = (index + 1) & indexMask {
		if entry := t.entries[index]; entry>>32 == fingerprint>>32 {
			distance := int64(uint32(entry)) - 1
			for _, candidate := range []int64{center + distance, center - distance} {
				if multiplyBase(candidate).Equal(target) == 1 {
					return candidate, true
				}
			}
		}
	}
	return 0, false
}

// multiplyBase returns factor*8*G, for |factor| < 2^60.
func multiplyBase(factor int64) *edwards25519.Point {
	return new(edwards25519.Point).ScalarBaseMult(curve.ConvertInt64(8 * factor))
}

// computeFingerprints returns the low 64 bits of each point's affine y coordinate,
// with one field inversion for all of them.
func computeFingerprints(points []edwards25519.Point) []uint64 {
	// numerators[i] is Y[i] times the product of the preceding Z.
	numerators, product := make([]field.Element, len(points)), new(field.Element).One()
	for position := range points {
		_, y, z, _ := points[position].ExtendedCoordinates()
		numerators[position].Multiply(y, product)
		product.Multiply(product, z)
	}
	fingerprints, inverse := make([]uint64, len(points)), product.Invert(product)
	for position, numerator := range slices.Backward(numerators) {
		fingerprints[position] = binary.LittleEndian.Uint64(numerator.Multiply(&numerator, inverse).Bytes())
		_, _, z, _ := points[position].ExtendedCoordinates()
		inverse.Multiply(inverse, z)
	}
	return fingerprints
}
