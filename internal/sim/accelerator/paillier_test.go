package accelerator

import (
	"math/big"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestEveryPaillierTableEntryIsTheCanonicalProductOfItsTeeth(t *testing.T) {
	encoded, _ := schemetest.PaillierKeys()
	modulus := schemetest.Must(ciphertext.ParseModulus(encoded))
	for index, table := range newPaillierComb(modulus).tables {
		for digit, entry := range table {
			lowestBit := digit & -digit
			value := new(big.Int).Mul(modulus.Join(table[lowestBit]), modulus.Join(table[digit-lowestBit]))
			if expected := modulus.Split(value.Mod(value, modulus.Square)); entry.Unit.Cmp(&expected.Unit) != 0 ||
				entry.Exponent.Cmp(&expected.Exponent) != 0 {
				t.Fatalf("entry %d of table %d is not the product of entries %d and %d",
					digit, index, lowestBit, digit-lowestBit)
			}
		}
	}
}
