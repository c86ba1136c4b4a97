// Command centerbench measures a center at fleet scale, without fog nodes or
// meters. Each center node is a process that runs center.Run on a real disk, and
// 1,200 clients freeze and publish ElGamal totals over mutual TLS. Every total is
// checked on the HTTPS API. It needs Linux, and panics on any wrong answer.
//
//	go run ./internal/center/centerbench -neighborhoods 48000 -faults=false
//	go run ./internal/center/centerbench -history 2976
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/sim/loopback"
)

var (
	neighborhoodCount  = flag.Int("neighborhoods", 4800, "number of neighborhoods, of 500 meters each")
	historyLength      = flag.Int("history", 0, "intervals of outcomes stored beforehand; 2976 is 31 days")
	burstCount         = flag.Int("bursts", 5, "intervals to publish without a fault")
	collectionDuration = flag.Duration("collection", 2*time.Second,
		"real time between the close of an interval and its cutoff")
	exportDuration  = flag.Duration("exports", 0, "time for which one node serves concurrent exports")
	nodeCount       = flag.Int("nodes", 3, "number of center nodes, at least 3")
	processorCount  = flag.Int("processors", 8, "GOMAXPROCS of each center node")
	injectsFaults   = flag.Bool("faults", true, "also kill the leader, and restart nodes with kept and empty disks")
	usesArchive     = flag.Bool("archive", false, "archive the bursts, and then restore the center")
	childConfigPath = flag.String("run-node", "", "internal: run the center node with this configuration")
)

func main() {
	flag.Parse()
	if *childConfigPath != "" {
		runNode(*childConfigPath)
		return
	}
	if *nodeCount < 3 || *neighborhoodCount < 1 || *burstCount < 1 || *historyLength < 0 {
		flag.Usage()
		os.Exit(2)
	}
	directory := schemetest.Must(os.MkdirTemp("", "centerbench"))
	fmt.Println("node logs and data, which are kept after a failure:", directory)
	runBenchmark(context.Background(), directory)
	requireNoError(os.RemoveAll(directory))
}

func runBenchmark(ctx context.Context, directory string) {
	reservation := schemetest.Must(loopback.ReservePorts(2**nodeCount, nil))
	defer reservation.Release()
	c := newCluster(directory, reservation.Ports)
	defer c.killNodes()
	f := newFleet(c)
	c.bootstrapFirstNode(ctx)
	printDuration("enroll the fleet", func() { f.enrollNeighborhoods(ctx) })
	if *historyLength > 0 {
		c.nodes[0].kill()
		printDuration(fmt.Sprintf("store %d outcomes", *historyLength**neighborhoodCount), func() {
			f.storeHistory(ctx)
		})
		c.startNode(ctx, c.nodes[0])
	}
	printDuration("add the other nodes", func() { c.addOtherNodes(ctx) })
	printDuration("register fog nodes and lead meshes", func() { f.leadMeshes(ctx) })
	var stopArchive func()
	if *usesArchive {
		printDuration("archive the first snapshot", func() { stopArchive = f.startArchive(ctx) })
	}
	for range *burstCount {
		if fmt.Println("burst:", f.runBurst(ctx, c.nodes[0], nil)); *usesArchive {
			fmt.Println("the archive has it after:", c.waitForArchive(ctx))
		}
	}
	if *usesArchive {
		stopArchive()
		f.measureRestore(ctx)
	}
	if *exportDuration > 0 {
		f.measureExportMemory(ctx, c.nodes[0])
	}
	f.measureQueries(ctx, c.nodes[0])
	c.measureBackup(ctx)
	if *injectsFaults {
		for range 3 {
			f.measureLeaderFailure(ctx)
		}
		f.measureEmptyNode(ctx)
		f.measureColdStart(ctx)
	}
	c.killNodes()
	for _, n := range c.nodes {
		fmt.Printf("node %d: peak RSS %d MB, disk %d MB\n",
			n.config.Node, n.peakResidentBytes/1e6, n.measureDiskBytes()/1e6)
	}
}

func printDuration(label string, run func()) {
	start := time.Now()
	run()
	fmt.Printf("%s: %v\n", label, time.Since(start).Round(time.Millisecond))
}

func requireNoError(err error) { schemetest.Must(0, err) }
