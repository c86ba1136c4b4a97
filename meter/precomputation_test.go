package meter_test

import (
	"runtime"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier"
)

// countRecordAllocations returns the number of heap allocations with which the
// device records interval at its close. Unlike time, it does not depend on the load.
func (d *device) countRecordAllocations(interval uint32) uint64 {
	d.network.runUntil(interval, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d.checkError(d.recordReading(d.makeReading(interval)))
	runtime.ReadMemStats(&after)
	d.network.runFor(d.network.timing.Cutoff)
	return after.Mallocs - before.Mallocs
}

// This test counts the process's allocations, so it must not be parallel.
func TestFirstPaillierReportNeedsNoPrecomputation(t *testing.T) {
	n := newNetwork(t)
	n.cache = nil
	var err error
	// No other test has built the tables of a new key.
	n.deployment.CenterPaillierKey, n.paillierKey, err = paillier.GenerateKey(n.entropy)
	requireNoError(err)
	n.startGroup(scheme.Paillier, 6)
	d := n.devices[0]
	compareReports := func(event string, interval uint32) {
		firstCount, secondCount := d.countRecordAllocations(interval), d.countRecordAllocations(interval+1)
		if firstCount > 10*secondCount {
			t.Errorf("the first report after %s takes %d allocations, expected at most 10 times the %d of the second",
				event, firstCount, secondCount)
		}
	}
	compareReports("key setup", firstInterval)

	// A process keeps the tables of one key, so using another discards them as a reboot does.
	newNetwork(t).startGroup(scheme.Paillier, 6)
	d.startMeter()
	compareReports("a reboot", firstInterval+2)
}
