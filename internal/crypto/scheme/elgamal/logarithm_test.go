package elgamal

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

func TestLogarithmIsFoundExactlyWithinTheBound(t *testing.T) {
	table, random := newLogarithmTable(3), rand.New(rand.NewPCG(1, 1))
	for _, bound := range []int64{0, 1, 7, 8, 15, 200} {
		for expected := -bound - 20; expected <= bound+20; expected++ {
			for _, hint := range []int64{-bound, bound, random.Int64N(500) - 250} {
				logarithm, ok := table.findLogarithm(multiplyBase(expected), hint, bound)
				if ok != (max(expected, -expected) <= bound) || ok && logarithm != expected {
					t.Fatalf("bound %d, hint %d: logarithm of %d = %d, %t", bound, hint, expected, logarithm, ok)
				}
			}
		}
	}
}

func TestLargestTotalIsFoundFromTheWorstHint(t *testing.T) {
	const bound int64 = 8400 * scheme.MaxReadingWh
	if logarithm, ok := getLogarithmTable().findLogarithm(multiplyBase(-bound), bound, bound); !ok ||
		logarithm != -bound {
		t.Errorf("logarithm = %d, %t, expected %d", logarithm, ok, -bound)
	}
}

func BenchmarkLogarithm(b *testing.B) {
	for _, stepBits := range []int{14, 16, babyStepBits, 20} {
		table := newLogarithmTable(stepBits)
		b.Run(fmt.Sprintf("bits=%d/build", stepBits), func(b *testing.B) {
			for b.Loop() {
				newLogarithmTable(stepBits)
			}
		})
		for _, search := range []struct{ total, meterCount int64 }{{1e6, 500}, {1 << 40, 500}, {1 << 40, 8000}} {
			target, bound := multiplyBase(search.total), search.meterCount*scheme.MaxReadingWh
			b.Run(fmt.Sprintf("bits=%d/meters=%d/in_range=%t", stepBits, search.meterCount, search.total <= bound),
				func(b *testing.B) {
					for b.Loop() {
						if total, ok := table.findLogarithm(target, 0, bound); ok != (search.total <= bound) ||
							ok && total != search.total {
							b.Fatalf("logarithm = %d, %t", total, ok)
						}
					}
				})
		}
	}
}
