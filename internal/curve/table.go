package curve

import (
	"crypto/subtle"
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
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
	var sum extendedPoint
	sum.y.One()
	sum.z.One()
	digitsPerRow := digitCount / len(table)
	for position := digitsPerRow - 1; position >= 0; position-- {
		for row := range table {
			sum.addMultiple(&table[row], digits[row*digitsPerRow+position])
		}
		for doubling := 0; doubling < 4 && position > 0; doubling++ {
			sum.doublePoint()
		}
	}
	if _, err := product.SetExtendedCoordinates(&sum.x, &sum.y, &sum.z, &sum.t); err != nil {
		panic(err) // Only a corrupt table gives a point that is not on the curve.
	}
	return product
}

// extendedPoint uses the complete formulas of RFC 8032, section 5.1.4, with the
// same variable names. The library does not export addition of an affine point.
type extendedPoint struct{ x, y, z, t field.Element }

// addMultiple adds digit times the row's point, and reads the whole row.
func (p *extendedPoint) addMultiple(row *tableRow, digit int8) {
	sign := digit >> 7
	magnitude, isNegative := byte((digit^sign)-sign), int(sign&1)
	var masks [tableColumns]uint64
	for column := range masks {
		masks[column] = -uint64(subtle.ConstantTimeByteEq(magnitude, byte(column+1)))
	}
	isIdentity := uint64(subtle.ConstantTimeByteEq(magnitude, 0))
	var a, b, c, d, e, f, g, h field.Element
	row.differences.selectElement(&a, &masks, isIdentity)
	row.sums.selectElement(&b, &masks, isIdentity)
	row.products.selectElement(&c, &masks, 0)

	// Negating the point swaps a and b, and negates c, which swaps f and g.
	a.Swap(&b, isNegative)
	a.Multiply(&a, e.Subtract(&p.y, &p.x))
	b.Multiply(&b, h.Add(&p.y, &p.x))
	c.Multiply(&c, &p.t)
	d.Add(&p.z, &p.z)
	f.Subtract(&d, &c).Swap(g.Add(&d, &c), isNegative)
	p.setProducts(e.Subtract(&b, &a), &f, &g, h.Add(&b, &a))
}

func (p *extendedPoint) doublePoint() {
	var a, b, c, e, f, g, h field.Element
	a.Square(&p.x)
	b.Square(&p.y)
	c.Square(&p.z)
	e.Square(e.Add(&p.x, &p.y))
	h.Add(&a, &b)
	g.Subtract(&a, &b)
	p.setProducts(e.Subtract(&h, &e), f.Add(c.Add(&c, &c), &g), &g, &h)
}

func (p *extendedPoint) setProducts(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}

// selectElement sets result to the column whose mask is set, or to word0.
func (elements *packedElements) selectElement(result *field.Element, masks *[tableColumns]uint64, word0 uint64) {
	var word1, word2, word3 uint64
	for column, mask := range masks {
		words := &elements[column]
		word0, word1, word2, word3 = word0|words[0]&mask, word1|words[1]&mask, word2|words[2]&mask, word3|words[3]&mask
	}
	var encoded [32]byte
	binary.LittleEndian.PutUint64(encoded[0:], word0)
	binary.LittleEndian.PutUint64(encoded[8:], word1)
	binary.LittleEndian.PutUint64(encoded[16:], word2)
	binary.LittleEndian.PutUint64(encoded[24:], word3)
	_, _ = result.SetBytes(encoded[:]) // It fails only if the length is not 32.
}
