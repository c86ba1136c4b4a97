package phases_test

import (
	"strconv"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/sim/phases"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const closeMs, firstInterval = 1_000_000, 77

// writeRecord writes 100 totals, of which total k is read k+1 seconds after the close. The last has a failed replica.
func writeRecord(t *testing.T, hasTimelines bool) (directory string) {
	t.Helper()
	directory = t.TempDir()
	topology := record.Topology{
		IntervalCloseMs: []int64{closeMs}, IntervalMs: 300_000, CutoffMs: 500, DeadlineMs: 95_000, CenterNodes: 1,
		FirstInterval: firstInterval, ResultsOnly: true,
	}
	var results []record.Result
	var timelines []record.Timeline
	for number := range 100 {
		id, readMs := "n"+strconv.Itoa(number), int64(number+1)*1000
		topology.Neighborhoods = append(topology.Neighborhoods,
			record.Neighborhood{ID: id, MeterCount: 100, Fog: []int{number}})
		results = append(results, record.Result{
			Neighborhood: id, Status: record.StatusPublished, LiveCount: 100, LiveIncludedCount: 100 - (100-number)/100,
			DarkOmittedCount: (100 - number) / 100,
			ReadyMs:          new(int64(closeMs + 500)), ObservedMs: new(closeMs + readMs),
		})
		timelines = append(timelines, record.Timeline{
			Neighborhood: number, Interval: firstInterval, SealReason: "silent",
			EndMs: map[string]int64{"sealed": readMs - 400}, WaitMs: map[string]int64{"timeouts": readMs},
		})
	}
	var samples []record.HostSample
	for second := range 100 {
		busyS := float64(min(second, 90)) // The host is idle during the long tail, which must not count.
		samples = append(samples, record.HostSample{
			TimeMs: closeMs + int64(second)*1000, Tiers: []scenario.Tier{scenario.TierMeters}, CoreCount: 4,
			UserS: 2 * busyS, KernelS: busyS, StealS: busyS / 5, DiskWaitS: busyS / 10,
			SentBytes: uint64(busyS * 1e6), CollectorCount: 2,
			Airtime: record.Airtime{CarriedS: map[record.TrafficClass]float64{record.ClassAcks: busyS}},
		})
	}
	if !hasTimelines {
		timelines = nil
	}
	fault := record.Fault{Action: scenario.Kill, Tier: scenario.TierFog, Node: 99, StartMs: closeMs + 1}
	for _, err := range []error{
		record.WriteJSON(directory, record.TopologyFile, topology),
		record.WriteLines(directory, record.ResultsFile, false, results),
		record.WriteLines(directory, record.TimelinesFile, true, timelines),
		record.WriteLines(directory, record.HostSamplesFile, false, samples),
		record.WriteLines(directory, record.FaultsFile, false, []record.Fault{fault}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestTablesHaveTheFiguresOfTheRecord(t *testing.T) {
	run, err := phases.Load([]string{writeRecord(t, true)})
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := run.Print(&output); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"100 totals were published, and 0 were not. 94 passed", // Five are late, and the first lacks a live meter.
		"95 passed if a meter that went dark",
		"| Sealed | 49.6 | 89.6 | 98.6 | 99.6 | 10.0 |",
		"| A client has read it | 50.0 | 90.0 | 99.0 | 100.0 | 10.0 |",
		"| Seconds waiting: timeouts | 45.5 | 95.0 | 99.5 |",
		"| A fault hit a replica | 0.0% | 9.1% | 50.0% |",
		"| 1 [meters] | 50.0% | 25.0% | 5.0% | 20.0% | 75.0% | 0.0% | 10.0% | 8.0 |",
		"| acks | 50.0% |",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestRecordWithoutTimelinesIsRefused(t *testing.T) {
	_, err := phases.Load([]string{writeRecord(t, false)})
	if err == nil || !strings.Contains(err.Error(), "fog hosts") {
		t.Errorf("the error is %v, expected one that names the fog hosts", err)
	}
}
