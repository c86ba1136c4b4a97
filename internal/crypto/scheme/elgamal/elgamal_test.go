package elgamal_test

import (
	"encoding/hex"
	"testing"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestLowOrderComponentsAffectNoResult(t *testing.T) {
	orderEight := schemetest.Must(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	addComponent := func(encoded []byte) []byte {
		point, component := schemetest.Must(curve.DecodePoint(encoded)), schemetest.Must(curve.DecodePoint(orderEight))
		return point.Add(&point, &component).Bytes()
	}
	n, included := schemetest.NewNeighborhood(t, scheme.ElGamal, 9, 64), schemetest.NewSlotRange(0, 9)
	reports, responses := n.EncryptReadings(1, []int64{1, 2, 3, 4, 5, 6, 7, 8, 9}), n.CollectResponses(1, included)
	for slot := range 9 {
		reports[slot], responses[slot].Value = addComponent(reports[slot]), addComponent(responses[slot].Value)
		aggregate := n.CombineReports(reports, included)
		if total, err := n.RecoverTotal(1, included, aggregate, responses); err != nil || total != 45 {
			t.Errorf("total = %d, %v, expected 45", total, err)
		}
		if faulty, err := n.FindFaultyHolders(1, aggregate, responses); err != nil || len(faulty) > 0 {
			t.Errorf("faulty holders = %v, %v, expected none", faulty, err)
		}
	}
}
