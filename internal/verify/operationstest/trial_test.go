//go:build linux

package operationstest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/sim/loopback"
)

const (
	repositoryRoot = "../../.."
	scriptTimeout  = 5 * time.Minute
)

// trial is a working directory in which shell scripts run.
type trial struct {
	*testing.T
	directory, searchPath string
	// timeout bounds each script.
	timeout time.Duration
	// replacer moves the addresses to a loopback subnet that no other run uses.
	replacer       *strings.Replacer
	processGroupID int
}

// buildDirectory has a subdirectory for each variant of fogsum. All trials share it.
var buildDirectory string

func TestMain(m *testing.M) {
	buildDirectory = schemetest.Must(os.MkdirTemp("", "fogsum-builds-"))
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	m.Run()
}

// buildProgram returns the directory of a variant of fogsum, and builds it with flags if it is absent. It must
// precede t.Parallel: no cluster runs yet then, so a build, which takes every core, delays none.
func buildProgram(t *testing.T, variant string, flags ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for up to two minutes")
	}
	path := filepath.Join(buildDirectory, variant, "fogsum")
	if _, err := os.Stat(path); err != nil {
		arguments := slices.Concat([]string{"build", "-o", path}, flags, []string{repositoryRoot + "/cmd/fogsum"})
		if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
			t.Fatalf("build: %v\n%s", err, output)
		}
		syscall.Sync() // A later writeback of the build cache would delay the nodes' fsyncs.
	}
	return filepath.Dir(path)
}

func newTrial(t *testing.T) *trial {
	t.Helper()
	return newTrialWithProgram(t, buildProgram(t, "default"))
}

func newTrialWithProgram(t *testing.T, programDirectory string) *trial {
	t.Helper()
	t.Parallel()
	scriptDirectory, err := filepath.Abs(repositoryRoot + "/deploy")
	if err != nil {
		t.Fatal(err)
	}
	// The reserved block's number selects the subnet. Its ports stay unused.
	reservation, err := loopback.ReservePorts(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	subnet := fmt.Sprintf("127.%d.%d.", 100+reservation.Blocks[0]/256, reservation.Blocks[0]%256)
	result := &trial{
		T: t, directory: t.TempDir(), searchPath: programDirectory + ":" + scriptDirectory + ":" + os.Getenv("PATH"),
		replacer: strings.NewReplacer("127.0.74.", subnet, "192.0.2.", subnet), timeout: scriptTimeout,
	}
	t.Cleanup(result.logNodesOnFailure)
	result.processGroupID = startProcessGroup(t)
	return result
}

// startProcessGroup returns the ID of a group that is killed when t ends. Its leader is reaped only after that, because
// the ID of an empty group can be reused, for example by a node of a scenario that runs beside this test.
func startProcessGroup(t *testing.T) int {
	leader := exec.Command("cat")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	schemetest.Must(leader.StdinPipe())
	schemetest.Must(0, leader.Start())
	t.Cleanup(func() {
		schemetest.Must(0, syscall.Kill(-leader.Process.Pid, syscall.SIGKILL))
		_ = leader.Wait() // It reports the signal.
	})
	return leader.Process.Pid
}

func (t *trial) logNodesOnFailure() {
	if !t.Failed() {
		return
	}
	command := exec.Command("sh", "-c",
		"tail -n 15 run/center-*.log run/fog-*.log; grep -E 'too_late|dropped|refused|fogsum:' run/*.log | grep -v "+
			"'not enrolled' | head -n 40")
	command.Dir = t.directory
	output, _ := command.CombinedOutput()
	t.Logf("%s", output)
}

// runScript returns the output of a Bash script, which must succeed. The
// processes that it leaves running are killed when the test ends.
func (t *trial) runScript(script string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), t.timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", t.replacer.Replace(script))
	command.Dir, command.Env = t.directory, append(os.Environ(), "PATH="+t.searchPath)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true, Pgid: t.processGroupID}, time.Second
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("script failed: %v\n%s", err, output)
	}
	return string(output)
}

func (t *trial) readFile(path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// listCommandBlocks returns the shell blocks of a page of the manual.
func (t *trial) listCommandBlocks(page string) []string {
	return findCommandBlocks(t.readFile(repositoryRoot + "/docs/" + page))
}

func findCommandBlocks(content []byte) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(content, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// extractCommands returns the shell blocks of a page of the manual as one script.
func (t *trial) extractCommands(page string) string {
	return strings.Join(t.listCommandBlocks(page), "")
}

// insertCommands replaces each line "# manual: TEXT" of a script by the first unused block of
// page that starts with TEXT. Every block must be used.
func (t *trial) insertCommands(scriptPath, page string) (script string) {
	blocks := t.listCommandBlocks(page)
	for line := range strings.Lines(string(t.readFile(scriptPath))) {
		if text, isMarker := strings.CutPrefix(strings.TrimSpace(line), "# manual: "); isMarker {
			index := slices.IndexFunc(blocks, func(block string) bool { return strings.HasPrefix(block, text) })
			if index < 0 {
				t.Fatalf("%s has no unused block that starts with %q", page, text)
			}
			line = blocks[index]
			blocks = slices.Delete(blocks, index, index+1)
		}
		script += line
	}
	if len(blocks) > 0 {
		t.Fatalf("%s does not run these blocks of %s: %q", scriptPath, page, blocks)
	}
	return script
}

func (t *trial) readExport(name string) (totals []client.Total) {
	for line := range bytes.Lines(t.readFile(filepath.Join(t.directory, name))) {
		var total client.Total
		if err := json.Unmarshal(line, &total); err != nil {
			t.Fatal(err)
		}
		totals = append(totals, total)
	}
	return totals
}

// readReadings returns what a meter was fed, by the Unix time of the interval's start.
func (t *trial) readReadings(meter string) map[int64]int64 {
	readings := map[int64]int64{}
	format := table.Format{Columns: []table.Column{
		{Name: "interval_start"}, {Name: "wh"}, {Name: "outage_s", Optional: true},
	}}
	err := format.ReadFile(filepath.Join(t.directory, "meters", meter+".csv"), func(row table.Row) error {
		start, err := row.ParseTime("interval_start", time.UTC)
		if err == nil {
			readings[start.Unix()], err = row.ParseInteger("wh", -1000, 1000)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return readings
}
