package elgamal

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestPadSumOfEverySetEqualsThatOfItsOwnPads(t *testing.T) {
	holder, err := keys.NewPrivate(make([]byte, keys.Size))
	if err != nil {
		t.Fatal(err)
	}
	e, err := NewEpoch(scheme.Params{Scheme: scheme.ElGamal, Committee: []keys.Public{holder.Public()}, Threshold: 1})
	if err != nil {
		t.Fatal(err)
	}
	// Slot 2 has no key, and slot 7 does not exist.
	created, err := e.NewDecrypter(scheme.CenterSecrets{Meters: []keys.Secret{{1}, {2}, {}, {3}, {4}, {5}, {6}}})
	if err != nil {
		t.Fatal(err)
	}
	d := created.(*decrypter)
	for bitmap := range 256 {
		included := slotset.Set{byte(bitmap)}
		sum, err := d.sumPads(included)
		if expected, expectedErr := d.epoch.sumPads(d.pads, included); (err == nil) != (expectedErr == nil) ||
			err == nil && sum.Equal(expected) != 1 {
			t.Errorf("set %08b gives %v, %v, expected %v, %v", bitmap, sum, err, expected, expectedErr)
		}
	}
}
