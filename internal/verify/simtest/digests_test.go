package simtest

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
)

var digestPath = flag.String("digests", "", "write the digest of every run to this file; see compare-digests.sh")

// recordDigests collects a line for each run if -digests is set. The caller must call writeFile after the last run.
func recordDigests() (writeFile func()) {
	if *digestPath == "" {
		return func() {}
	}
	var mutex sync.Mutex
	var lines []string
	observeResult = func(plan *Plan, result Result) {
		mutex.Lock()
		defer mutex.Unlock()
		lines = append(lines, fmt.Sprintf("seed %d, %s, meters %v: %016x\n",
			plan.Seed, plan.Mesh.getKind(), plan.MeterCounts, result.Digest))
	}
	return func() {
		slices.Sort(lines)
		requireValue(0, os.WriteFile(*digestPath, []byte(strings.Join(lines, "")), 0o644))
	}
}
