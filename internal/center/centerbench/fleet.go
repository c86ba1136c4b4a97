package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/secretcache"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// changeLength is the number of neighborhoods in one change.
const changeLength = 256

// fleet stands in for everything outside the center.
type fleet struct {
	*centertest.Fleet
	layout
	cluster      *cluster
	epochCount   int
	nextInterval uint32
	figures      figures
}

func newFleet(c *cluster) *fleet {
	f := &fleet{
		Fleet: c.layout.newTestFleet(), layout: c.layout, cluster: c, epochCount: 1,
		nextInterval: centertest.FirstInterval, figures: figures{PhaseSeconds: map[string]float64{}},
	}
	if *schedulesNextEpoch {
		f.epochCount++
	}
	for number := range f.NeighborhoodCount {
		f.figures.MeterCount += countMeters(number)
	}
	c.setClock(f.Deployment.Timing.StartTime(f.nextInterval))
	return f
}

// runInParallel calls run for each index below count, on every processor.
func runInParallel(count uint32, run func(index uint32)) {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	requireNoError(group.Wait())
}

// buildTemplates returns the unsigned roster of each epoch for a size class.
func (f *fleet) buildTemplates(pool keyPool, class uint32) (templates []*roster.Roster) {
	length := uint32(epochLength / f.Interval)
	for epoch := uint16(1); int(epoch) <= f.epochCount; epoch++ {
		first := uint32(centertest.FirstInterval)
		if epoch > 1 {
			first += uint32(*historyLength) + length
		}
		templates = append(templates, schemetest.Must(roster.New(roster.Spec{
			NeighborhoodID: "template", Epoch: epoch, Version: epoch, Scheme: scheme.ElGamal, FirstInterval: first,
			ExpiryInterval: first + uint32(*historyLength) + length*4/3, IssuedInterval: centertest.FirstInterval,
			Members: pool.listMembers(class, epoch),
		}, rand.NewChaCha8([32]byte{byte(epoch)}))))
	}
	return templates
}

// enrollNeighborhoods also fills the secret cache of the first node, as it is once that has run for a while.
// The key agreements would take 15 core-minutes for 24 million meters.
func (f *fleet) enrollNeighborhoods(ctx context.Context) {
	f.cluster.applyChange(ctx, &rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(f.FogNodeCount)})
	cache := schemetest.Must(secretcache.New(host.System().FS, f.cluster.nodes[0].config.DataDirectory,
		f.Secrets.Agreement, slog.Default()))
	pool, templates := newKeyPool(f.Fleet), make([][]*roster.Roster, sizeClassCount)
	runInParallel(min(sizeClassCount, f.NeighborhoodCount), func(number uint32) {
		templates[getSizeClass(number)] = f.buildTemplates(pool, getSizeClass(number))
	})
	var applying sync.WaitGroup
	defer applying.Wait()
	for first := uint32(0); first < f.NeighborhoodCount; first += changeLength {
		parts := make([]*rpc.ApplyRequest, min(changeLength, f.NeighborhoodCount-first))
		runInParallel(uint32(len(parts)), func(index uint32) {
			number := first + index
			definition := centertest.NewNeighborhood(number, f.listReplicas(number)...)
			parts[index] = &rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{definition}}
			for _, template := range templates[getSizeClass(number)] {
				r := new(*template)
				r.Neighborhood, r.NeighborhoodID = number, definition.Id
				requireNoError(r.Sign(f.Deployment, f.Authority))
				parts[index].Rosters = append(parts[index].Rosters, schemetest.Must(r.MarshalBinary()))
				cache.SaveSecrets(r, pool.listSecrets(&r.Header))
			}
		})
		applying.Wait()
		applying.Go(func() { f.cluster.applyChange(ctx, parts...) })
	}
}

// startDrivers deals the fog nodes out in turn, so that the busy ones are in different processes.
func (f *fleet) startDrivers(ctx context.Context) {
	c, configs := f.cluster, make([]driverConfig, 1+(int(f.FogNodeCount)**nodeCount-1)/maxDriverConnectionCount)
	var centers []string
	for _, n := range c.nodes {
		centers = append(centers, n.config.RPCListen)
	}
	for index := range configs {
		configs[index] = driverConfig{
			layout: f.layout, EpochCount: f.epochCount, ConnectsToAll: *connectsToAll, Directory: c.directory,
			Centers: centers, FogNodes: map[uint32]pki.Files{},
		}
	}
	for node := range f.FogNodeCount {
		requireNoError(os.Mkdir(filepath.Join(c.directory, fmt.Sprint("fog", node)), 0o700))
		configs[int(node)%len(configs)].FogNodes[node] = c.issueFiles(pki.Identity{Role: pki.RoleFog, Node: node})
	}
	// Real fog nodes share no Go runtime. These settings keep its threads and its collector from being the limit.
	environment := []string{"GOGC=200"}
	if *pinsProcesses {
		cpuCount := runtime.NumCPU() - *nodeCount**processorCount
		environment = append(environment, fmt.Sprint("GOMAXPROCS=", 1+(cpuCount-1)/len(configs)))
	}
	for index := range configs {
		c.drivers = append(c.drivers, startChild(ctx, filepath.Join(c.directory, fmt.Sprint("driver", index)),
			childConfig{Driver: &configs[index]}, formatCPUList(*nodeCount**processorCount, runtime.NumCPU()),
			environment...))
	}
	c.setClock(c.now)
}

// runFogStep returns once every fog node has run request.
func (c *cluster) runFogStep(request driverRequest) driverResponse {
	request.Now = c.now
	responses := make([]driverResponse, len(c.drivers))
	var steps sync.WaitGroup
	for index, d := range c.drivers {
		steps.Go(func() { d.sendRequest(request, &responses[index]) })
	}
	steps.Wait()
	sum := driverResponse{Incarnations: map[uint32]uint64{}}
	for _, response := range responses {
		sum.add(response.fogCounts)
		maps.Copy(sum.Incarnations, response.Incarnations)
	}
	return sum
}

// leadMeshes has all fog nodes register at once, lead their meshes, and fetch the resulting assignments.
func (f *fleet) leadMeshes() {
	var led map[uint32]uint64
	for {
		incarnations := f.cluster.runFogStep(driverRequest{Step: stepPoll}).Incarnations
		if maps.Equal(incarnations, led) {
			return
		}
		f.cluster.runFogStep(driverRequest{Step: stepLead, Incarnations: incarnations})
		led = incarnations
	}
}
