//go:build linux

package operationstest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/verify/overlaytest"
)

const clockLagSource = `package time

import "syscall"

var clockLag = func() int64 {
	text, _ := syscall.Getenv("CLOCK_LAG_SECONDS")
	seconds, _ := atoi(text)
	return int64(seconds)
}()
`

// buildWithClockLag returns the directory of a build whose wall clock lags by CLOCK_LAG_SECONDS.
// The stored certificates, rosters and pending totals are valid only at the time of their release.
func buildWithClockLag(t *testing.T) string {
	paths := strings.Split(string(schemetest.Must(exec.Command("go", "env", "GOROOT", "GOMODCACHE").Output())), "\n")
	if strings.HasPrefix(paths[0], paths[1]) {
		t.Skip("the go command allows no overlay of a toolchain in the module cache")
	}
	const anchor = "	sec, nsec, mono := runtimeNow()\n"
	sourcePath := filepath.Join(paths[0], "src/time/time.go")
	source := string(schemetest.Must(os.ReadFile(sourcePath)))
	overlayPath := overlaytest.WriteOverlay(t, map[string]string{
		sourcePath: strings.Replace(source, anchor, anchor+"	sec -= clockLag\n", 1),
		filepath.Join(paths[0], "src/time/lag.go"): clockLagSource,
	})
	return buildProgram(t, "clock-lag", "-overlay", overlayPath)
}

// extractUpgradeCommands returns the shell blocks of the sections of docs/upgrading.md for releases.
func (t *trial) extractUpgradeCommands(releases []string) (commands string) {
	for _, release := range releases {
		heading := "\n### From `" + release + "`"
		_, section, found := strings.Cut(string(t.readFile(repositoryRoot+"/docs/upgrading.md")), heading)
		if !found {
			t.Fatalf("docs/upgrading.md has no heading %q", heading)
		}
		section, _, _ = strings.Cut(section, "\n#")
		commands += strings.Join(findCommandBlocks([]byte(section)), "")
	}
	return commands
}

func TestUpgradeFromProtocolVersion1(t *testing.T) {
	checkUpgrade(t, "cd17f01", 3, "511d4af", "cd17f01")
}

// The center of this release was killed, and its log ends with an unapplied entry.
func TestUpgradeFromProtocolVersion2(t *testing.T) { checkUpgrade(t, "511d4af", 2, "511d4af") }

// The center of this release was killed too. One total is provisional, and its missing meter returns.
func TestUpgradeFromTheFourthRelease(t *testing.T) { checkUpgrade(t, "f674837", 2, "f674837") }

// These clusters are in the same state. They have stopped, so the steps with a stop apply.
func TestUpgradeFromTheFifthRelease(t *testing.T) { checkUpgrade(t, "20d2da5b", 2, "f674837") }

func TestUpgradeFromThePreviousRelease(t *testing.T) { checkUpgrade(t, "2c35205d", 2, "f674837") }

// checkUpgrade runs the commands of sections on the files of a cluster that a release left
// with four closed intervals, of which at least two have no outcome. compatibilitytest/testdata/generate.sh made them.
func checkUpgrade(test *testing.T, release string, expectedEpoch int, sections ...string) {
	t := newTrialWithProgram(test, buildWithClockLag(test))
	schemetest.Must(0, os.CopyFS(t.directory, os.DirFS("../compatibilitytest/testdata/"+release)))
	stored := slices.DeleteFunc(t.readExport("outcomes.jsonl"), func(total client.Total) bool {
		return total.Signature == ""
	})
	stopTime := stored[0].Start.Add(50 * time.Second)
	t.Log(t.runScript(fmt.Sprintf(
		"export CLOCK_LAG_SECONDS=%d\nrelease=%s first_start=%d stored_count=%d expected_epoch=%d\n"+
			"follow_manual() {\n%s}\n%s",
		time.Since(stopTime)/time.Second, release, stored[0].Start.Unix(), len(stored), expectedEpoch,
		strings.ReplaceAll(t.extractUpgradeCommands(sections), "--from 48h", "--from 35s"),
		t.readFile("testdata/upgrade.sh"))))

	totals := t.readExport("upgraded.jsonl")
	for offset, total := range totals {
		switch {
		case offset < len(stored):
			if total.Signature != stored[offset].Signature || total.Signature == "" ||
				!total.SettledAt.Equal(stored[offset].SettledAt) {
				t.Errorf("outcome %d is %+v, expected the stored %+v", offset, total, stored[offset])
			}
		case total.TotalWh == nil || *total.TotalWh != int64(1500+5*offset) || len(total.Included) != 5:
			t.Errorf("outcome %d is %+v, expected %d Wh of 5 meters", offset, total, 1500+5*offset)
		}
	}
	if len(totals) < 10 {
		t.Errorf("%d outcomes, expected at least 10", len(totals))
	}
}
