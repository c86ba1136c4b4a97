package simtest

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed      = flag.Uint64("seed", 0, "first seed of TestSeeds and TestRadio")
	seedCount      = flag.Uint64("seeds", 200, "number of seeds of TestSeeds")
	isTraceEnabled = flag.Bool("print-trace", false, "run only the first seed, and print its trace")
	linkPattern    = flag.String("link", ".*", "regular expression for the links of TestSeeds, such as channel_nat")
	isUpgradeOnly  = flag.Bool("upgrades", false, "run only the seeds of TestSeeds that have an upgrade")
	isLossOnly     = flag.Bool("losses", false, "run only the seeds of TestSeeds that lose fog nodes for long")
	stopProperty   = flag.String("stop-at", "", "stop TestSeeds at the first violation of this property")
)

func TestMain(m *testing.M) {
	// The live heap of a small run is a few megabytes, so the default collects almost
	// continuously. The limit is for the full-size runs.
	debug.SetGCPercent(1000)
	debug.SetMemoryLimit(6 << 30)
	flag.Parse()
	defer recordDigests()()
	m.Run()
}

func getTraceOutput() io.Writer {
	if *isTraceEnabled {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) { runSeeds(t, *seedCount, drawSeedPlan) }

// drawSeedPlan adds partial partitions to a third of the plans with several faults, and lost fog nodes to a tenth.
// It draws from a stream of its own, so that the regression tests which name a seed of DrawPlan keep their faults.
func drawSeedPlan(seed uint64) Plan {
	const partitionStream = 46
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, partitionStream))
	if plan.EpisodeCount > 0 && plan.MaxAddedLatency == 0 && drawChance(random, 33) {
		plan.Faults = slices.Concat(plan.Faults, slices.Repeat([]Fault{FogPartialPartition}, 1+len(plan.Faults)/3))
	}
	if plan.EpisodeCount > 0 && !plan.HasHealthyMajority && plan.Timing.Interval < time.Minute &&
		drawChance(random, 10) {
		plan.drawFogLoss(random)
	}
	return plan
}

// runSeeds runs the plans of count seeds from -seed on, and returns the sums of their counts.
func runSeeds(t *testing.T, count uint64, drawPlan func(seed uint64) Plan) map[string]int {
	return runSeedsWith(t, count, drawPlan, Run)
}

// runSeedsWith is runSeeds with run in place of Run.
func runSeedsWith(
	t *testing.T, count uint64, drawPlan func(seed uint64) Plan, run func(Plan, io.Writer) Result,
) map[string]int {
	if *isTraceEnabled {
		count = 1
	}
	kinds := regexp.MustCompile("^(" + *linkPattern + ")$")
	var mutex sync.Mutex
	counts := map[string]int{}
	workers, ctx := errgroup.WithContext(t.Context())
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		workers.Go(func() error {
			plan := drawPlan(seed)
			if !kinds.MatchString(plan.Mesh.getKind()) || *isUpgradeOnly && !plan.HasUpgrade ||
				*isLossOnly && plan.LostFogCount == 0 {
				return nil
			}
			result := run(plan, getTraceOutput())
			mutex.Lock()
			defer mutex.Unlock()
			counts["seeds"]++
			for name, count := range result.Counts {
				counts[name] += count
			}
			if result.Violation != nil {
				t.Errorf("seed %d (%s, %d kbit/s, meters %v): %v", seed, plan.Mesh.getKind(),
					plan.Mesh.Multihop.PHYKbps+plan.Mesh.BitsPerSecond/1000, plan.MeterCounts, result.Violation)
				if result.Violation.Property == Property(*stopProperty) {
					return result.Violation
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return counts
	}
	var summary strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "\n%12d %s", counts[name], name)
	}
	t.Log(summary.String())
	return counts
}
