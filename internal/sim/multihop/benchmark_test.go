package multihop

import (
	"testing"
	"time"
)

func BenchmarkNew(b *testing.B) {
	b.ReportAllocs()
	for seed := uint64(0); b.Loop(); seed++ {
		newTestMesh(Config{MeterCount: 1000, IsInterleaved: true}, seed)
	}
}

// BenchmarkRequestAndReport keeps the mesh at about its saturation.
func BenchmarkRequestAndReport(b *testing.B) {
	m, loop := newTestMesh(Config{MeterCount: 1000, IsInterleaved: true}, 1)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		meter := 1 + index%1000
		m.SendDown(meter, 27, func() { m.SendUp(meter, reportSize, func() {}) })
		loop.RunUntil(loop.Now() + 125*time.Millisecond)
	}
	b.ReportMetric(float64(m.Stats.AttemptCount)/float64(b.N), "attempts/op")
}
