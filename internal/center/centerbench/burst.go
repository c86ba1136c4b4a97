package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// burstResult describes one interval. Latencies run from the instant at which
// all fog nodes start to freeze until a total is read from the feed.
type burstResult struct {
	median, maximum time.Duration
	// cpuPerTotal is summed over the nodes, and is zero for a burst with a fault.
	cpuPerTotal   time.Duration
	electionCount uint64
}

func (r burstResult) String() string {
	text := fmt.Sprintf("p50 %v, max %v, %d new terms",
		r.median.Round(time.Millisecond), r.maximum.Round(time.Millisecond), r.electionCount)
	if r.cpuPerTotal > 0 {
		text += fmt.Sprintf(", CPU %v per total on all nodes", r.cpuPerTotal.Round(time.Microsecond))
	}
	return text
}

// checkTotal panics unless total has the expected value, and returns its neighborhood's number.
func checkTotal(total client.Total) uint32 {
	number := uint32(schemetest.Must(strconv.Atoi(total.Neighborhood[1:])))
	if expected := computeTotalWh(number, total.Interval); total.TotalWh == nil || *total.TotalWh != expected {
		panic(fmt.Sprintf("the API returned %+v, expected %d Wh", total, expected))
	}
	return number
}

func (f *fleet) buildOperations(interval uint32) (freezes, publishes []proto.Message) {
	freezes, publishes = make([]proto.Message, len(f.neighborhoods)), make([]proto.Message, len(f.neighborhoods))
	runInParallel(len(f.neighborhoods), runtime.NumCPU(), func(number uint32) {
		n := f.neighborhoods[number]
		// The center stores the masked aggregate without interpreting it.
		aggregate := make([]byte, n.epoch.Sizes().Report+n.epoch.Sizes().Offsets)
		schemetest.Must(rand.Read(aggregate))
		freezes[number] = &rpc.Freeze{
			Fence: f.fogNodes[0].fence + 1, Interval: interval, Epoch: 1, Included: n.included, Aggregate: aggregate,
		}
		publishes[number] = &rpc.Publish{
			Interval: interval,
			Unmasked: schemetest.Must(n.epoch.Encrypt(nil, n.state, interval, computeTotalWh(number, interval))),
		}
	})
	return freezes, publishes
}

// runBurst publishes the next interval, and follows the feed of observer. fault,
// unless nil, runs as soon as the burst has started.
func (f *fleet) runBurst(ctx context.Context, observer *nodeProcess, fault func()) burstResult {
	interval, timing := f.nextInterval, f.Deployment.Timing
	f.nextInterval++
	freezes, publishes := f.buildOperations(interval)
	term := observer.waitUntilReady(ctx).Term
	cursor := schemetest.Must(observer.api.GetInfo(ctx)).FeedCursor
	f.cluster.setClock(timing.CloseTime(interval))
	time.Sleep(*collectionDuration)
	f.cluster.setClock(timing.CloseTime(interval).Add(timing.Cutoff))
	f.cluster.waitForClock(ctx)
	readCPUTime := func() (sum time.Duration) {
		if fault == nil {
			for _, n := range f.cluster.nodes {
				sum += n.readCPUTime()
			}
		}
		return sum
	}

	start, startCPUTime := time.Now(), readCPUTime()
	var group sync.WaitGroup
	for node := range f.fogNodes {
		group.Go(func() {
			f.fogNodes[node].runSteps(ctx,
				func(number uint32) proto.Message { return freezes[number] },
				func(number uint32) proto.Message { return publishes[number] })
		})
	}
	if fault != nil {
		group.Go(fault)
	}
	latencies, observedCount := make([]time.Duration, len(f.neighborhoods)), 0
	for batch, err := range observer.api.FollowFeed(ctx, client.FeedOptions{Cursor: cursor}) {
		for _, total := range schemetest.Must(batch, err).Totals {
			number := checkTotal(total)
			if total.Interval != interval || latencies[number] != 0 {
				panic(fmt.Sprintf("the feed has %+v, expected interval %d once", total, interval))
			}
			latencies[number] = time.Since(start)
		}
		if observedCount += len(batch.Totals); observedCount == len(latencies) {
			break
		}
	}
	group.Wait()
	cpuTime := readCPUTime() - startCPUTime
	slices.Sort(latencies)
	return burstResult{
		latencies[observedCount/2], latencies[observedCount-1], cpuTime / time.Duration(observedCount),
		observer.waitUntilReady(ctx).Term - term,
	}
}

func (f *fleet) measureLeaderFailure(ctx context.Context) {
	leader, follower := f.cluster.findRoles(ctx)
	fmt.Println("burst with the leader killed:", f.runBurst(ctx, follower, leader.kill))
	printDuration("  restart until all keys are derived", func() {
		printDuration("  restart until ready", func() {
			f.cluster.startNode(ctx, leader)
			leader.waitUntilReady(ctx)
		})
		leader.waitForKeys(ctx)
	})
}

// measureEmptyNode publishes one interval after another while a follower
// recovers from an empty disk, and then reads a burst from that follower.
func (f *fleet) measureEmptyNode(ctx context.Context) {
	leader, follower := f.cluster.findRoles(ctx)
	follower.kill()
	requireNoError(os.RemoveAll(follower.config.DataDirectory))
	f.runBurst(ctx, leader, nil) // Moves the follower's clients to other nodes.
	ready := make(chan struct{}, 1)
	results := []burstResult{f.runBurst(ctx, leader, func() {
		f.cluster.startNode(ctx, follower)
		go func() {
			printDuration("empty node until ready", func() { follower.waitUntilReady(ctx) })
			ready <- struct{}{}
		}()
	})}
	for len(ready) == 0 {
		results = append(results, f.runBurst(ctx, leader, nil))
	}
	slices.SortFunc(results, func(a, b burstResult) int { return cmp.Compare(a.maximum, b.maximum) })
	fmt.Printf("  median of %d bursts meanwhile: %v\n  slowest: %v\n",
		len(results), results[len(results)/2], results[len(results)-1])
	follower.waitForKeys(ctx)
	fmt.Println("  burst read from that node:", f.runBurst(ctx, follower, nil))
	f.measureQueries(ctx, follower)
}

// measureColdStart publishes an interval as soon as every node has restarted.
func (f *fleet) measureColdStart(ctx context.Context) {
	c := f.cluster
	c.killNodes()
	printDuration("restart of all nodes until ready", func() {
		for _, n := range c.nodes {
			c.startNode(ctx, n)
		}
		for _, n := range c.nodes {
			n.waitUntilReady(ctx)
		}
	})
	fmt.Println("  first burst:", f.runBurst(ctx, c.nodes[0], nil))
}
