package schemes_test

// Faulty fog nodes, holders and meters never cause a wrong total.

import (
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// round is one interval without faults.
type round struct {
	*schemetest.Neighborhood
	included            slotset.Set
	reports             [][]byte
	responses           []scheme.Response
	aggregate, unmasked []byte
	total               int64
}

// newRound includes the first includedCount of meterCount meters.
func newRound(tb testing.TB, id scheme.ID, meterCount, includedCount int) *round {
	tb.Helper()
	r := &round{
		Neighborhood: schemetest.NewNeighborhood(tb, id, meterCount, 64),
		included:     schemetest.NewSlotRange(0, includedCount),
	}
	readings := drawReadings(rand.New(rand.NewPCG(2, 2)), meterCount)
	for _, wh := range readings[:includedCount] {
		r.total += wh
	}
	r.reports, r.responses = r.EncryptReadings(testInterval, readings), r.CollectResponses(testInterval, r.included)
	r.aggregate = r.CombineReports(r.reports, r.included)
	r.unmasked = schemetest.Must(r.Unmask(testInterval, r.aggregate, r.responses))
	if total, err := r.Decrypt(testInterval, r.included, r.unmasked, 0); err != nil || total != r.total {
		tb.Fatalf("total without faults = %d, %v, expected %d", total, err, r.total)
	}
	return r
}

// corruptResponses returns responses with the values at positions replaced by
// well-formed answers for another interval.
func (r *round) corruptResponses(responses []scheme.Response, positions ...int) []scheme.Response {
	responses = slices.Clone(responses)
	for _, position := range positions {
		state := r.Meters[responses[position].Holder].HolderState
		responses[position].Value = schemetest.Must(r.Respond(state, testInterval+1, r.included))
	}
	return responses
}

func TestTransformedCiphertextIsUndecodable(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		r := newRound(t, id, 12, 11)
		decryptTransformed := func(factor int64, shift *big.Int) (int64, error) {
			return r.Decrypt(testInterval, r.included,
				schemetest.TransformPlaintext(&r.Params, r.unmasked, big.NewInt(factor), shift), 0)
		}
		// Control: with the secret scale, the same transformation alters the total.
		scale := (&masking.Deriver{Params: &r.Params}).DeriveScale(r.Center.Scale)
		if total, err := decryptTransformed(1, schemetest.ScaleReading(id, scale, 5)); err != nil ||
			total != r.total+5 {
			t.Fatalf("shift at the true scale: total = %d, %v, expected %d", total, err, r.total+5)
		}
		for _, change := range [][2]int64{
			{1, 1}, {1, -1}, {1, 1000}, {2, 0}, {-1, 0}, {0, 0}, {0, r.total}, {2, -r.total},
		} {
			total, err := decryptTransformed(change[0], big.NewInt(change[1]))
			if !errors.Is(err, scheme.ErrUndecodable) {
				t.Errorf("%d*m + %d: total = %d, %v, expected ErrUndecodable", change[0], change[1], total, err)
			}
		}
	})
}

func TestMisstatedAggregateIsUndecodable(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		r := newRound(t, id, 12, 11)
		smaller, larger := schemetest.NewSlotRange(0, 10), schemetest.NewSlotRange(0, 12)
		swapped := schemetest.NewSlotRange(1, 12)
		duplicating := r.NewAggregator()
		for _, slot := range append(slices.Collect(r.included.All()), 3) {
			if err := duplicating.Add(r.reports[slot], r.Meters[slot].Offsets); err != nil {
				t.Fatal(err)
			}
		}
		replaceReport := func(report []byte) []byte {
			return r.CombineReports(slices.Concat([][]byte{report}, r.reports[1:]), r.included)
		}
		otherEpoch := schemetest.NewNeighborhood(t, id, 13, 12)
		for name, test := range map[string]struct {
			aggregate        []byte
			answered, stated slotset.Set
		}{
			"dropped report":          {r.CombineReports(r.reports, smaller), r.included, r.included},
			"unlisted report":         {r.CombineReports(r.reports, larger), r.included, r.included},
			"duplicated report":       {duplicating.Bytes(), r.included, r.included},
			"report of another meter": {replaceReport(r.reports[1]), r.included, r.included},
			"report of another interval": {
				replaceReport(r.EncryptReading(0, testInterval-1, 7)), r.included, r.included,
			},
			"report of another epoch": {
				replaceReport(otherEpoch.EncryptReading(0, testInterval, 7)), r.included, r.included,
			},
			"list misstated to all":     {r.aggregate, swapped, swapped},
			"list misstated to holders": {r.aggregate, swapped, r.included},
			"list misstated to center":  {r.aggregate, r.included, swapped},
			"list extended to center":   {r.aggregate, r.included, larger},
		} {
			total, err := r.RecoverTotal(testInterval, test.stated, test.aggregate,
				r.CollectResponses(testInterval, test.answered))
			if !errors.Is(err, scheme.ErrUndecodable) {
				t.Errorf("%s: total = %d, %v, expected ErrUndecodable", name, total, err)
			}
		}
		if total, err := r.Decrypt(testInterval+1, r.included, r.unmasked, 0); !errors.Is(err, scheme.ErrUndecodable) {
			t.Errorf("replay in the next interval: total = %d, %v, expected ErrUndecodable", total, err)
		}
	})
}

