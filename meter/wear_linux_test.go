package meter_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter"
)

// BenchmarkHolderWrites runs a holder of 500 meters on a FileStorage, one day per
// iteration after a full history. Each write costs the device at least one block.
func BenchmarkHolderWrites(b *testing.B) {
	const meterCount, intervalsPerDay, historyDayCount = 500, 96, 8
	n := newNetwork(b)
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	r := g.getLatestRoster()
	holder, storage := g.findDevice(r, r.Committee[0]), requireValue(meter.OpenFileStorage(b.TempDir()))
	for _, key := range holder.storage.List(0, math.MaxUint64) {
		requireNoError(storage.Commit(meter.Entry{Key: key, Value: holder.storage.Get(key)}))
	}
	holder.storage = storage
	holder.startMeter()
	interval := uint32(firstInterval)
	runDays := func(count int) procfs.ProcIO {
		for end := interval + uint32(count*intervalsPerDay); interval < end; interval++ {
			n.runInterval(interval)
			g.requestShare(r, r.Committee[0], interval, makeSet(meterCount))
		}
		return requireValue(requireValue(procfs.Self()).IO())
	}
	before, after := runDays(historyDayCount), runDays(b.N)
	for _, kind := range []meter.EventKind{meter.EventAnswered, meter.EventAcked} {
		if !slices.Contains(holder.listEvents(kind), interval-1) {
			b.Fatalf("the last interval has no event %s", kind)
		}
	}
	b.ReportMetric(float64(after.WChar-before.WChar)*365e-6/float64(b.N), "written-MB/year")
	b.ReportMetric(float64(after.SyscW-before.SyscW)*365/float64(b.N), "writes/year")
}
