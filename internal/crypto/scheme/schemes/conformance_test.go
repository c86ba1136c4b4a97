package schemes_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const testInterval = 1_999_999

func drawReadings(random *rand.Rand, count int) []int64 {
	readings := make([]int64, count)
	for slot := range readings {
		readings[slot] = random.Int64N(8000) - 2000
	}
	return readings
}

func shuffleResponses(random *rand.Rand, responses []scheme.Response) {
	random.Shuffle(len(responses), func(i, j int) { responses[i], responses[j] = responses[j], responses[i] })
}

func TestTotalIsExactForAnySetAndAnyHolders(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		random := rand.New(rand.NewPCG(1, 1))
		for _, meterCount := range []int{1, 2, 3, 4, 5, 9, 70} {
			n := schemetest.NewNeighborhood(t, id, meterCount, 64)
			for _, interval := range []uint32{0, testInterval, math.MaxUint32} {
				readings := drawReadings(random, meterCount)
				var included slotset.Set
				var expected int64
				for slot, wh := range readings {
					if interval == 0 || random.IntN(5) > 0 {
						included.Add(slot)
						expected += wh
					}
				}
				reports, responses := n.EncryptReadings(interval, readings), n.CollectResponses(interval, included)
				sizes := scheme.Sizes{
					Offsets: len(n.Meters[0].Offsets), Report: len(reports[0]), Response: len(responses[0].Value),
				}
				if sizes != n.Sizes() {
					t.Errorf("%d meters: payload sizes are %+v, expected %+v", meterCount, sizes, n.Sizes())
				}
				shuffleResponses(random, responses)
				total, err := n.RecoverTotal(interval, included, n.CombineReports(reports, included), responses)
				if err != nil || total != expected {
					t.Errorf("%d meters, interval %d: total = %d, %v, expected %d",
						meterCount, interval, total, err, expected)
				}
			}
		}
	})
}

func TestExtremeTotalsDecryptWithAnyHint(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n, included := schemetest.NewNeighborhood(t, id, 6, 64), schemetest.NewSlotRange(0, 6)
		responses := n.CollectResponses(testInterval, included)
		for _, wh := range []int64{-scheme.MaxReadingWh, -1, 0, 1, scheme.MaxReadingWh} {
			aggregate := n.CombineReports(n.EncryptReadings(testInterval, slices.Repeat([]int64{wh}, 6)), included)
			unmasked := schemetest.Must(n.Unmask(testInterval, aggregate, responses))
			for _, hint := range []int64{math.MinInt64, -6 * wh, 0, 6 * wh, math.MaxInt64} {
				if total, err := n.Decrypt(testInterval, included, unmasked, hint); err != nil || total != 6*wh {
					t.Errorf("hint %d: total = %d, %v, expected %d", hint, total, err, 6*wh)
				}
			}
		}
		for _, wh := range []int64{math.MinInt64, -scheme.MaxReadingWh - 1, scheme.MaxReadingWh + 1} {
			if _, err := n.Encrypt(nil, n.Meters[0].State, testInterval, wh); err == nil {
				t.Errorf("Encrypt accepted %d Wh", wh)
			}
		}
	})
}

func TestHolderStateExtendsOnlyUnderTheSameSecrets(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := schemetest.NewNeighborhood(t, id, 12, 7)
		holder := n.Meters[3]
		prefix := schemetest.Must(n.SetUpHolder(holder.Secrets, 3, n.Members[:9], nil))
		extended := schemetest.Must(n.SetUpHolder(holder.Secrets, 3, n.Members, prefix))
		if !bytes.Equal(extended, holder.HolderState) {
			t.Error("extended state differs from the state derived at once")
		}
		otherSeed := holder.Secrets
		otherSeed.Scale[0]++
		for name, err := range map[string]error{
			"another seed":          getError(n.SetUpHolder(otherSeed, 3, n.Members, prefix)),
			"another holder":        getError(n.SetUpHolder(n.Meters[4].Secrets, 4, n.Members, prefix)),
			"wrong committee index": getError(n.SetUpHolder(holder.Secrets, 4, n.Members, nil)),
			"fewer members":         getError(n.SetUpHolder(holder.Secrets, 3, n.Members[:8], prefix)),
			"low-order member": getError(n.SetUpHolder(holder.Secrets, 3, append(n.Members[:9:9], keys.Public{1}),
				nil)),
			"unknown slot": getError(n.Respond(prefix, testInterval, schemetest.NewSlotRange(0, 10))),
		} {
			if err == nil {
				t.Errorf("%s: expected an error", name)
			}
		}
	})
}

