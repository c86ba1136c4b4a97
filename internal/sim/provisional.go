package sim

// The feed carries only final outcomes, so the observer polls for provisional ones.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/record"
)

// pollsPerWindow is the number of polls between a total's cutoff and its deadline. It
// bounds the error of the time at which a withholding becomes visible.
const pollsPerWindow = 100

// pollProvisional queries one center node for the totals that lack any outcome at
// the midpoint between their cutoff and their deadline, until ctx is done.
func (o *observer) pollProvisional(ctx context.Context, center int) {
	timing, plan := o.run.Scenario.Timing, &o.run.plan
	shortPeriod := (timing.Deadline - timing.Cutoff) / pollsPerWindow
	// undecided holds the IDs of the neighborhoods to query, by the scenario's interval.
	undecided, nextInterval, nextOverduePoll := map[int][]string{}, 0, time.Now()
	for sleepUntil(ctx, time.Now().Add(shortPeriod)) {
		for ; nextInterval < o.run.Scenario.Intervals &&
			time.Since(o.run.getCloseTime(nextInterval)) >= (timing.Cutoff+timing.Deadline)/2; nextInterval++ {
			undecided[nextInterval] = slices.Sorted(maps.Keys(o.neighborhoodIDs))
		}
		includesOverdue := time.Now().After(nextOverduePoll)
		for _, interval := range slices.Backward(slices.Sorted(maps.Keys(undecided))) {
			number := plan.FirstInterval + uint32(interval)
			if undecided[interval] = o.removeDecided(undecided[interval], number); len(undecided[interval]) == 0 {
				delete(undecided, interval)
			} else if includesOverdue || time.Since(o.run.getCloseTime(interval)) <= timing.Deadline {
				o.queryProvisional(ctx, center, undecided[interval], number)
			}
		}
		if includesOverdue {
			nextOverduePoll = time.Now().Add(pollPeriod)
		}
	}
}

func (o *observer) removeDecided(neighborhoodIDs []string, interval uint32) []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(neighborhoodIDs, func(id string) bool {
		return o.seen[totalKey{id, interval}] || o.provisional[totalKey{id, interval}] != nil
	})
}

// queryProvisional ignores errors, because the node may be down and the next poll repeats the query.
func (o *observer) queryProvisional(ctx context.Context, center int, neighborhoodIDs []string, interval uint32) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	timing := o.run.Scenario.Timing
	for ids := range slices.Chunk(neighborhoodIDs, maxQuerySize) {
		for total, err := range o.clients[center].ListTotals(ctx, client.Query{
			Neighborhoods: ids, From: timing.StartTime(interval), To: timing.CloseTime(interval), Provisional: true,
		}) {
			if err == nil && !total.Final && total.Status == client.StatusWithheld {
				o.recordNonFinal(total)
			}
		}
	}
}

// recordNonFinal records a read of a total as pending, or as withheld provisionally.
func (o *observer) recordNonFinal(total client.Total) {
	key := totalKey{total.Neighborhood, total.Interval}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch line := o.provisional[key]; {
	case o.seen[key]: // the feed has overtaken this read
	case line != nil:
		line.IsPendingAgain = total.Status == client.StatusPending
		line.NoSupplyCount, line.IsSupplyOutage = total.NoSupplyCount, total.SupplyOutage
	case total.Status == client.StatusWithheld:
		o.provisional[key] = new(o.convertTotal(total, time.Now().UnixMilli()))
		if o.run.OnOutcome != nil {
			o.run.OnOutcome(*o.provisional[key], false)
		}
	}
}

// listWithheld returns the totals whose only outcome is provisional. The caller holds the mutex.
func (o *observer) listWithheld() []totalKey {
	return slices.DeleteFunc(slices.Collect(maps.Keys(o.provisional)), func(key totalKey) bool { return o.seen[key] })
}

func (o *observer) writeProvisional() error {
	var lines []record.Total
	for _, line := range o.provisional {
		lines = append(lines, *line)
	}
	slices.SortFunc(lines, func(a, b record.Total) int {
		return cmp.Or(cmp.Compare(a.ObservedMs, b.ObservedMs), cmp.Compare(a.Neighborhood, b.Neighborhood))
	})
	return record.WriteLines(o.run.recordDirectory, record.ProvisionalFile, o.run.Compress, lines)
}

// waitForOutcomes returns at latestEnd, or as soon as no total can change: each is final, or
// withheld with too few readings after the last fault has healed at lastEvent.
func (o *observer) waitForOutcomes(ctx context.Context, lastEvent, latestEnd time.Time) {
	ctx, cancel := context.WithDeadline(ctx, latestEnd)
	defer cancel()
	for time.Since(lastEvent) < pollPeriod || !o.areRemainingTotalsBelowFloor() {
		select {
		case <-time.After(pollPeriod):
		case <-o.complete:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (o *observer) areRemainingTotalsBelowFloor() bool {
	o.mutex.Lock()
	withheld := o.listWithheld()
	finalCount := o.statusCounts[record.StatusPublished] + o.statusCounts[record.StatusWithheld]
	o.mutex.Unlock()
	if finalCount+len(withheld) < len(o.neighborhoodIDs)*o.run.Scenario.Intervals {
		return false
	}
	availableCounts, meterCounts := o.run.fleet.CountAvailableReadings(), map[string]int{}
	for _, n := range o.run.neighborhoods {
		meterCounts[n.ID] = n.MeterCount
	}
	return !slices.ContainsFunc(withheld, func(key totalKey) bool {
		return availableCounts[key.neighborhood][key.interval] >= checker.CountRequired(meterCounts[key.neighborhood])
	})
}
