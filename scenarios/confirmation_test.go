package scenarios

import (
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/sim/record"
)

// A simulated meter must behave as TestMeterEncryptsItsFirstTwoIntervalsWithoutAnAck shows for a real one.
func TestSimulatedMetersEncryptTheirFirstTwoIntervalsWithoutAnAck(t *testing.T) {
	markClusterTest(t)
	const partitionMs, intervalMs = 225_000, 75_000
	directory := createOutputDirectory(t)
	path := writeScenario(t, "faults: [{action: partition, fog: [0, 1, 2, 3], from: [meters], at: -90s, for: 315s}]")
	startScenario(t, path, directory).expectExitCode(t, 0)
	readings, err := record.ReadAllLines[record.Reading](filepath.Join(directory, record.MetersFile))
	if err != nil || len(readings) != 320 {
		t.Fatalf("record has %d readings, expected 320: %v", len(readings), err)
	}
	for _, reading := range readings {
		if reading.FirstSentMs == nil || *reading.FirstSentMs-*reading.AvailableMs > (partitionMs-intervalMs)*4/5 {
			t.Fatalf("meter %s has not sent interval %d during the partition", reading.Meter, reading.Interval)
		}
	}
}
