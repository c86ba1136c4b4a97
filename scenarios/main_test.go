package scenarios

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/record"

	// A change to any part of the system must invalidate go test's cached result.
	_ "fogsum.example/fogsum/internal/sim"
)

// runsPerCore bounds the clusters that run at once. At production timing a cluster mostly waits, and needs about a
// tenth of a core. See journal/production-timing-tests.md.
const runsPerCore = 6

var binaryPath string

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	err := flag.Set("test.parallel", strconv.Itoa(runsPerCore*runtime.GOMAXPROCS(0)))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "fogsum-scenarios-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	binaryPath = filepath.Join(directory, "fogsum")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "../cmd/fogsum").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build fogsum: %w\n%s", err, output)
	}
	if code := m.Run(); code != 0 {
		return fmt.Errorf("tests ended with status %d", code)
	}
	return nil
}

func markClusterTest(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a real cluster")
	}
	t.Parallel()
}

// process is a running fogsum command.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
	mutex   sync.Mutex
	output  strings.Builder
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func startFogsum(t *testing.T, arguments ...string) *process {
	t.Helper()
	p := &process{command: exec.CommandContext(t.Context(), binaryPath, arguments...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr = p, p
	p.command.Env = append(os.Environ(), "FOGSUM_SIM_SECRET=secret of "+t.Name())
	if err := p.command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = p.command.Wait() // ProcessState has the result
		close(p.exited)
	}()
	t.Cleanup(func() { <-p.exited })
	return p
}

// startupSlots bounds the clusters that generate keys and start their nodes at once. That is CPU-bound, and would delay
// the totals of the other runs.
var startupSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// startScenario returns when the meters of the scenario at path have finished key setup.
func startScenario(t *testing.T, path, outputDirectory string, flags ...string) *process {
	t.Helper()
	startupSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-startupSlots })
	defer releaseSlot()
	p := startFogsum(t, append([]string{"sim", "run", path, "--output", outputDirectory}, flags...)...)
	p.waitForOutput(t, "the meters begin key setup")
	releaseSlot()
	p.waitForOutput(t, "key setup is complete")
	return p
}

func (p *process) waitForOutput(t *testing.T, text string) {
	t.Helper()
	for hasExited := false; !strings.Contains(p.getOutput(), text); {
		if hasExited {
			t.Fatalf("%v exited without printing %q:\n%s", p.command.Args[1:], text, p.getOutput())
		}
		select {
		case <-p.exited:
			hasExited = true
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (p *process) expectExitCode(t *testing.T, expected int) {
	t.Helper()
	<-p.exited
	if code := p.command.ProcessState.ExitCode(); code != expected {
		t.Fatalf("%v exited with %d, expected %d:\n%s", p.command.Args[1:], code, expected, p.getOutput())
	}
}

// createOutputDirectory is t.TempDir, except that a failed test keeps the logs.
func createOutputDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "fogsum-run-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			_ = os.RemoveAll(directory)
		}
	})
	return directory
}

func readSummary(t *testing.T, directory string) (summary record.Summary) {
	t.Helper()
	if err := record.ReadJSON(directory, record.SummaryFile, &summary); err != nil {
		t.Fatal(err)
	}
	return summary
}

// writeScenario writes a scenario of 2 intervals, 4 neighborhoods of 40 meters and 4 fog nodes, with the production
// cutoff and deadline, and with additional keys.
func writeScenario(t *testing.T, additionalYAML string) string {
	t.Helper()
	const timing = "timing: {interval: 75s, cutoff: 45s, deadline: 120s}\narrivals: {burst: 15s}\n"
	return writeUntimedScenario(t, timing+additionalYAML)
}

func writeUntimedScenario(t *testing.T, additionalYAML string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(`
neighborhoods: [{count: 4, meters: 40}]
fog_nodes: 4
intervals: 2
`+additionalYAML), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
