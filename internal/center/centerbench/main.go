// Command centerbench measures a center at fleet scale, without meters. Each center node is a process that runs
// center.Run on a real disk. Other processes stand in for the fog nodes: over mutual TLS they register, lead, fetch
// configs and outcome copies, poll, store addresses, keys and capabilities, and freeze and publish ElGamal
// totals. It needs Linux, and panics on any wrong answer.
//
//	go run ./internal/center/centerbench -neighborhoods 48000 -next-epoch -faults=false -kill-leader -json
//	go run ./internal/center/centerbench -history 2976
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"runtime"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/sim/loopback"
)

var (
	neighborhoodCount  = flag.Int("neighborhoods", 4800, "number of neighborhoods, of 500 meters on average")
	fogNodeCount       = flag.Int("fog-nodes", 0, "number of fog nodes (default a quarter of the neighborhoods)")
	intervalLength     = flag.Duration("interval", 15*time.Minute, "timing.interval; a fog node polls 30 times in one")
	schedulesNextEpoch = flag.Bool("next-epoch", false, "also store a roster that starts in 30 days")
	connectsToAll      = flag.Bool("connect-all", true,
		"fog nodes connect to every center node at their start, instead of at their first failover")
	historyLength      = flag.Int("history", 0, "intervals of outcomes stored beforehand; 2976 is 31 days")
	burstCount         = flag.Int("bursts", 5, "intervals to publish without a fault")
	collectionDuration = flag.Duration("collection", 2*time.Second,
		"real time between the close of an interval and its cutoff")
	keySetupDuration = flag.Duration("key-setup", 0,
		"time within which the meters upload their next epoch keys and capabilities, before the bursts")
	keySetupFraction    = flag.Float64("key-setup-fraction", 1, "part of each neighborhood's meters that upload")
	keySetupTimeout     = flag.Duration("key-setup-timeout", 10*time.Minute, "time after which the meters give up")
	publishesInKeySetup = flag.Bool("key-setup-burst", false, "publish an interval halfway through -key-setup")
	locatesMeters       = flag.Bool("key-setup-lookups", false, "also look up each meter, as after a rotation")
	statusPollerCount   = flag.Int("status-pollers", 1, "clients that poll each node's status during -key-setup")
	feedFollowerCount   = flag.Int("feed-followers", 0, "further readers of the first node's feed in the bursts")
	backlogLength       = flag.Int("backlog", 0, "intervals of overdue totals that drain before the bursts")
	roundTrip           = flag.Duration("round-trip", 0, "delay between center nodes, and to the fog nodes")
	exportDuration      = flag.Duration("exports", 0, "time for which one node serves concurrent exports")
	nodeCount           = flag.Int("nodes", 3, "number of center nodes, at least 3")
	processorCount      = flag.Int("processors", 8, "GOMAXPROCS of each center node")
	pinsProcesses       = flag.Bool("pin", false,
		"give each center node its own CPUs, from CPU 0 on, and the fog nodes the rest; needs taskset")
	injectsFaults    = flag.Bool("faults", true, "also kill the leader, and restart nodes with kept and empty disks")
	killsLeader      = flag.Bool("kill-leader", false, "kill the leader in up to three bursts, even with -faults=false")
	measuresReads    = flag.Bool("reads", true, "measure queries and backups after the bursts")
	usesArchive      = flag.Bool("archive", false, "archive the bursts, and then restore the center")
	profileDirectory = flag.String("profile", "", "directory for CPU and heap profiles")
	printsPhases     = flag.Bool("phases", false, "print where the time of each burst goes")
	printsJSON       = flag.Bool("json", false, "print the figures as JSON on the last line")
	childConfigPath  = flag.String("run-child", "", "internal: run the process with this configuration")
)

func main() {
	flag.Parse()
	if *childConfigPath != "" {
		runChild(*childConfigPath)
		return
	}
	if *nodeCount < 3 || *neighborhoodCount < 1 || *burstCount < 1 || *historyLength < 0 ||
		*pinsProcesses && *nodeCount**processorCount >= runtime.NumCPU() {
		flag.Usage()
		os.Exit(2)
	}
	if *profileDirectory != "" {
		requireNoError(os.MkdirAll(*profileDirectory, 0o755))
	}
	directory := schemetest.Must(os.MkdirTemp("", "centerbench"))
	fmt.Println("node logs and data, which are kept after a failure:", directory)
	result := runBenchmark(context.Background(), directory)
	if requireNoError(os.RemoveAll(directory)); *printsJSON {
		requireNoError(json.NewEncoder(os.Stdout).Encode(result))
	}
}