func getError[T any](_ T, err error) error { return err }

func TestMalformedReportLeavesAggregatorUnchanged(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n := schemetest.NewNeighborhood(t, id, 9, 64)
		report, offsets := n.EncryptReading(0, testInterval, 5), n.Meters[0].Offsets
		aggregator := n.NewAggregator()
		if err := aggregator.Add(report, offsets); err != nil {
			t.Fatal(err)
		}
		expected := aggregator.Bytes()
		// The last offset is at the end of the concatenation in both schemes.
		joined := slices.Concat(report, offsets)
		copy(joined[len(joined)-16:], bytes.Repeat([]byte{0xff}, 16))
		for name, payloads := range map[string][2][]byte{
			"short report":         {report[1:], offsets},
			"long offsets":         {report, append(slices.Clone(offsets), 0)},
			"non-canonical report": {bytes.Repeat([]byte{0xff}, len(report)), offsets},
			"non-canonical offset": {joined[:len(report)], joined[len(report):]},
		} {
			if err := aggregator.Add(payloads[0], payloads[1]); err == nil ||
				!bytes.Equal(aggregator.Bytes(), expected) {
				t.Errorf("%s: Add returned %v, expected an error and no change", name, err)
			}
		}
	})
}

func TestUnmaskRefusesInvalidResponseLists(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n, included := schemetest.NewNeighborhood(t, id, 6, 64), schemetest.NewSlotRange(0, 6)
		aggregate := n.CombineReports(n.EncryptReadings(testInterval, make([]int64, 6)), included)
		valid := n.CollectResponses(testInterval, included)[:n.Params.Threshold-1]
		for name, last := range map[string][]scheme.Response{
			"below the threshold": nil,
			"duplicate holder":    {valid[0]},
			"negative holder":     {{Holder: -1, Value: valid[0].Value}},
			"unknown holder":      {{Holder: 6, Value: valid[0].Value}},
			"empty value":         {{Holder: 5}},
		} {
			if _, err := n.Unmask(testInterval, aggregate, slices.Concat(valid, last)); err == nil {
				t.Errorf("%s: expected an error", name)
			}
		}
		if _, err := n.Decrypt(testInterval, included, nil, 0); !errors.Is(err, scheme.ErrUndecodable) {
			t.Errorf("Decrypt of an empty ciphertext returned %v, expected ErrUndecodable", err)
		}
	})
}

func TestNewEpochRefusesUnsafeParams(t *testing.T) {
	valid := schemetest.NewNeighborhood(t, scheme.Paillier, 6, 64).Params
	for name, mutate := range map[string]func(*scheme.Params){
		"unknown scheme":       func(p *scheme.Params) { p.Scheme = 9 },
		"empty committee":      func(p *scheme.Params) { p.Committee = nil },
		"threshold of half":    func(p *scheme.Params) { p.Threshold = 3 },
		"threshold above size": func(p *scheme.Params) { p.Threshold = 7 },
		"short modulus":        func(p *scheme.Params) { p.PaillierKey = p.PaillierKey[1:] },
		"small modulus":        func(p *scheme.Params) { p.PaillierKey = append(make([]byte, 255), 15) },
		"even modulus":         func(p *scheme.Params) { p.PaillierKey = bytes.Repeat([]byte{0xfe}, 256) },
	} {
		params := valid
		mutate(&params)
		if _, err := schemes.NewEpoch(params); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
