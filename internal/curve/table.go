package curve

import (
	"crypto/subtle"
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

const (
	// A scalar has digitCount signed digits in base 16, from -8 to 7.
	digitCount   = 64
	tableColumns = 8
)

// Table holds public multiples of one point, in rows of 768 bytes. The library
// has such a table for the generator only. With d digits per row, entry
// [row][column] is (column+1) * 16^(row*d) times the point.
type Table []tableRow

// tableRow holds affine points as y+x, y-x and 2*d*x*y.
type tableRow struct{ sums, differences, products packedElements }

// packedElements holds one encoded field element for each column.
type packedElements [tableColumns][4]uint64

// NewTable returns the table of base. rowCount must divide 64. Multiply needs 64
// additions and 256/rowCount - 4 doublings.
func NewTable(base *edwards25519.Point, rowCount int) Table {
	points := make([]edwards25519.Point, rowCount*tableColumns)
	points[0] = *base
	for index := 1; index < len(points); index++ {
		point := points[index].Set(&points[index-1])
		if column := index % tableColumns; column > 0 {
			point.Add(point, &points[index-column])
			continue
		}
		for range 4*digitCount/rowCount - 3 {
			point.Double(point)
		}
	}
	table := make(Table, rowCount)
	for index, inverse := range InvertDenominators(points) {
		x, y, _, t := points[index].ExtendedCoordinates()
		row, column := &table[index/tableColumns], index%tableColumns
		var value field.Element
		row.sums[column] = splitWords(value.Multiply(value.Add(y, x), &inverse).Bytes())
		row.differences[column] = splitWords(value.Multiply(value.Subtract(y, x), &inverse).Bytes())
		row.products[column] = splitWords(value.Multiply(value.Multiply(t, twiceD), &inverse).Bytes())
	}
	return table
}

// Multiply sets product to secret times the table's point, in constant time.
func (table Table) Multiply(product *edwards25519.Point, secret *edwards25519.Scalar) *edwards25519.Point {
	// The scalar is below 2^253, so no carry remains.
	var digits [digitCount]int8
	var carry int8
	encoded := secret.Bytes()
	for index := range digits {
		value := int8(encoded[index/2]>>(index%2*4)&15) + carry
		carry = (value + 8) >> 4
		digits[index] = value - carry<<4
	}
	sum := extendedPoint{y: fp.Elt{1}, z: fp.Elt{1}}
	digitsPerRow := digitCount / len(table)
	for position := digitsPerRow - 1; position >= 0; position-- {
		for row := range table {
			sum.addMultiple(&table[row], digits[row*digitsPerRow+position])
		}
		if position > 0 {
			sum.multiplyBySixteen()
		}
	}
	var coordinates [4]field.Element
	for index, value := range [4]fp.Elt{sum.x, sum.y, sum.z, sum.t} {
		fp.Modp(&value)
		_, _ = coordinates[index].SetBytes(value[:]) // It fails only if the length is not 32.
	}
	if _, err := product.SetExtendedCoordinates(&coordinates[0], &coordinates[1], &coordinates[2], &coordinates[3]); err != nil {
		panic(err) // Only a corrupt table gives a point that is not on the curve.
	}
	return product
}

// extendedPoint uses the complete formulas of RFC 8032, section 5.1.4, with the
// same variable names. No library exports the addition of an affine point, and
// CIRCL has the faster field. See journal/key-setup.md.
type extendedPoint struct{ x, y, z, t fp.Elt }

// addMultiple adds digit times the row's point, and reads the whole row.
func (p *extendedPoint) addMultiple(row *tableRow, digit int8) {
	sign := digit >> 7
	magnitude, isNegative := byte((digit^sign)-sign), uint(sign&1)
	var masks [tableColumns]uint64
	for column := range masks {
		masks[column] = -uint64(subtle.ConstantTimeByteEq(magnitude, byte(column+1)))
	}
	isIdentity := uint64(subtle.ConstantTimeByteEq(magnitude, 0))
	var a, b, c, d, e, f, g, h fp.Elt
	row.differences.selectElement(&a, &masks, isIdentity)
	row.sums.selectElement(&b, &masks, isIdentity)
	row.products.selectElement(&c, &masks, 0)

	// Negating the point swaps a and b, and negates c, which swaps f and g.
	fp.Sub(&e, &p.y, &p.x)
	fp.Add(&h, &p.y, &p.x)
	fp.Add(&d, &p.z, &p.z)
	fp.Cswap(&a, &b, isNegative)
	fp.Mul(&c, &c, &p.t)
	fp.Mul(&a, &a, &e)
	fp.Mul(&b, &b, &h)
	fp.Sub(&f, &d, &c)
	fp.Add(&g, &d, &c)
	fp.Sub(&e, &b, &a)
	fp.Add(&h, &b, &a)
	fp.Cswap(&f, &g, isNegative)
	p.setProjective(&e, &f, &g, &h)
	fp.Mul(&p.t, &e, &h)
}

// multiplyBySixteen doubles four times. Doubling does not read t.
func (p *extendedPoint) multiplyBySixteen() {
	var a, b, c, e, f, g, h fp.Elt
	for range 4 {
		fp.Add(&e, &p.x, &p.y)
		fp.Sqr(&a, &p.x)
		fp.Sqr(&b, &p.y)
		fp.Sqr(&c, &p.z)
		fp.Sqr(&e, &e)
		fp.Add(&h, &a, &b)
		fp.Sub(&g, &a, &b)
		fp.Add(&c, &c, &c)
		fp.Sub(&e, &h, &e)
		fp.Add(&f, &c, &g)
		p.setProjective(&e, &f, &g, &h)
	}
	fp.Mul(&p.t, &e, &h)
}

func (p *extendedPoint) setProjective(e, f, g, h *fp.Elt) {
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.z, f, g)
}

// selectElement sets result to the column whose mask is set, or to word0.
func (elements *packedElements) selectElement(result *fp.Elt, masks *[tableColumns]uint64, word0 uint64) {
	var word1, word2, word3 uint64
	for column, mask := range masks {
		words := &elements[column]
		word0, word1, word2, word3 = word0|words[0]&mask, word1|words[1]&mask, word2|words[2]&mask, word3|words[3]&mask
	}
	binary.LittleEndian.PutUint64(result[0:], word0)
	binary.LittleEndian.PutUint64(result[8:], word1)
	binary.LittleEndian.PutUint64(result[16:], word2)
	binary.LittleEndian.PutUint64(result[24:], word3)
}
