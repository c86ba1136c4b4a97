//go:build linux

package operationstest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
)

// rollingReleases has the cluster version of each commit from which a cluster upgrades without a stop.
var rollingReleases = map[string]clusterversion.Version{"20d2da5b": clusterversion.V4, "2c35205d": clusterversion.V5}

var upgradeSeed = flag.Uint64("upgrade-seed", 1, "seed of the order of the restarts in TestRollingUpgrade")

// buildPreviousRelease returns a directory with the fogsum and the fogsum-trial of commit. Like
// buildProgram, its first call must precede t.Parallel.
func buildPreviousRelease(t *testing.T, commit string) string {
	// A mistyped commit would otherwise skip the test in every copy of the source.
	schemetest.Must(os.Stat(filepath.Join("../compatibilitytest/testdata", commit)))
	if exec.Command("git", "-C", repositoryRoot, "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("this copy of the source lacks commit %s: use a clone with its history", commit)
	}
	directory := filepath.Join(buildDirectory, commit)
	if _, err := os.Stat(filepath.Join(directory, "deploy", "fogsum")); err != nil {
		command := exec.Command("bash", "-euo", "pipefail", "-c",
			`mkdir -p "$3"; git -C "$1" archive "$2" | tar -x -C "$3"; `+
				`go build -C "$3" -trimpath -o deploy/ ./cmd/fogsum`,
			"bash", repositoryRoot, commit, directory)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("build %s: %v\n%s", commit, err, output)
		}
		syscall.Sync()
	}
	return filepath.Join(directory, "deploy")
}

// runForRollingReleases runs check for each of rollingReleases. variables is shell code that sets previous to the
// directory of that release's programs, and sets previous_version and latest_version.
func runForRollingReleases(test *testing.T, check func(t *trial, variables string)) {
	programDirectory := buildProgram(test, "default")
	for commit := range rollingReleases {
		buildPreviousRelease(test, commit)
	}
	test.Parallel()
	for commit, version := range rollingReleases {
		test.Run(commit, func(test *testing.T) {
			t := newTrialWithProgram(test, programDirectory)
			t.timeout = 15 * time.Minute
			check(t, fmt.Sprintf("previous=%q previous_version=%d latest_version=%d",
				buildPreviousRelease(test, commit), version, clusterversion.Latest))
		})
	}
}

// readLedgerRecords returns the replicated records of a stopped center node.
func (t *trial) readLedgerRecords(node string) map[string]string {
	const firstLedgerPrefix = 0x10
	database := schemetest.Must(pebble.Open(filepath.Join(t.directory, "deployment", node, "data"),
		&pebble.Options{ReadOnly: true}))
	defer database.Close()
	iterator := schemetest.Must(database.NewIter(&pebble.IterOptions{LowerBound: []byte{firstLedgerPrefix}}))
	defer iterator.Close()
	records := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records[fmt.Sprintf("%x", iterator.Key())] = fmt.Sprintf("%x", iterator.Value())
	}
	if len(records) == 0 {
		t.Errorf("%s has no records", node)
	}
	return records
}

// TestRollingUpgrade upgrades every node and meter, rolls back every node and some meters, upgrades again and
// finalizes, in a random order. Meters report, and operators of both releases read and write, throughout.
func TestRollingUpgrade(t *testing.T) { runForRollingReleases(t, (*trial).checkRollingUpgrade) }

func (t *trial) checkRollingUpgrade(variables string) {
	metersByNeighborhood := map[string][]string{"elm": listMeters("elm", 20), "oak": listMeters("oak", 10)}
	nodes := []string{"center-0", "center-1", "center-2", "fog-0", "fog-1", "fog-2"}
	random := rand.New(rand.NewPCG(*upgradeSeed, 0))
	shuffleWithNodes := func(meters ...[]string) string {
		names := slices.Concat(append(meters, nodes)...)
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		return strings.Join(names, " ")
	}
	// Half of elm, and oak-1 to oak-3, end on the previous release.
	t.Log(t.runScript(fmt.Sprintf("%s\nupgrade_order=(%s)\nrollback_order=(%s)\nfinal_order=(%s)\n%s",
		variables, shuffleWithNodes(listMeters("elm", 10), listMeters("oak", 4)),
		shuffleWithNodes(listMeters("oak", 4)), shuffleWithNodes(listMeters("oak", 10, 1, 2, 3)),
		t.readFile("testdata/rolling.sh"))))

	for _, node := range nodes[1:3] {
		if diff := cmp.Diff(t.readLedgerRecords(nodes[0]), t.readLedgerRecords(node)); diff != "" {
			t.Errorf("the records of %s (-) and %s (+) differ:\n%.5000s", nodes[0], node, diff)
		}
	}

	const interval, deadline = 15 * time.Second, 14 * time.Second
	readInterval := func(name string) uint32 {
		text := strings.TrimSpace(string(t.readFile(filepath.Join(t.directory, name))))
		return uint32(schemetest.Must(time.Parse(time.RFC3339, text)).Unix() / int64(interval/time.Second))
	}
	totals, lastInterval := t.indexExport("final.jsonl")
	firstInterval := readInterval("first-start")
	if lastInterval < firstInterval+4 {
		t.Fatalf("the export has the intervals %d to %d, expected at least 5", firstInterval, lastInterval)
	}
	if pending := totals[totalKey{"ash", readInterval("pending-start")}]; len(pending.Included) != 10 {
		t.Errorf("the total that was pending during the upgrade includes %v, expected 10 meters", pending.Included)
	}
	var maxLatency time.Duration
	missingCount := 0
	for number := firstInterval; number <= lastInterval; number++ {
		t.checkTotal(totalKey{"ash", number}, totals[totalKey{"ash", number}], listMeters("ash", 10))
		for neighborhood, meters := range metersByNeighborhood {
			key := totalKey{neighborhood, number}
			total := totals[key]
			t.checkTotal(key, total, meters)
			latency := total.SettledAt.Sub(total.Start.Add(interval))
			if maxLatency = max(maxLatency, latency); latency > deadline {
				t.Errorf("%v was published %s after its close, expected at most %s", key, latency, deadline)
			}
			for _, meter := range meters {
				if meter != "elm-20" && !slices.Contains(total.Included, meter) {
					missingCount++
				}
			}
		}
	}
	t.Logf("elm and oak have %d totals, the slowest after %s; they lack %d readings besides those of elm-20",
		2*(lastInterval-firstInterval+1), maxLatency, missingCount)
}
