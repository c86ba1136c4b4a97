package scenarios

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// TestSeveralHosts gives each host its own loopback address. The first two run
// meters, the next three a center node each, and the last four a fog node each.
func TestSeveralHosts(t *testing.T) {
	markClusterTest(t)
	path := writeScenario(t, "faults: [{action: pause, center: [leader], interval: 1, at: 7500ms, for: 30s}]")
	root, subnet := createOutputDirectory(t), fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	var names, outputDirectories []string
	for index := range 9 {
		names = append(names, fmt.Sprint(subnet, index+1))
		outputDirectories = append(outputDirectories, filepath.Join(root, names[index], "output"))
	}
	hosts := make([]*process, len(names))
	startHost := func(index int) {
		hosts[index] = startFogsum(t, "sim", "run", path, "--host", names[index], "--gzip", "--results-only",
			"--output", outputDirectories[index], "--data", filepath.Join(root, names[index], "data"),
			"--meter-hosts", strings.Join(names[:2], ","), "--center-hosts", strings.Join(names[2:5], ","),
			"--fog-hosts", strings.Join(names[5:], ","))
	}
	for index := range hosts {
		startHost(index)
	}
	hosts[0].waitForOutput(t, "key setup is complete")

	// Shortly before the first close, the host of fog node 0 restarts, and that of center node 0 is replaced.
	const centerHost, fogHost, faultLeadMs = 2, 5, 5700
	var topology record.Topology
	if err := record.ReadJSON(outputDirectories[0], record.TopologyFile, &topology); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(time.UnixMilli(topology.IntervalCloseMs[0] - faultLeadMs)))
	startMs := time.Now().UnixMilli()
	for _, index := range []int{centerHost, fogHost} {
		if err := hosts[index].command.Process.Kill(); err != nil {
			t.Fatal(err)
		}
		<-hosts[index].exited
	}
	if err := os.Rename(filepath.Join(root, names[centerHost]), filepath.Join(root, "destroyed")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	startHost(centerHost)
	startHost(fogHost)
	fault := record.Fault{Action: "power_loss", Tier: scenario.TierFog, StartMs: startMs, EndMs: new(startMs + 6000)}
	for _, host := range hosts {
		host.expectExitCode(t, 0)
	}

	if alone := readSummary(t, outputDirectories[1]); alone.Published != 4 || alone.UncheckedNeighborhoods != 2 {
		t.Errorf("second meter host's summary is %+v, expected half of the run", alone)
	}
	if err := record.WriteLines(root, "external.jsonl", false, []record.Fault{fault}); err != nil {
		t.Fatal(err)
	}
	startFogsum(t, append([]string{
		"sim", "check", "--faults", filepath.Join(root, "external.jsonl"), "--summary",
		filepath.Join(root, record.SummaryFile),
	}, outputDirectories...)...).expectExitCode(t, 0)
	merged := readSummary(t, root)
	if merged.Published != 8 || merged.ReportsAcked != 320 || merged.FaultedReplica.Published != 3 ||
		merged.FogPeakRSSBytes == 0 || len(merged.UnreadCenters) > 0 {
		t.Errorf("merged summary is %+v", merged)
	}
}
