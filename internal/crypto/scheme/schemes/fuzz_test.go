package schemes_test

import (
	"bytes"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

func FuzzPaillierPayloads(f *testing.F) { fuzzPayloads(f, scheme.Paillier) }

func FuzzElGamalPayloads(f *testing.F) { fuzzPayloads(f, scheme.ElGamal) }

// fuzzPayloads passes the input to every parser of a scheme. None may panic,
// accept a second encoding, blame an honest holder or yield a wrong total.
func fuzzPayloads(f *testing.F, id scheme.ID) {
	r := newRound(f, id, 7, 7)
	meter := r.Meters[0]
	for _, seed := range [][]byte{nil, r.aggregate, r.unmasked, r.responses[0].Value, meter.State, meter.HolderState} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		aggregator, reportSize := r.NewAggregator(), min(len(data), r.Sizes().Report)
		if aggregator.Add(data[:reportSize], data[reportSize:]) == nil && !bytes.Equal(aggregator.Bytes(), data) {
			t.Error("Add accepted a non-canonical encoding")
		}
		checkTotal := func(total int64, err error) {
			if err == nil && total != r.total {
				t.Errorf("total = %d, expected %d or an error", total, r.total)
			}
		}
		responses := slices.Clone(r.responses)
		responses[0].Value = data
		checkTotal(r.RecoverTotal(testInterval, r.included, data, r.responses))
		checkTotal(r.RecoverTotal(testInterval, r.included, r.aggregate, responses))
		checkTotal(r.Decrypt(testInterval, r.included, data, 0))
		if faulty, err := r.FindFaultyHolders(testInterval, r.aggregate, responses); err != nil ||
			len(faulty) > 0 && !slices.Equal(faulty, []int{0}) {
			t.Errorf("faulty holders = %v, %v, expected at most holder 0", faulty, err)
		}
		_, _ = r.FindFaultyHolders(testInterval, data, r.responses)
		_, _ = r.Encrypt(nil, data, testInterval, 1)
		_, _ = r.Respond(data, testInterval, r.included)
		_, _ = r.Respond(meter.HolderState, testInterval, data)
		_, _ = r.SetUpHolder(meter.Secrets, 0, r.Members, data)
	})
}
