package paillier

import (
	"math/big"
	"testing"
)

func TestEveryTableEntryIsTheCanonicalProductOfItsTeeth(t *testing.T) {
	key := getTestKey().public
	for index, table := range key.getTables() {
		for digit, entry := range table {
			lowestBit := digit & -digit
			value := new(big.Int).Mul(key.joinCiphertext(table[lowestBit]), key.joinCiphertext(table[digit-lowestBit]))
			if expected := key.splitCiphertext(value.Mod(value, key.square)); entry.unit.Cmp(&expected.unit) != 0 ||
				entry.exponent.Cmp(&expected.exponent) != 0 {
				t.Fatalf("entry %d of table %d is not the product of entries %d and %d",
					digit, index, lowestBit, digit-lowestBit)
			}
		}
	}
}

func BenchmarkBuildTables(b *testing.B) {
	key := getTestKey().public
	for b.Loop() {
		key.buildTables()
	}
}
