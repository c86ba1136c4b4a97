//go:build linux

package operationstest

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// drillSeparator divides the set-up from the drill, which share the blocks of one page.
const drillSeparator = "# The drill of docs/restore.md."

func TestRestoreAtNewAddressesAfterTheLossOfEveryCenterDisk(test *testing.T) {
	t := newTrial(test)
	setup, drill, _ := strings.Cut(t.insertCommands("testdata/drill.sh", "restore.md"), drillSeparator)
	t.runScript(setup)
	t.waitForPublishedTotal("elm", 20)
	t.restartWithFlippedKeyBit("elm")
	t.runOperatorScript("until fogsum explain elm latest | grep 'Quarantined meters'; do sleep 0.5; done")
	t.waitForPublishedTotal("elm", 19)
	t.Log(t.runScript(drillSeparator + drill))

	readText := func(name string) string { return string(t.readFile(filepath.Join(t.directory, name))) }
	readSeconds := func(name string) int { return schemetest.Must(strconv.Atoi(strings.TrimSpace(readText(name)))) }
	if delay := readSeconds("resumed-at") - readSeconds("restored-at"); delay > 120 {
		t.Errorf("current totals resumed %d s after the last command, expected at most 120", delay)
	}
	confirmed, restoreOutput := strings.Fields(readText("confirmed.txt")), readText("restore.txt")
	for _, name := range confirmed {
		if !strings.Contains(restoreOutput, fmt.Sprintf("Revoked token %q", name)) {
			t.Errorf("the restored ledger lacked the confirmed token %s", name)
		}
	}
	if !regexp.MustCompile(`Quarantined meters: 1 .*\n?.*elm-3`).MatchString(readText("explain-after.txt")) {
		t.Errorf("the restored center does not list the quarantine:\n%s", readText("explain-after.txt"))
	}
	if !strings.Contains(readText("status.txt"), "Archive:        current") {
		t.Error("the archive does not follow the restored center")
	}
	t.Logf("%d confirmed changes; current totals resumed after %d s", len(confirmed),
		readSeconds("resumed-at")-readSeconds("restored-at"))
	t.checkDrillTotals()
}

// checkDrillTotals requires every final answer of the lost center unchanged, and exact totals.
func (t *trial) checkDrillTotals() {
	after, lastInterval := t.indexExport("after.jsonl")
	answers, lastElmInterval := map[totalKey]client.Total{}, uint32(0)
	for _, answer := range t.readExport("answers.jsonl") {
		if key := (totalKey{answer.Neighborhood, answer.Interval}); answer.Final {
			if answers[key] = answer; key.neighborhood == "elm" {
				lastElmInterval = max(lastElmInterval, key.interval)
			}
		}
	}
	for key, answer := range maps.All(answers) {
		if diff := cmp.Diff(answer, after[key]); diff != "" {
			t.Errorf("the outcome of %v changed (-before +after):\n%s", key, diff)
		}
	}
	firstInterval, changeInterval := t.readEffectiveInterval("deployment/initial.proposal"),
		t.readEffectiveInterval("changes.proposal")
	for interval := firstInterval; interval <= lastInterval; interval++ {
		for _, name := range []string{"elm", "oak", "ash"} {
			key, enrolled := totalKey{name, interval}, listMeters(name, 20)
			if name == "oak" && interval >= changeInterval {
				enrolled = slices.Delete(enrolled, 19, 20)
			}
			// The faulty meter has made totals undecodable before its quarantine, and must spoil none after it.
			if name != "elm" || interval > lastElmInterval {
				t.checkTotal(key, after[key], enrolled)
			}
		}
	}
	t.Logf("%d final answers are unchanged, and %d totals exist", len(answers), len(after))
}
