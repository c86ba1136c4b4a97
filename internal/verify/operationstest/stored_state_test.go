//go:build linux

package operationstest

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/client"
)

// TestUpgradeKeepsEveryStoredFile follows docs/upgrading.md on a cluster that the previous release has left with
// provisional and pending totals, scheduled rosters, unapplied signed files, a backup and an export.
func TestUpgradeKeepsEveryStoredFile(t *testing.T) {
	runForRollingReleases(t, (*trial).checkStoredFiles)
}

func (t *trial) checkStoredFiles(variables string) {
	blocks := t.listCommandBlocks("upgrading.md")
	t.Log(t.runScript(fmt.Sprintf("%s\nrestart_nodes() {\n%s}\nfinalize_upgrade() {\n%s}\n%s",
		variables, blocks[0], blocks[1], t.readFile("testdata/stored-state.sh"))))

	totals, lastInterval := t.indexExport("restored.jsonl")
	for _, name := range []string{"previous.jsonl", "upgraded.jsonl"} {
		for _, earlier := range t.readExport(name) {
			key := totalKey{earlier.Neighborhood, earlier.Interval}
			if earlier.Signature != "" && totals[key].Signature != earlier.Signature {
				t.Errorf("the outcome of %v differs from that in %s", key, name)
			}
		}
	}
	provisionalCount := 0
	for _, earlier := range t.readExport("previous.jsonl") {
		if earlier.Status == client.StatusWithheld {
			provisionalCount++
		}
	}
	if provisionalCount == 0 {
		t.Error("the previous release has left no provisional total")
	}
	for neighborhood, additionInterval := range map[string]uint32{
		"elm": t.readEffectiveInterval("elm.proposal"), "oak": t.readEffectiveInterval("oak.proposal"),
		"ash": t.readEffectiveInterval("supersede.proposal"),
	} {
		for interval := t.readEffectiveInterval("deployment/initial.proposal"); interval <= lastInterval; interval++ {
			key, meterCount := totalKey{neighborhood, interval}, 5
			if interval >= additionInterval {
				meterCount++
			}
			t.checkTotal(key, totals[key], listMeters(neighborhood, meterCount))
		}
	}
}
