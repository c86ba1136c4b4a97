package committee

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestTailProbabilityMatchesEnumeration(t *testing.T) {
	// Of the 120 committees of 3 among 10 meters, 36 have two of 4 marked meters, and 4 have three.
	if probability := ComputeTailProbability(10, 4, 3, 2); math.Abs(probability-40.0/120) > 1e-15 {
		t.Errorf("probability = %g, expected 1/3", probability)
	}
}

// BenchmarkCommitteeSizes times the key setup of 500 meters, and reports the risks
// and traffic of each size. Setup bytes count keys and offsets, without framing.
func BenchmarkCommitteeSizes(b *testing.B) {
	const meterCount, interval = 500, 1
	var included slotset.Set
	for slot := range meterCount {
		if slot%25 >= 2 {
			included.Add(slot)
		}
	}
	for _, size := range []int{16, 32, 48, 64, 96, 128} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			n := schemetest.NewNeighborhood(b, scheme.ElGamal, meterCount, size)
			for b.Loop() {
				for slot := range meterCount {
					n.SetUpSlot(slot)
				}
			}
			aggregate := n.CombineReports(n.EncryptReadings(interval, slices.Repeat([]int64{3}, meterCount)), included)
			responses := n.CollectResponses(interval, included)
			if total, err := n.RecoverTotal(interval, included, aggregate, responses); err != nil || total != 3*460 {
				b.Fatalf("total = %d, %v, expected %d", total, err, 3*460)
			}
			bodies := wire.ShareResponse{
				Value: responses[0].Value,
			}.Append(wire.ShareRequest{SlotCount: meterCount, Included: included}.Append(nil))
			threshold := n.Params.Threshold
			b.ReportMetric(float64(size*(2*wire.Overhead+len(bodies))), "recovery_bytes")
			b.ReportMetric(float64(keys.Size*size*(2*meterCount-size)+meterCount*n.Sizes().Offsets), "setup_bytes")
			b.Logf("threshold %d: too few holders at 10%% dark %.1e, at 15%% %.1e; collusion bound reached at 10%% "+
				"colluding %.1e, at 20%% %.1e", threshold,
				ComputeTailProbability(meterCount, 50, size, size-threshold+1),
				ComputeTailProbability(meterCount, 75, size, size-threshold+1),
				ComputeTailProbability(meterCount, 50, size, 2*threshold-size),
				ComputeTailProbability(meterCount, 100, size, 2*threshold-size))
		})
	}
}
