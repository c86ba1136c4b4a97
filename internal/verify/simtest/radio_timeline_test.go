package simtest

// This file prints the progress of one seed of a radio case.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/sim/multihop"
)

const timelinePeriod = 5 * time.Second

func (c trafficClass) String() string {
	if c.isLinkLocal {
		return c.datagramType.String() + "(link-local)"
	}
	return c.datagramType.String()
}

// scheduleTimeline prints a line for each period in which a datagram was sent, if -timeline is set.
func (r *radioRun) scheduleTimeline(start time.Duration) {
	if !*hasTimeline {
		return
	}
	previous, previousHops := map[*traffic]traffic{}, multihop.Stats{}
	var printLine func()
	printLine = func() {
		r.scheduleAfter(timelinePeriod, printLine)
		var counts []string
		for class, counted := range r.network.traffic {
			if old := previous[counted]; *counted != old {
				counts = append(counts, fmt.Sprintf("%s %d/%d", class,
					counted.deliveredCount-old.deliveredCount, counted.offeredCount-old.offeredCount))
			}
		}
		hops, refusedCount := multihop.Stats{}, 0
		for counted := range maps.Values(r.network.traffic) {
			refusedCount, previous[counted] = refusedCount+counted.droppedCount-previous[counted].droppedCount, *counted
		}
		for _, c := range r.network.collectors {
			hops.Add(c.GetStats())
		}
		if hops.AttemptCount < previousHops.AttemptCount { // takeTraffic has reset them
			previousHops = multihop.Stats{}
		}
		if slices.Sort(counts); len(counts) > 0 {
			fmt.Printf("%s | drops: queue %d, retry %d, dark %d; collided %d/%d | delivered/sent: %s\n",
				r.formatProgress(), refusedCount+hops.QueueDropCount-previousHops.QueueDropCount,
				hops.RetryDropCount-previousHops.RetryDropCount,
				hops.DarkDropCount-previousHops.DarkDropCount, hops.CollisionCount-previousHops.CollisionCount,
				hops.AttemptCount-previousHops.AttemptCount, strings.Join(counts, ", "))
		}
		previousHops = hops
	}
	r.scheduleAt(start, printLine)
}

// formatProgress describes the interval that has closed last. A total is collected (c), frozen (F) or settled (S).
func (r *radioRun) formatProgress() string {
	interval := max(r.getOpenInterval()-1, firstInterval)
	var liveCount, arrivedCount int
	for _, m := range r.meters {
		if taken := m.readings[interval]; taken != nil && taken.availableAt <= r.now {
			if liveCount++; taken.arrivedAt != 0 {
				arrivedCount++
			}
		}
	}
	states := []byte(strings.Repeat("c", len(r.MeterCounts)))
	for neighborhood := range states {
		if id := (totalID{uint32(neighborhood), interval}); r.history.isSettled(id) {
			states[neighborhood] = 'S'
		} else if r.history.totals[id] != nil {
			states[neighborhood] = 'F'
		}
	}
	return fmt.Sprintf("interval %d %+4.0fs %s %s reports %4d/%d", interval-firstInterval,
		(r.now - r.getCloseTime(interval)).Seconds(), r.findFogLeader().name, states, arrivedCount, liveCount)
}
