package comb

import (
	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// Table holds multiples of one public point of prime order for the comb method, in
// rows of 768 bytes. With s = 64/len(table), row r holds the eight values of
// 2^(r*s) * (2^192 ± 2^128 ± 2^64 ± 1) times the point.
type Table [][affineWidth]packedElements

// NewTable returns the table of base. rowCount must divide 64. A multiplication
// needs 64 additions and 64/rowCount - 1 doublings.
func NewTable(base Point, rowCount int) Table {
	// powers[bit*rowCount+row] is the weight of that bit of a digit in that row.
	powers := append(make([]Point, 0, BatchSize/2), base)
	for len(powers) < digitBits*rowCount {
		base.ShiftLeft(digitCount / rowCount)
		powers = append(powers, base)
	}
	addends, inverses := make([]Addend, 0, BatchSize), make([]fp.Elt, 0, BatchSize)
	for row := range rowCount {
		points := [columnCount]Point{powers[(digitBits-1)*rowCount+row]}
		for bit := range digitBits - 1 {
			power := powers[bit*rowCount+row].computeScaled()
			for column := range 1 << bit {
				points[column+1<<bit] = points[column]
				points[column+1<<bit].AddScaled(&power)
				points[column].SubtractScaled(&power)
			}
		}
		for column := range points {
			scaled := points[column].computeScaled()
			addends, inverses = append(addends, scaled), append(inverses, scaled[denominatorIndex])
		}
	}
	invertElements(inverses)
	for index := range addends {
		for element := range affineWidth {
			fp.Mul(&addends[index][element], &addends[index][element], &inverses[index])
		}
	}
	table := make(Table, rowCount)
	for row := range table {
		packRow(table[row][:], addends[row*columnCount:][:columnCount])
	}
	return table
}

// Multiply returns secret times the table's point.
func (table Table) Multiply(secret *edwards25519.Scalar) Point {
	return AppendProducts(make([]Point, 0, 1), secret, table)[0]
}

// AppendProducts appends secret times the point of each table to products.
func AppendProducts(products []Point, secret *edwards25519.Scalar, tables ...Table) []Point {
	bits := recodeScalar(secret)
	var digits [digitCount]byte
	for index := range digits {
		digits[index] = bits.getDigit(uint(index), digitCount)
	}
	for _, table := range tables {
		product, digitsPerRow := NewIdentity(), digitCount/len(table)
		for position := digitsPerRow - 1; position >= 0; position-- {
			for row := range table {
				product.addDigit(table[row][:], digits[row*digitsPerRow+position])
			}
			if position > 0 {
				product.ShiftLeft(1)
			}
		}
		products = append(products, *product)
	}
	return products
}
