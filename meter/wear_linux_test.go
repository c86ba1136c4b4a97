package meter_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter"
)

// BenchmarkStorageWrites runs one of 500 meters on a FileStorage, one day per
// iteration after a full history. Each write costs the device at least one block.
func BenchmarkStorageWrites(b *testing.B) {
	for _, interval := range []time.Duration{15 * time.Minute, 5 * time.Minute} {
		for _, role := range []string{"meter", "holder", "holder-in-storm"} {
			b.Run(interval.String()+"/"+role, func(b *testing.B) { measureWrites(b, interval, role) })
		}
	}
}

// measureWrites also reports the size of the state. In a storm, every answer lacks 8% of the meters.
func measureWrites(b *testing.B, intervalLength time.Duration, role string) {
	const meterCount, historyDayCount = 500, 8
	intervalsPerDay := int(day / intervalLength)
	n := newNetwork(b)
	n.setTiming(meter.Timing{Interval: intervalLength, Cutoff: n.timing.Cutoff, Deadline: n.timing.Deadline})
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	g.amendRoster(roster.Amendment{Interval: firstInterval, ExpiryInterval: firstInterval + 45*uint32(intervalsPerDay)})
	r, included := g.getLatestRoster(), makeSet(meterCount)
	slot, expectedEvents := r.Committee[0], []meter.EventKind{meter.EventAcked, meter.EventAnswered}
	switch role {
	case "meter":
		for slices.Contains(r.Committee, slot) {
			slot = (slot + 1) % meterCount
		}
		expectedEvents = expectedEvents[:1]
	case "holder-in-storm":
		included = makeSet(meterCount, n.random.Perm(meterCount)[:meterCount*8/100]...)
	}
	directory := b.TempDir()
	d, storage := g.findDevice(r, slot), requireValue(meter.OpenFileStorage(directory))
	for _, key := range d.storage.List(0, math.MaxUint64) {
		requireNoError(storage.Commit(meter.Entry{Key: key, Value: d.storage.Get(key)}))
	}
	d.storage = storage
	d.startMeter()
	interval := uint32(firstInterval)
	runDays := func(count int) procfs.ProcIO {
		for end := interval + uint32(count*intervalsPerDay); interval < end; interval++ {
			n.runInterval(interval)
			if role != "meter" {
				g.requestShare(r, slot, interval, included)
			}
		}
		return requireValue(requireValue(procfs.Self()).IO())
	}
	before, after := runDays(historyDayCount), runDays(b.N)
	for _, kind := range expectedEvents {
		if !slices.Contains(d.listEvents(kind), interval-1) {
			b.Fatalf("the last interval has no event %s", kind)
		}
	}
	b.ReportMetric(float64(after.WChar-before.WChar)*365e-6/float64(b.N), "written-MB/year")
	b.ReportMetric(float64(after.SyscW-before.SyscW)*365/float64(b.N), "writes/year")
	b.ReportMetric(float64(requireValue(os.Stat(filepath.Join(directory, "meter.state"))).Size())/1000, "file-KB")
	b.ReportMetric(float64(sumStoredBytes(storage))/1000, "state-KB")
}
