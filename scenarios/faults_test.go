package scenarios

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// maxMemoryGrowthBytes is what the garbage collector may need under overload. The junk that a node receives in the
// overload scenario is 30 times as much.
const maxMemoryGrowthBytes = 16 << 20

// A scenario whose intervals last longer than maxRunDuration does not wait a whole interval for its last acks.
const maxRunDuration = 15 * time.Minute

var (
	allSchemes = flag.Bool("all-schemes", runtime.GOMAXPROCS(0) >= 8, "run the fault scenarios with every scheme")
	runsLong   = flag.Bool("long", false, "run the scenarios in long/, which take up to 95 minutes")
)

func listScenarios(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scenario matches %s: %v", pattern, err)
	}
	return paths
}

func TestEveryScenarioIsValidAndHasAnExpectation(t *testing.T) {
	for _, path := range append(listScenarios(t, "*.yaml"), listScenarios(t, "*/*.yaml")...) {
		if s, err := scenario.Load(path); err != nil {
			t.Error(err)
		} else if s.Expect.Published == nil && s.Expect.Pending == nil {
			t.Errorf("%s has neither expect.published nor expect.pending", path)
		}
	}
}

func TestFaults(t *testing.T) {
	markClusterTest(t)
	for _, path := range listScenarios(t, "faults/*.yaml") {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		for _, schemeName := range []string{"elgamal", "paillier"} {
			t.Run(name+"/"+schemeName, func(t *testing.T) {
				if schemeName != scheme.Default.String() && !*allSchemes {
					t.Skip("with under 8 cores, only -all-schemes runs this, because it doubles the time")
				}
				path := adaptScenario(t, path, schemeName)
				t.Parallel()
				directory := createOutputDirectory(t)
				summary := checkScenario(t, path, directory, "--scheme", schemeName, "--sample-period", "4s")
				if summary.Scheme != schemeName || len(summary.UnreadCenters) > 0 {
					t.Errorf("%s: scheme is %s, and the final read failed on center nodes %v",
						directory, summary.Scheme, summary.UnreadCenters)
				}
				if strings.HasPrefix(name, "fog-") && summary.Eligible != summary.Published {
					t.Errorf("%s: expect.max_added covers %d of %d totals, expected all",
						directory, summary.Eligible, summary.Published)
				}
				if name == "overload" {
					checkMemoryIsFlat(t, directory, summary.FogPeakRSSBytes)
				}
			})
		}
	}
}

// adaptScenario returns the path of a scenario for schemeName. One that names ElGamal because its bandwidth is
// chosen for those reports gets as much more as a Paillier report's frame is larger, rounded down.
func adaptScenario(t *testing.T, path, schemeName string) string {
	t.Helper()
	const frameSizeRatio = 4
	s, err := scenario.Load(path)
	if err != nil || s.Scheme == "" || s.Scheme == schemeName {
		return path
	} else if s.Radio.BandwidthKbps == 0 {
		t.Skipf("the scenario is for %s only", s.Scheme)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	content = regexp.MustCompile(`bandwidth_kbps: \d+`).ReplaceAll(content,
		fmt.Append(nil, "bandwidth_kbps: ", frameSizeRatio*s.Radio.BandwidthKbps))
	path = filepath.Join(t.TempDir(), filepath.Base(path))
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// TestLinks uses the default scheme, for whose report size the scenarios' bandwidths are chosen.
func TestLinks(t *testing.T) { runScenarios(t, "links/*.yaml") }

func TestLongScenarios(t *testing.T) {
	if !*runsLong {
		t.Skip("needs -long; TestScenarios of simtest runs these files in virtual time")
	}
	runScenarios(t, "long/*.yaml")
}

func runScenarios(t *testing.T, pattern string) {
	t.Helper()
	markClusterTest(t)
	for _, path := range listScenarios(t, pattern) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			checkScenario(t, path, createOutputDirectory(t))
		})
	}
}

// checkScenario relies on the exit code, which covers the promises and the scenario's own expectation.
func checkScenario(t *testing.T, path, outputDirectory string, flags ...string) record.Summary {
	t.Helper()
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if time.Duration(s.Intervals)*s.Timing.Interval > maxRunDuration && !*runsLong {
		flags = append(flags, "--ack-timeout", "1m")
	}
	startScenario(t, path, outputDirectory, flags...).expectExitCode(t, 0)
	summary := readSummary(t, outputDirectory)
	t.Logf("slowest total: %d ms after its close, %d ms added; %.2f%% of live meters included; %.0f s of CPU",
		summary.PublishMaxMs, summary.AddedMaxMs, 100*summary.LiveIncludedFraction,
		summary.FogCPUS+summary.CenterCPUS+summary.SimulatorCPUS)
	return summary
}

func checkMemoryIsFlat(t *testing.T, directory string, peakBytes int64) {
	t.Helper()
	samples, err := record.ReadAllLines[record.Sample](filepath.Join(directory, record.SamplesFile))
	if err != nil || len(samples) == 0 {
		t.Fatalf("%d samples: %v", len(samples), err)
	}
	for _, sample := range samples {
		if sample.Tier == scenario.TierFog && peakBytes-sample.RSSBytes > maxMemoryGrowthBytes {
			t.Errorf("%s: fog memory went from %d to %d bytes", directory, sample.RSSBytes, peakBytes)
		}
	}
}
