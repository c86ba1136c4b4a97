package authority_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

var benchmarkNeighborhoodCount = flag.Int("neighborhoods", 20,
	"neighborhoods of 500 meters in BenchmarkFleet; the whole fleet has 4800")

// BenchmarkFleet times the authority's program from the registration of a fleet to
// one rotation of every neighborhood and a day of swaps, and verifies each signed roster.
func BenchmarkFleet(b *testing.B) {
	const neighborhoodSize, header = 500, "meter,neighborhood,feeder,substation,public_key\n"
	f, program := newEmptyFixture(b), filepath.Join(b.TempDir(), "fogsum-authority")
	f.requireSuccess(exec.Command("go", "build", "-o", program, "../../cmd/fogsum-authority").Run())
	b.Chdir(b.TempDir())
	runStep := func(name string, arguments ...string) {
		command, start := exec.Command(program, arguments...), time.Now()
		output, err := command.CombinedOutput()
		state := command.ProcessState
		fmt.Printf("%s: %.1f s, %.1f s of CPU time, %d bytes of output\n%s\n",
			name, time.Since(start).Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), len(output), output)
		f.requireSuccess(err)
	}
	signPlan := func(name string, plan *enrollment.Plan) {
		start := time.Now()
		schemetest.Must((&authority.Check{Now: start}).ReviewProposal(plan.Proposal, f.fleet.Rosters))
		fmt.Printf("planner's check of %s: %.1f s\n", name, time.Since(start).Seconds())
		schemetest.Must(plan.WriteFile("proposal"))
		runStep(name, "sign", "authority", "proposal", "--output", "signed", "--yes")
		signed := &enrollmentpb.SignedRosters{}
		schemetest.Must(enrollmentpb.ReadFile("signed", signed))
		f.fleet.Rosters = append(f.fleet.Rosters, mapInParallel(len(signed.Rosters), func(index int) *roster.Roster {
			r := schemetest.Must(roster.Parse(signed.Rosters[index].Roster))
			return schemetest.Must(r, r.Verify(f.fleet.Deployment))
		})...)
	}
	runStep("init", "init", "authority", "--trial")
	f.now, f.fleet.Deployment.Root = time.Now(), schemetest.Must(trust.LoadRoot("authority/root.yaml"))

	meterKeys := mapInParallel(*benchmarkNeighborhoodCount*neighborhoodSize, func(index int) *keys.Private {
		return deriveKey(index)
	})
	rows := mapInParallel(len(meterKeys), func(index int) string {
		return fmt.Sprintf("meter-%07d,n%d,f,s0,%s\n",
			index, index/neighborhoodSize, makeRecord(meterKeys[index], f.fleet.Deployment.Root.ComputeID()))
	})
	metersPath := f.writeFile(header + strings.Join(rows, ""))
	runStep("register", "register", "authority", metersPath, "--manufacturer", "benchmark")
	initial := schemetest.Must(enrollment.PlanChanges(f.fleet, schemetest.Must(inventory.ReadChanges(metersPath, "")),
		f.advanceOptions()))
	signPlan("first rosters", initial)
	for _, n := range initial.Placement.Neighborhoods {
		f.fleet.Topology.Neighborhoods = append(f.fleet.Topology.Neighborhoods,
			&rpc.NeighborhoodStatus{Neighborhood: n})
	}

	uploaded := map[keys.Public]identity.EpochKey{}
	for index, epochKey := range mapInParallel(len(meterKeys), func(index int) identity.EpochKey {
		return f.signEpochKey(meterKeys[index], uint32(index/neighborhoodSize), 2)
	}) {
		uploaded[meterKeys[index].Public()] = epochKey
	}
	f.fleet.FetchEpochKeys = func([]uint32) (map[keys.Public]identity.EpochKey, error) { return uploaded, nil }
	signPlan("rotation", schemetest.Must(enrollment.PlanRenewal(f.fleet, nil, math.MaxUint32, f.advanceOptions())))
	for _, path := range []string{"proposal", "signed", "authority/archive"} {
		fmt.Printf("%s: %d MB\n", path, schemetest.Must(os.Stat(path)).Size()/1e6)
	}

	// A day has one swap in every tenth neighborhood.
	var newRows []string
	for index := 0; index < len(rows); index += 10 * neighborhoodSize {
		rows[index] = fmt.Sprintf("new-%07d,n%d,f,s0,%s\n",
			index, index/neighborhoodSize, makeRecord(deriveKey("new", index), f.fleet.Deployment.Root.ComputeID()))
		newRows = append(newRows, rows[index])
	}
	runStep("register a day's meters", "register", "authority", f.writeFile(header+strings.Join(newRows, "")),
		"--manufacturer", "benchmark")
	exportPath, start := f.writeFile(header+strings.Join(rows, "")), time.Now()
	daily, _, err := enrollment.PlanSync(f.fleet, schemetest.Must(inventory.ReadExport(exportPath, "")), nil, 0,
		f.advanceOptions())
	f.requireSuccess(err)
	fmt.Printf("sync of %d swaps, without the check: %.1f s\n", len(newRows), time.Since(start).Seconds())
	signPlan("a day's swaps", daily)
}

func mapInParallel[Result any](count int, compute func(index int) Result) []Result {
	results := make([]Result, count)
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				results[index] = compute(index)
			}
		})
	}
	group.Wait()
	return results
}
