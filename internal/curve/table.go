package curve

import (
	"crypto/subtle"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	tableRows    = 32
	tableColumns = 8
)

// Table holds 30 KiB of public multiples of one point. Entry [row][column] is
// (column+1) * 256^row times the point.
type Table [tableRows][tableColumns]tableEntry

// tableEntry is an affine point as y+x, y-x and 2*d*x*y.
type tableEntry struct{ sum, difference, product field.Element }

// NewTable returns the table of base. It costs about three scalar multiplications.
func NewTable(base *edwards25519.Point) *Table {
	points := make([]edwards25519.Point, tableRows*tableColumns)
	power := *base
	for row := range tableRows {
		multiples := points[row*tableColumns:][:tableColumns]
		multiples[0] = power
		for column := 1; column < tableColumns; column++ {
			multiples[column].Add(&multiples[column-1], &power)
		}
		power.MultByCofactor(power.Double(power.Double(&multiples[tableColumns-1])))
	}
	table := new(Table)
	for index, inverse := range InvertDenominators(points) {
		x, y, _, t := points[index].ExtendedCoordinates()
		entry := &table[index/tableColumns][index%tableColumns]
		entry.sum.Multiply(entry.sum.Add(y, x), &inverse)
		entry.difference.Multiply(entry.difference.Subtract(y, x), &inverse)
		entry.product.Multiply(t.Multiply(t, twiceD), &inverse)
	}
	return table
}

// Multiply returns secret times the table's point, in constant time.
func (table *Table) Multiply(secret *edwards25519.Scalar) *edwards25519.Point {
	// secret is the sum of 256^row * (digits[0][row] + 16*digits[1][row]), with
	// digits from -8 to 7. It is below 2^253, so no carry remains.
	var digits [2][tableRows]int8
	var carry int8
	for row, octet := range secret.Bytes() {
		for half, nibble := range [2]byte{octet & 15, octet >> 4} {
			value := int8(nibble) + carry
			carry = (value + 8) >> 4
			digits[half][row] = value - carry<<4
		}
	}
	product := table.sumRows(&digits[1])
	return product.Add(product.MultByCofactor(product.Double(product)), table.sumRows(&digits[0]))
}

// sumRows uses the addition formula of RFC 8032, section 5.1.4, with Z2 = 1.
func (table *Table) sumRows(digits *[tableRows]int8) *edwards25519.Point {
	var x, y, z, t, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for row, digit := range digits {
		entry := table.selectEntry(row, digit)
		a.Multiply(a.Subtract(&y, &x), &entry.difference)
		b.Multiply(b.Add(&y, &x), &entry.sum)
		c.Multiply(&t, &entry.product)
		d.Add(&z, &z)
		x.Multiply(e.Subtract(&b, &a), f.Subtract(&d, &c))
		y.Multiply(g.Add(&d, &c), h.Add(&b, &a))
		z.Multiply(&f, &g)
		t.Multiply(&e, &h)
	}
	return newPoint(&x, &y, &z, &t)
}

// selectEntry returns digit times the row's point, and reads the whole row.
func (table *Table) selectEntry(row int, digit int8) (entry tableEntry) {
	sign := digit >> 7
	magnitude, isNegative := byte((digit^sign)-sign), int(sign&1)
	entry.sum.One()
	entry.difference.One()
	for column := range tableColumns {
		candidate, isMatch := &table[row][column], subtle.ConstantTimeByteEq(magnitude, byte(column+1))
		entry.sum.Select(&candidate.sum, &entry.sum, isMatch)
		entry.difference.Select(&candidate.difference, &entry.difference, isMatch)
		entry.product.Select(&candidate.product, &entry.product, isMatch)
	}
	entry.sum.Swap(&entry.difference, isNegative)
	entry.product.Select(new(field.Element).Negate(&entry.product), &entry.product, isNegative)
	return entry
}

// newPoint converts computed coordinates. The library's check that they are on
// the curve can fail only through a defect in this package or the processor.
func newPoint(x, y, z, t *field.Element) *edwards25519.Point {
	point, err := new(edwards25519.Point).SetExtendedCoordinates(x, y, z, t)
	if err != nil {
		panic(err)
	}
	return point
}
