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
	"strings"
	"syscall"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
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
	// replacer moves the addresses to a loopback subnet that no other run uses,
	// and shortens the time that the manual leaves a reader before the first interval.
	replacer *strings.Replacer
}

func newTrial(t *testing.T) *trial {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for up to two minutes")
	}
	t.Parallel()
	programDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", programDirectory, repositoryRoot+"/cmd/fogsum").CombinedOutput()
	if err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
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
	block := reservation.Blocks[0]
	result := &trial{
		T: t, directory: t.TempDir(), searchPath: programDirectory + ":" + scriptDirectory + ":" + os.Getenv("PATH"),
		replacer: strings.NewReplacer("127.0.74.", fmt.Sprintf("127.%d.%d.", 100+block/256, block%256), "--from 5m",
			"--from 20s"),
	}
	t.Cleanup(result.logNodesOnFailure)
	return result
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
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euc", t.replacer.Replace(script))
	command.Dir, command.Env = t.directory, append(os.Environ(), "PATH="+t.searchPath)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := command.CombinedOutput()
	if command.Process != nil && syscall.Kill(-command.Process.Pid, 0) == nil {
		t.Cleanup(func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) })
	}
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

// extractCommands returns the shell blocks of a page of the manual as one script.
func (t *trial) extractCommands(page string) (script string) {
	content := t.readFile(repositoryRoot + "/docs/" + page)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(content, -1) {
		script += string(match[1])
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
	columns := []table.Column{{Name: "interval_start"}, {Name: "wh"}}
	err := table.ReadFile(filepath.Join(t.directory, "meters", meter+".csv"), columns, func(row table.Row) error {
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
