package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// burstResult describes one interval. Latencies run from the instant at which
// all fog nodes start to freeze until a total is read from the feed.
type burstResult struct {
	fogCounts
	median, maximum time.Duration
	// usage is what the processes have spent until the last response, without a killed node.
	usage usageReport
	// copyDuration is the time after the burst until every replica has its copies, if all poll at once.
	copyDuration time.Duration
	// cpuPerTotal is summed over the nodes, without those polls and a killed node.
	cpuPerTotal   time.Duration
	electionCount uint64
}

func (r burstResult) String() string {
	text := fmt.Sprintf("p50 %.2f s, last %.2f s, copies after %.2f s more, %d new terms, %d failed exchanges, "+
		"%d fog nodes without the center, CPU %v per total", r.median.Seconds(), r.maximum.Seconds(),
		r.copyDuration.Seconds(), r.electionCount, r.FailedExchangeCount, r.UnreachableCount,
		r.cpuPerTotal.Round(time.Microsecond))
	if *printsPhases {
		text += "\n" + formatLatencies(r.Latencies) + r.usage.String()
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

// runBurst publishes the next interval, and follows the feed of observer. fault,
// unless nil, runs as soon as the burst has started.
func (f *fleet) runBurst(ctx context.Context, observer *nodeProcess, fault func()) burstResult {
	f.cluster.runFogStep(driverRequest{Step: stepCollect, Interval: f.nextInterval})
	return f.publishCollected(ctx, observer, fault, f.cluster.profileNodes)
}

// publishCollected is runBurst after stepCollect.
func (f *fleet) publishCollected(
	ctx context.Context, observer *nodeProcess, fault func(), profile func(name string, run func()),
) (result burstResult) {
	c, interval, timing := f.cluster, f.nextInterval, f.Deployment.Timing
	f.nextInterval++
	term := observer.waitUntilReady(ctx).Term
	cursor := schemetest.Must(observer.api.GetInfo(ctx)).FeedCursor
	c.setClock(timing.CloseTime(interval))
	time.Sleep(*collectionDuration)
	c.setClock(timing.CloseTime(interval).Add(timing.Cutoff))
	c.waitForClock(ctx)
	publish := func() {
		var group sync.WaitGroup
		finishUsage := c.startUsage(ctx)
		group.Go(func() { result.fogCounts = c.runFogStep(driverRequest{Step: stepPublish}).fogCounts })
		if fault != nil {
			group.Go(fault)
		}
		latencies := f.followFeed(ctx, observer, cursor, interval)
		result.median, result.maximum = latencies[len(latencies)/2], latencies[len(latencies)-1]
		group.Wait()
		result.Latencies[phaseFeed], result.usage = latencies, finishUsage()
		result.cpuPerTotal = result.usage.sumNodeCPUTime() / time.Duration(f.NeighborhoodCount)
	}
	profile(fmt.Sprint("burst", interval), publish)
	start := time.Now()
	result.add(c.runFogStep(driverRequest{Step: stepFetchCopies}).fogCounts)
	result.copyDuration = time.Since(start)
	c.runFogStep(driverRequest{Step: stepCheckCopies})
	result.electionCount = observer.waitUntilReady(ctx).Term - term
	return result
}

// followFeed checks each total of interval, and returns the times from the call until they arrived, ascending.
func (f *fleet) followFeed(
	ctx context.Context, observer *nodeProcess, cursor string, interval uint32,
) (latencies []time.Duration) {
	start, isObserved := time.Now(), make([]bool, f.NeighborhoodCount)
	for batch, err := range observer.api.FollowFeed(ctx, client.FeedOptions{Cursor: cursor}) {
		for _, total := range schemetest.Must(batch, err).Totals {
			number := checkTotal(total)
			if total.Interval != interval || isObserved[number] {
				panic(fmt.Sprintf("the feed has %+v, expected interval %d once", total, interval))
			}
			isObserved[number], latencies = true, append(latencies, time.Since(start))
		}
		if len(latencies) == len(isObserved) {
			break
		}
	}
	return latencies
}

func (f *fleet) measureLeaderFailure(ctx context.Context) {
	leader, follower := f.cluster.findRoles(ctx)
	result := f.runBurst(ctx, follower, leader.kill)
	fmt.Println("burst with the leader killed:", result)
	f.figures.LeaderKilledLastTotalSeconds = max(f.figures.LeaderKilledLastTotalSeconds, roundSeconds(result.maximum))
	f.figures.LeaderKilledUnreachableCount = max(f.figures.LeaderKilledUnreachableCount, result.UnreachableCount)
	f.measurePhase("  restart until all keys are derived", func() {
		f.measurePhase("  restart until ready", func() {
			f.cluster.startNode(ctx, leader)
			f.cluster.profileNodes("restart", func() { leader.waitUntilReady(ctx) })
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
	var awaitsSegments atomic.Bool
	results := []burstResult{f.runBurst(ctx, leader, func() {
		f.cluster.startNode(ctx, follower)
		go func() {
			f.measurePhase("empty node until ready", func() { follower.waitUntilReady(ctx) })
			awaitsSegments.Store(true)
			f.measurePhase("  and then until it has every segment", func() { follower.waitForSegments(ctx) })
			ready <- struct{}{}
		}()
	})}
	for len(ready) == 0 {
		if results = append(results, f.runBurst(ctx, leader, nil)); awaitsSegments.Load() {
			// A node reports its storage once a second, and each step of the clock makes that report expire.
			time.Sleep(2 * time.Second)
		}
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
	f.measurePhase("restart of all nodes until ready", func() {
		for _, n := range c.nodes {
			c.startNode(ctx, n)
		}
		for _, n := range c.nodes {
			n.waitUntilReady(ctx)
		}
	})
	fmt.Println("  first burst:", f.runBurst(ctx, c.nodes[0], nil))
}