func newLayout() layout {
	if *fogNodeCount == 0 {
		*fogNodeCount = *neighborhoodCount / 4
	}
	return layout{uint32(*neighborhoodCount), uint32(max(*fogNodeCount, replicaCount)), *intervalLength, *roundTrip}
}

func runBenchmark(ctx context.Context, directory string) figures {
	reservation := schemetest.Must(loopback.ReservePorts(3**nodeCount, nil))
	defer reservation.Release()
	c := newCluster(directory, newLayout(), reservation.Ports)
	defer c.killProcesses()
	f := newFleet(c)
	f.startCenter(ctx)
	term := c.nodes[0].waitUntilReady(ctx).Term
	f.startDrivers(ctx)
	c.profileNodes("register", func() { f.measurePhase("register fog nodes and lead meshes", f.leadMeshes) })
	c.profileNodes("configs", func() {
		f.measurePhase("fetch all configs", func() { c.runFogStep(driverRequest{Step: stepFetchConfigs}) })
	})
	fmt.Printf("  peak RSS so far: %s MB\n", c.formatPeakMemory())
	if *keySetupDuration > 0 {
		f.measureKeySetup(ctx)
	}
	if *backlogLength > 0 {
		f.measureBacklog(ctx)
	}
	f.measureBursts(ctx)
	f.figures.ElectionCount = c.nodes[0].waitUntilReady(ctx).Term - term
	if *usesArchive {
		f.measureRestore(ctx)
	}
	if *exportDuration > 0 {
		f.measureExportMemory(ctx, c.nodes[0])
	}
	if *measuresReads {
		f.measureQueries(ctx, c.nodes[0])
		f.measureBackups(ctx)
	}
	if *injectsFaults || *killsLeader {
		for range min(*burstCount, 3) {
			f.measureLeaderFailure(ctx)
		}
	}
	if *injectsFaults {
		f.measureEmptyNode(ctx)
		f.measureColdStart(ctx)
	}
	c.killNodes()
	for _, n := range c.nodes {
		fmt.Printf("node %d: peak RSS %d MB, disk %d MB\n",
			n.config.Node, n.peakResidentBytes/1e6, n.measureDiskBytes()/1e6)
		f.figures.MaxResidentBytes = max(f.figures.MaxResidentBytes, n.peakResidentBytes)
	}
	return f.figures
}

func (f *fleet) startCenter(ctx context.Context) {
	c := f.cluster
	c.bootstrapFirstNode(ctx)
	c.profileNodes("enroll", func() { f.measurePhase("enroll the fleet", func() { f.enrollNeighborhoods(ctx) }) })
	if *historyLength > 0 {
		c.nodes[0].kill()
		f.measurePhase(fmt.Sprintf("store %d outcomes", *historyLength**neighborhoodCount), func() {
			f.storeHistory(ctx)
		})
		c.startNode(ctx, c.nodes[0])
		f.measurePhase("seal them", func() { f.waitUntilSealed(ctx) })
	}
	f.measurePhase("add the other nodes", func() { c.addOtherNodes(ctx) })
}

func (f *fleet) measureBursts(ctx context.Context) {
	if *usesArchive {
		var stopArchive func()
		f.measurePhase("archive the first snapshot", func() { stopArchive = f.startArchive(ctx) })
		defer stopArchive()
	}
	defer f.cluster.startFollowers(ctx, f.cluster.nodes[0])()
	for range *burstCount {
		result := f.runBurst(ctx, f.cluster.nodes[0], nil)
		f.figures.addBurst(result)
		for _, n := range f.cluster.nodes {
			f.figures.BurstResidentBytes = max(f.figures.BurstResidentBytes, n.readStatusBytes("VmRSS"))
		}
		if fmt.Println("burst:", result); *usesArchive {
			fmt.Println("the archive has it after:", f.cluster.waitForArchive(ctx))
		}
	}
}

func requireNoError(err error) { schemetest.Must(0, err) }
