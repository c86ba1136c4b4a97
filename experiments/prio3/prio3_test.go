package prio3

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// aggregateReports adds reports while shouldContinue, checks their total, and
// returns one of them.
func aggregateReports(tb testing.TB, shouldContinue func(count int) bool) Report {
	const readingStep = MaxReading / 499
	aggregators, reports := schemetest.Must(NewAggregators()), make([]Report, 500)
	for index := range reports {
		reports[index] = schemetest.Must(aggregators.ShardReading(uint64(index * readingStep)))
	}
	var expected uint64
	for count := 0; shouldContinue(count); count++ {
		index := count % len(reports)
		if err := aggregators.AddReport(&reports[index]); err != nil {
			tb.Fatal(err)
		}
		expected += uint64(index * readingStep)
	}
	if total, err := aggregators.ComputeTotal(); err != nil || total != expected {
		tb.Fatalf("total = %d, %v, expected %d", total, err, expected)
	}
	return reports[0]
}

func TestTotalIsExact(t *testing.T) {
	aggregateReports(t, func(count int) bool { return count < 500 })
}

func BenchmarkBothAggregators(b *testing.B) {
	report := aggregateReports(b, func(int) bool { return b.Loop() })
	size := len(report.PublicShare)
	for _, share := range report.InputShares {
		size += len(schemetest.Must(share.MarshalBinary()))
	}
	b.ReportMetric(float64(size), "share_bytes")
}
