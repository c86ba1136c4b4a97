//go:build linux

package operationstest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var restoreSeed = flag.Uint64("restore-seed", 1, "selects the changes and the order of restores in TestRestoreSequence")

// After each restore, every final row that a client has read is unchanged. So is every audit record of a change,
// unless the source is a backup.
func TestRestoreSequence(test *testing.T) {
	t, random := newTrial(test), rand.New(rand.NewPCG(*restoreSeed, 0))
	t.timeout = 10 * time.Minute
	sources := []string{"archive", "until", "backup", "bootstrap"}
	random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	steps := []string{string(t.readFile("testdata/restore-sequence.sh"))}
	for round, source := range sources {
		neighborhood := []string{"elm", "oak"}[random.IntN(2)]
		changes := []string{
			fmt.Sprintf("fogsum neighborhood update %s --feeder feeder-%d --yes", neighborhood, random.IntN(3)),
			fmt.Sprintf("fogsum neighborhood rename %s name-%d", neighborhood, round),
			"rotate_roster " + neighborhood,
			"wait_for_totals",
		}
		random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
		steps = append(steps, "take_backup", strings.Join(changes, "\n"), "record_answers", "restore_from "+source)
	}
	t.Log(t.runScript(strings.Join(append(steps, "fogsum-trial stop"), "\n")))
}
