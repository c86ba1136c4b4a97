package privacytest

// The operator's linear algebra on the responses of one elgamal interval. The derivations follow docs/cryptography.md.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// equation states that value is a linear combination of the coefficients of the classes' polynomials, times base.
type equation struct {
	coefficients []edwards25519.Scalar
	value        *edwards25519.Point
}

// shareSystem has one unknown polynomial for each class of honest meters: the sum of their mask polynomials. Its first
// two equations are the reports of the first two classes, whose values also contain the scaled readings.
type shareSystem struct {
	*epoch
	classes   []slotset.Set
	colluders slotset.Set
	reports   reportSet
	binding   keys.Secret
	base      *edwards25519.Point
	equations []equation
}

func deriveScalar(secret keys.Secret, label string, context ...[]byte) *edwards25519.Scalar {
	material := secret.DeriveBytes(label, slices.Concat(context...), 64)
	return schemetest.Must(edwards25519.NewScalar().SetUniformBytes(material))
}

func encodeIndex(index int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(index)) }

func decodePoint(encoded []byte) *edwards25519.Point {
	return schemetest.Must(new(edwards25519.Point).SetBytes(encoded))
}

func newShareSystem(e *epoch, classes []slotset.Set, colluders slotset.Set) *shareSystem {
	s := &shareSystem{epoch: e, classes: classes, colluders: colluders, reports: e.collectReports(targetInterval)}
	context := e.params.Context[:]
	s.binding = sha256.Sum256(slices.Concat([]byte("fogsum/v1/pad-binding\x00"), context, e.center.Scale[:]))
	prefix := binary.BigEndian.AppendUint32(append([]byte("fogsum/v1/interval-point\x00"), context...), targetInterval)
	for counter := uint32(0); s.base == nil; counter++ {
		candidate := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, counter))
		if point, err := new(edwards25519.Point).SetBytes(candidate[:]); err == nil {
			s.base = point.MultByCofactor(point)
		}
	}
	for _, class := range classes[:2] {
		sum, pads := edwards25519.NewIdentityPoint(), edwards25519.NewScalar()
		for slot := range class.All() {
			sum.Add(sum, decodePoint(s.reports[slot].Report))
			pads.Add(pads, deriveScalar(e.center.Meters[slot], "fogsum/v1/center-pad", context, encodeIndex(slot)))
		}
		s.addEquation(class, 0, sum.Subtract(sum, new(edwards25519.Point).ScalarMult(pads, s.base)))
	}
	return s
}

// addEquation states that value is the sum, at coordinate, of the polynomials of the classes in set.
func (s *shareSystem) addEquation(set slotset.Set, coordinate int, value *edwards25519.Point) {
	threshold := s.roster.Threshold
	row := equation{make([]edwards25519.Scalar, len(s.classes)*threshold), value}
	for index, class := range s.classes {
		for power, term := 0, newScalar(1); power < threshold && set.Intersects(class); power++ {
			row.coefficients[index*threshold+power] = *term
			term.Multiply(term, newScalar(coordinate))
		}
	}
	s.equations = append(s.equations, row)
}

func newScalar(value int) *edwards25519.Scalar {
	encoded := append(binary.LittleEndian.AppendUint64(nil, uint64(value)), make([]byte, 24)...)
	return schemetest.Must(edwards25519.NewScalar().SetCanonicalBytes(encoded))
}

// addResponse takes a payload with one value for each of sets. It removes the colluders' pads, and applies the offsets.
func (s *shareSystem) addResponse(holder int, sets []slotset.Set, payload []byte) {
	const size = 32
	if len(payload) != size*len(sets) {
		s.t.Fatalf("holder %d has sent %d bytes, expected %d values", holder, len(payload), len(sets))
	}
	holderKey := s.params.Committee[holder]
	for index, set := range sets {
		correction := edwards25519.NewScalar()
		for slot := range set.All() {
			if position := holder - s.roster.Threshold; s.colluders.Contains(slot) {
				key := s.getDevice(slot).colluderKey
				public := key.Public()
				correction.Subtract(correction, deriveScalar(schemetest.Must(key.Agree(holderKey)), "fogsum/v1/pad",
					s.binding[:], encodeIndex(slot), public[:], encodeIndex(holder), holderKey[:]))
			} else if position >= 0 {
				offset := s.reports[slot].Offsets[position*size:][:size]
				correction.Add(correction, schemetest.Must(edwards25519.NewScalar().SetCanonicalBytes(offset)))
			}
		}
		share := new(edwards25519.Point).ScalarMult(correction, s.base)
		s.addEquation(set, holder+1, share.Subtract(share, decodePoint(payload[index*size:][:size])))
	}
}

// addColludingHolder adds its share of each class.
func (s *shareSystem) addColludingHolder(holder int) {
	for _, class := range s.classes {
		s.addResponse(holder, []slotset.Set{class},
			schemetest.Must(s.scheme.Respond(s.colluderStates[holder], targetInterval, class)))
	}
}

// findRelation returns the weight of each equation in a combination that cancels every polynomial and contains
// the first report, or nil. It eliminates with the later equations first.
func (s *shareSystem) findRelation() []edwards25519.Scalar {
	columnCount, zero := len(s.equations[0].coefficients), edwards25519.NewScalar()
	pivots := make([][]edwards25519.Scalar, columnCount)
	var row []edwards25519.Scalar
	isDependent := false
	for index, e := range slices.Backward(s.equations) {
		row, isDependent = append(slices.Clone(e.coefficients), make([]edwards25519.Scalar, len(s.equations))...), true
		row[columnCount+index] = *newScalar(1)
		for column := 0; column < columnCount && isDependent; column++ {
			if row[column].Equal(zero) == 1 {
				continue
			}
			if pivot := pivots[column]; pivot != nil {
				factor := edwards25519.NewScalar().Negate(&row[column])
				for position := column; position < len(row); position++ {
					row[position].MultiplyAdd(factor, &pivot[position], &row[position])
				}
				continue
			}
			inverse := edwards25519.NewScalar().Invert(&row[column])
			for position := range row {
				row[position].Multiply(&row[position], inverse)
			}
			pivots[column], isDependent = row, false
		}
	}
	if !isDependent {
		return nil
	}
	return row[columnCount:]
}

// searchFirstClass returns the sum of the first class, if a relation has the first two classes with different weights.
// It meets in the middle, with sums below firstLimit and secondLimit.
func (s *shareSystem) searchFirstClass(firstLimit, secondLimit int64) *int64 {
	weights := s.findRelation()
	if weights == nil || weights[0].Equal(&weights[1]) == 1 {
		return nil
	}
	target, scale := edwards25519.NewIdentityPoint(), deriveScalar(s.binding, "fogsum/v1/scale")
	for index, e := range s.equations {
		target.Add(target, new(edwards25519.Point).ScalarMult(&weights[index], e.value))
	}
	getStep := func(class int) *edwards25519.Point {
		return new(edwards25519.Point).ScalarBaseMult(edwards25519.NewScalar().Multiply(&weights[class], scale))
	}
	firstByRemainder, firstStep, secondStep := map[string]int64{}, getStep(0), getStep(1)
	for first := range firstLimit {
		firstByRemainder[string(target.Bytes())] = first
		target.Subtract(target, firstStep)
	}
	remainder := edwards25519.NewIdentityPoint()
	for range secondLimit {
		if first, isFound := firstByRemainder[string(remainder.Bytes())]; isFound {
			return &first
		}
		remainder.Add(remainder, secondStep)
	}
	return nil
}
