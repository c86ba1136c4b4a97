package main

// The end of an outage of the center: every neighborhood has totals for several intervals.

import (
	"context"
	"fmt"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// collectBacklog builds the operations of the intervals from first to current.
func (f *fogNode) collectBacklog(first, current uint32) {
	f.runStep(func() {
		f.backlog = nil
		for interval := first; interval <= current; interval++ {
			for _, n := range f.led {
				total := *n
				total.buildOperations(interval, f.findLedMesh().Fence)
				f.backlog = append(f.backlog, &total)
			}
		}
	})
}

// drainBacklog publishes the overdue totals through the client's backlog window, and after delay the current ones.
func (f *fogNode) drainBacklog(current uint32, delay time.Duration) {
	submitTotals := func(isBacklog bool) {
		start := time.Now()
		for _, n := range f.backlog {
			if (n.freeze.Interval < current) != isBacklog {
				continue
			}
			key := centerclient.Key{Kind: centerclient.Freeze, IsBacklog: isBacklog}
			f.submitWithKey(key, centertest.NewOperation(n.number, n.freeze), func(result *rpc.Result) {
				n.checkFrozen(result.Frozen)
				f.submitWithKey(key, centertest.NewOperation(n.number, n.publish), func(*rpc.Result) {
					if !isBacklog {
						f.counts.Latencies[phaseSettled] = append(f.counts.Latencies[phaseSettled], time.Since(start))
					}
				})
			})
		}
	}
	f.runStep(func() { submitTotals(true) })
	time.Sleep(delay)
	f.awaitOperations(func() { submitTotals(false) })
}

// measureBacklog panics unless the feed has each total once.
func (f *fleet) measureBacklog(ctx context.Context) {
	c, timing, first := f.cluster, f.Deployment.Timing, f.nextInterval
	current := first + uint32(*backlogLength)
	f.nextInterval = current + 1
	c.runFogStep(driverRequest{Step: stepCollectBacklog, FirstInterval: first, Interval: current})
	cursor := schemetest.Must(c.nodes[0].api.GetInfo(ctx)).FeedCursor
	c.setClock(timing.CloseTime(current).Add(timing.Cutoff))
	c.waitForClock(ctx)
	start, finishUsage := time.Now(), c.startUsage(ctx)
	counts := c.runFogStep(driverRequest{Step: stepDrainBacklog, Interval: current, Delay: *collectionDuration})
	fmt.Printf("backlog of %d intervals: drained in %.1f s, %d failed exchanges, %d fog nodes without the center\n"+
		"  current totals: %s\n", *backlogLength, time.Since(start).Seconds(), counts.FailedExchangeCount,
		counts.UnreachableCount, formatQuantiles(counts.Latencies[phaseSettled]))
	if usage := finishUsage(); *printsPhases {
		fmt.Println(usage)
	}
	isObserved := map[[2]uint32]bool{}
	for batch, err := range c.nodes[0].api.FollowFeed(ctx, client.FeedOptions{Cursor: cursor}) {
		for _, total := range schemetest.Must(batch, err).Totals {
			key := [2]uint32{checkTotal(total), total.Interval}
			if total.Interval < first || total.Interval > current || isObserved[key] {
				panic(fmt.Sprintf("the feed has %+v, expected intervals %d to %d once", total, first, current))
			}
			isObserved[key] = true
		}
		if len(isObserved) == (*backlogLength+1)*int(f.NeighborhoodCount) {
			return
		}
	}
}