func TestCorruptReportIsRejectedOrUndecodable(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		r, random := newRound(t, id, 7, 7), rand.New(rand.NewPCG(4, 4))
		slices.Reverse(r.responses) // The last holders' shares depend on the offsets.
		undecodableCount := 0
		for range 40 {
			corrupt, reportSize := slices.Concat(r.reports[0], r.Meters[0].Offsets), r.Sizes().Report
			corrupt[random.IntN(len(corrupt))] ^= 1 << random.IntN(8)
			aggregator := r.NewAggregator()
			err := aggregator.Add(corrupt[:reportSize], corrupt[reportSize:])
			for slot := 1; slot < 7 && err == nil; slot++ {
				err = aggregator.Add(r.reports[slot], r.Meters[slot].Offsets)
			}
			if err != nil {
				continue
			}
			undecodableCount++
			total, err := r.RecoverTotal(testInterval, r.included, aggregator.Bytes(), r.responses)
			if !errors.Is(err, scheme.ErrUndecodable) {
				t.Fatalf("total = %d, %v, expected ErrUndecodable", total, err)
			}
		}
		if undecodableCount == 0 {
			t.Error("no corrupt report reached decryption")
		}
	})
}

func TestWrongHoldersAreLocatedAndDoNotBlockTheTotal(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		r, random := newRound(t, id, 64, 60), rand.New(rand.NewPCG(5, 5))
		for wrongCount := range 4 {
			for _, responseCount := range []int{r.Params.Threshold + 2*wrongCount + 1, 64} {
				shuffleResponses(random, r.responses)
				responses := r.corruptResponses(r.responses[:responseCount], []int{1, 2, 3}[:wrongCount]...)
				responses[0].Value = []byte("malformed")
				var expected []int
				for _, response := range responses[:1+wrongCount] {
					expected = append(expected, response.Holder)
				}
				slices.Sort(expected)
				if faulty, err := r.FindFaultyHolders(testInterval, r.aggregate, responses); err != nil ||
					!slices.Equal(faulty, expected) {
					t.Errorf("%d responses: faulty holders = %v, %v, expected %v", responseCount, faulty, err, expected)
				}
				if _, err := r.RecoverTotal(testInterval, r.included, r.aggregate, responses[1:]); wrongCount > 0 &&
					!errors.Is(err, scheme.ErrUndecodable) {
					t.Errorf("with %d wrong responses: error = %v, expected ErrUndecodable", wrongCount, err)
				}
				total, err := r.RecoverTotal(testInterval, r.included, r.aggregate, responses[1+wrongCount:])
				if err != nil || total != r.total {
					t.Errorf("without the faulty holders: total = %d, %v, expected %d", total, err, r.total)
				}
			}
		}
		for name, responses := range map[string][]scheme.Response{
			"two errors, three spares": r.corruptResponses(r.responses[:r.Params.Threshold+3], 0, 9),
			"five errors":              r.corruptResponses(r.responses, 0, 1, 2, 3, 4),
		} {
			faulty, err := r.FindFaultyHolders(testInterval, r.aggregate, responses)
			if !errors.Is(err, scheme.ErrInconsistent) || len(faulty) > 0 {
				t.Errorf("%s: faulty holders = %v, %v, expected none and ErrInconsistent", name, faulty, err)
			}
		}
	})
}
