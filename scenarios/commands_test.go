package scenarios

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/internal/sim/record"
)

// The demo's deadline is 7.5 s, so it runs before the parallel tests, whose key setups take every core.
func TestDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster")
	}
	demo := startFogsum(t, "demo")
	demo.expectExitCode(t, 0)
	output := demo.getOutput()
	if strings.Count(output, "verified") != 16 || strings.Count(output, "230 of 250") != 4 ||
		strings.Count(output, "withheld (dropout)") != 1 ||
		!regexp.MustCompile(`n2 +withheld \(dropout\).*\n +n2 +published .* 250 of 250`).MatchString(output) {
		t.Errorf("expected 16 verified totals, 4 of them in a storm, and 1 withheld first:\n%s", output)
	}
}

func TestCheckRejectsAnAlteredRecord(t *testing.T) {
	markClusterTest(t)
	directory := createOutputDirectory(t)
	run := startScenario(t, writeScenario(t, "readings: {min_wh: 1, max_wh: 9}\nexpect: {withheld: 1}"), directory)
	run.expectExitCode(t, 1)
	run.waitForOutput(t, "expect.withheld is 1, but the run gave 0")
	startFogsum(t, "sim", "check", directory).expectExitCode(t, 0)

	readings, err := record.ReadAllLines[record.Reading](filepath.Join(directory, record.MetersFile))
	if err != nil || len(readings) != 320 {
		t.Fatalf("record has %d readings, expected 320: %v", len(readings), err)
	}
	if totals, err := record.ReadAllLines[record.Total](filepath.Join(directory, record.TotalsFile)); err != nil ||
		len(totals) != 8*4 {
		t.Fatalf("record has %d totals, expected 8 from the feed and from each of 3 center nodes: %v", len(totals), err)
	}
	readings[100].Wh++
	if err := record.WriteLines(directory, record.MetersFile, false, readings); err != nil {
		t.Fatal(err)
	}
	check := startFogsum(t, "sim", "check", directory)
	check.expectExitCode(t, 1)
	check.waitForOutput(t, "VIOLATION wrong_total")
}

func TestRunKeepsFilesThatItDidNotWrite(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "logs"), 0o700); err != nil {
		t.Fatal(err)
	}
	run := startFogsum(t, "sim", "run", writeScenario(t, ""), "--output", directory)
	run.expectExitCode(t, 1)
	run.waitForOutput(t, "logs exists and is not from an earlier simulation")
}

func TestSavedFleetIsReused(t *testing.T) {
	markClusterTest(t)
	directory, state := createOutputDirectory(t), filepath.Join(t.TempDir(), "state")
	// maxSetupBytes holds for this timing. Its deadline leaves over 6 s for a pause of the host.
	const timing = "timing: {interval: 5s, cutoff: 3s, deadline: 9s}\narrivals: {burst: 1s}\n"
	startScenario(t, writeUntimedScenario(t, timing), directory, "--state", state).expectExitCode(t, 0)
	path := writeUntimedScenario(t, timing+"seed: 2\nfaults: [{action: kill, fog: [0], at: 500ms}]")
	startScenario(t, path, directory, "--state", state).expectExitCode(t, 0)
	// A meter may still upload its next epoch key. Its share offsets alone would exceed this.
	const maxSetupBytes = 160 * 400
	if summary := readSummary(t, directory); summary.Published != 8 || summary.SetupBytes > maxSetupBytes {
		t.Errorf("reused fleet published %d totals after %d bytes of key setup, expected 8 and at most %d",
			summary.Published, summary.SetupBytes, maxSetupBytes)
	}
	mismatch := startFogsum(t, "sim", "run", writeUntimedScenario(t, timing+"center_nodes: 5"),
		"--output", directory, "--state", state)
	mismatch.expectExitCode(t, 1)
	mismatch.waitForOutput(t, "use another --state directory")
}

func TestNoNodeOutlivesTheSimulator(t *testing.T) {
	markClusterTest(t)
	if _, err := procfs.Self(); err != nil {
		t.Skipf("needs /proc: %v", err)
	}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		run := startScenario(t, writeScenario(t, "faults: [{action: pause, fog: [0]}]"), createOutputDirectory(t))
		run.waitForOutput(t, "fault: pause")
		query := regexp.MustCompile(`fogsum (totals .*)`).FindStringSubmatch(run.getOutput())
		startFogsum(t, strings.Fields(query[1])...).expectExitCode(t, 0)
		nodes := listProcesses(t, func(stat procfs.ProcStat) bool { return stat.PPID == run.command.Process.Pid })
		if len(nodes) != 7 {
			t.Fatalf("simulator has children %v, expected 7 nodes", nodes)
		}
		if err := run.command.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		<-run.exited
		isLiveNode := func(stat procfs.ProcStat) bool { return slices.Contains(nodes, stat.PID) && stat.State != "Z" }
		for start := time.Now(); len(listProcesses(t, isLiveNode)) > 0; time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatalf("processes %v outlived signal %q", listProcesses(t, isLiveNode), signal)
			}
		}
	}
}

func listProcesses(t *testing.T, matches func(procfs.ProcStat) bool) (pids []int) {
	t.Helper()
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && matches(stat) {
			pids = append(pids, stat.PID)
		}
	}
	return pids
}
