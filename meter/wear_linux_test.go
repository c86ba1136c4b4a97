package meter_test

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/meter"
)

// BenchmarkStorageWrites runs one of 500 meters on a FileStorage, one day per
// iteration after a full history. Each write costs the device at least one block.
func BenchmarkStorageWrites(b *testing.B) { runForEachRole(b, measureWrites) }

// measureWrites also reports the size of the state.
func measureWrites(b *testing.B, m *loneMeter) {
	directory := b.TempDir()
	storage := requireValue(meter.OpenFileStorage(directory))
	for _, key := range m.storage.List(0, math.MaxUint64) {
		requireNoError(storage.Commit(meter.Entry{Key: key, Value: m.storage.Get(key)}))
	}
	m.storage = storage
	m.startMeter()
	runDays := func(count int) procfs.ProcIO {
		m.runDays(count)
		return requireValue(requireValue(procfs.Self()).IO())
	}
	before, after := runDays(historyDayCount), runDays(b.N)
	b.ReportMetric(float64(after.WChar-before.WChar)*365e-6/float64(b.N), "written-MB/year")
	b.ReportMetric(float64(after.SyscW-before.SyscW)*365/float64(b.N), "writes/year")
	b.ReportMetric(float64(requireValue(os.Stat(filepath.Join(directory, "meter.state"))).Size())/1000, "file-KB")
	b.ReportMetric(float64(sumStoredBytes(storage))/1000, "state-KB")
}
