package parts_test

import (
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestPartsAndTheirUnionAreExact(t *testing.T) {
	const interval, committeeSize = 7, 15
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := schemetest.NewNeighborhood(t, id, committeeSize, committeeSize)
		reports := n.EncryptReadings(interval, []int64{1, 2, 4, 8, 16, 32, 64, -128, 256, 0, 0, 0, 0, 0, 0})
		sets := []slotset.Set{slotset.New(0, 3), slotset.New(1, 4, 7), slotset.New(2, 8)}
		included, epoch := slotset.Unite(sets...), parts.Epoch{Epoch: n.Epoch, PartCount: 3}
		var aggregate []byte
		for _, set := range sets {
			aggregate = append(aggregate, n.CombineReports(reports, set)...)
		}
		collect := func(sets ...slotset.Set) (responses []scheme.Response) {
			for holder, m := range n.Meters {
				value := schemetest.Must(parts.Respond(n.Epoch, m.HolderState, interval, sets))
				responses = append(responses, scheme.Response{Holder: holder, Value: value})
			}
			return responses
		}
		recoverSums := func(responses []scheme.Response, sets []slotset.Set) ([]int64, error) {
			unmasked, err := epoch.Unmask(interval, aggregate, responses)
			if err != nil {
				return nil, err
			}
			sums, err := parts.Decrypt(n.Decrypter, interval, included, sets, unmasked, 0)
			return sums.Wh, err
		}
		split, merged := collect(sets...), collect(included)
		if sums, err := recoverSums(split, sets); !slices.Equal(sums, []int64{9, -110, 260}) {
			t.Errorf("split responses give %v with error %v, expected 9, -110 and 260", sums, err)
		}
		if sums, err := recoverSums(merged, sets); !slices.Equal(sums, []int64{159}) {
			t.Errorf("merged responses give %v with error %v, expected 159", sums, err)
		}
		swapped := []slotset.Set{sets[1], sets[0], sets[2]}
		if _, err := recoverSums(split, swapped); !errors.Is(err, scheme.ErrUndecodable) {
			t.Errorf("swapped parts give the error %v, expected ErrUndecodable", err)
		}

		split[2], split[9] = merged[2], collect(sets[0], sets[1], slotset.New(2))[9]
		if faulty, err := epoch.FindFaultyHolders(interval, aggregate, split); !slices.Equal(faulty, []int{2, 9}) {
			t.Errorf("faulty holders are %v with error %v, expected 2 (other layout) and 9 (last part)", faulty, err)
		}
		if sums, err := recoverSums(split, sets); err == nil {
			t.Errorf("wrong responses give %v", sums)
		}
	})
}
